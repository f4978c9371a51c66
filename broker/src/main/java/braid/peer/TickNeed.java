package braid.peer;

import braid.catalog.Catalog;
import braid.host.Host;
import braid.host.Host.CpuTime;
import braid.host.Host.MachineLoad;
import braid.link.LinkProtocol.Load;
import braid.link.Links;
import org.jspecify.annotations.Nullable;

/** Measures this node's work, and works out which tick it needs, and its own pace, by the rule of {@link BatchInterval}. */
final class TickNeed {
    /** A process counts as cold for its first periods of work. */
    private static final int COLD_PERIODS = 12;

    /** A loop that works less than this share of its time needs no tick. Reading the machine's load would only add to its cost. */
    private static final double IDLE_LOOP = 0.05;

    /** From this share of a machine or a loop on, threads wait longer for their turn than a saved message would. */
    private static final double LACKS_CORES_FROM = 0.8;

    private static final int COPIES = 3;

    private final Host host;
    private final Catalog catalog;
    private final Links links;
    private final int self;
    private final CommitTimes commits = new CommitTimes();
    private CpuTime used;
    private int coldPeriodsLeft;

    /** Not a number until it is worked out for the present catalog. */
    private double replicasOfMachine = Double.NaN;

    private long nodesOfMachine = 1;

    private long entries;
    private long batches;
    private double average;
    private double pace;
    private double fullness;
    private boolean lacksCores;

    /** The tick wanted for commits, or 0 if this is no busy leader. */
    private double averageForCommits;

    private boolean hasWork;

    TickNeed(Host host, Catalog catalog, Links links, int self) {
        this.host = host;
        this.catalog = catalog;
        this.links = links;
        this.self = self;
        this.used = host.cpuTime();
        this.coldPeriodsLeft = used.loopMicros() > 0 ? COLD_PERIODS : 0; // A simulated host has nothing to compile.
        catalog.onChange(() -> replicasOfMachine = Double.NaN);
    }

    void count(int entryCount, int batchCount) {
        entries += entryCount;
        batches += batchCount;
    }

    void onCommitted(long tookMicros) {
        commits.onCommitted(tookMicros);
    }

    /** Returns whether the last period had about a message's worth of work in each tick. */
    boolean hasRounds() {
        return average > 0;
    }

    /** Returns this node's load, in which it needs no tick if it has had no changes to handle. */
    Load load(long proxyMicros) {
        long tick = hasWork ? Math.max((long) Math.max(average, pace), reserveMicros()) : 0;
        boolean leads = averageForCommits > 0;
        int percent = coldPeriodsLeft > 0 ? 0 : (int) Math.ceil(100 * fullness);
        return new Load(tick, proxyMicros, leads ? 1 : 0, (long) averageForCommits)
                .withPercents(!leads && proxyMicros > 0 ? percent : 0, leads ? percent : 0);
    }

    /** Returns how far apart this node's rounds must be, however short the tick. */
    long paceMicros() {
        return (long) pace;
    }

    boolean lacksCores() {
        return lacksCores;
    }

    long reserveMicros() {
        if (Double.isNaN(replicasOfMachine)) {
            double replicas = catalog.shardMap().now().shards().size() * COPIES;
            nodesOfMachine = countNodesOfMachine();
            replicasOfMachine = replicas * nodesOfMachine / Math.max(COPIES, catalog.nodes());
        }
        return BatchInterval.reserve(replicasOfMachine, coldPeriodsLeft > 0);
    }

    /** Ends a period, in which senders kept to this tick. */
    void measure(long period, long tick) {
        CpuTime before = used;
        used = host.cpuTime();
        long ticks = Math.max(1, period / tick);
        long price = Math.min(entries, ticks * mostEntriesInATick()) * BatchInterval.ENTRY_MICROS
                + batches * BatchInterval.BATCH_MICROS;
        int messages = links.takeMessagesInARound(ticks);
        long round = price / ticks + messages * BatchInterval.MESSAGE_MICROS;
        double loop = (double) (used.loopMicros() - before.loopMicros()) / period;
        boolean isIdle = used.loopMicros() > 0 && loop < IDLE_LOOP;
        boolean hasRounds = round >= BatchInterval.MESSAGE_MICROS && !isIdle;
        if (hasRounds) {
            double forRounds = (double) round / tick;
            double perCore = (double) (used.perCoreMicros() - before.perCoreMicros()) / period;
            loop = used.loopMicros() > 0 ? loop : forRounds; // Where no time is measured, the price stands for it.
            double cores = Math.max(loop, perCore * host.cores());
            MachineLoad machine = host.machineLoad();
            double busy = Math.max(perCore, machineBusy(machine, cores));
            boolean isAlone = nodesOfMachine == 1;
            // A shared machine is as full for all its nodes, so that is left to the tick.
            double withheld = isAlone && machine != null ? Math.max(0, machine.withheldCores()) / machine.cores() : 0;
            double full = isAlone ? Math.max(loop, Math.max(busy, perCore + withheld)) : loop;
            pace = BatchInterval.pace(Math.max((double) tick, pace), full, forRounds / cores);
            fullness += (Math.min(1, full) - fullness) / BatchInterval.SMOOTHING;
            lacksCores = Math.max(full, busy) >= LACKS_CORES_FROM;
            busy = Math.max(perCore, busy - withheld); // What one host withholds concerns only its node.
            if (coldPeriodsLeft > 0) { // The compilers need as much again.
                loop *= 2;
                busy *= 2;
            }
            double needed = Math.max(
                    BatchInterval.needed(tick, loop, busy, forRounds / cores),
                    BatchInterval.worthwhile(messages, (double) batches * BatchInterval.BATCH_MICROS / period));
            needed = isAlone ? Math.min(needed, (double) BatchInterval.LONGEST_FOR_ROOM_MICROS) : needed;
            average = BatchInterval.smoothed(average > 0 ? average : tick, needed, tick);
        } else {
            average = 0;
            pace = 0;
            fullness = 0;
            lacksCores = false;
        }
        CommitTimes.Median commit = commits.takeMedian();
        averageForCommits = hasRounds && commit != null
                ? BatchInterval.smoothed(averageForCommits, BatchInterval.wantedFor(commit, round), tick)
                : 0;
        hasWork = hasRounds || batches > 0;
        coldPeriodsLeft = Math.max(0, coldPeriodsLeft - (hasWork ? 1 : 0));
        entries = 0;
        batches = 0;
    }

    /** More than two for each replica are a backlog, as after a restart. No tick makes those fewer. */
    private long mostEntriesInATick() {
        return 2L * Math.max(1, catalog.shardMap().now().shards().size() * COPIES / Math.max(COPIES, catalog.nodes()));
    }

    /** No tick relieves a machine of other programs. So it counts only as far as all nodes, and clients as busy as they, could fill it. */
    private double machineBusy(@Nullable MachineLoad machine, double ownCores) {
        return machine == null ? 0 : Math.min(machine.busyCores(), 2 * catalog.nodes() * ownCores) / machine.cores();
    }

    /** Returns how many nodes have this one's host name. */
    private long countNodesOfMachine() {
        String address = catalog.addressOf(self);
        if (address == null) {
            return 1;
        }
        String name = address.substring(0, address.lastIndexOf(':') + 1);
        return Math.max(
                1,
                catalog.members().stream()
                        .filter(member -> member.card().address().startsWith(name))
                        .count());
    }
}
