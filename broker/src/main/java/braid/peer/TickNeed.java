package braid.peer;

import braid.catalog.Catalog;
import braid.host.Host;
import braid.host.Host.CpuTime;
import braid.host.Host.MachineLoad;
import braid.link.Links;

/** Measures this node's work, and works out which tick it needs by the rule of {@link BatchInterval}. */
final class TickNeed {
    /** A process counts as cold for its first periods of work. */
    private static final int COLD_PERIODS = 12;

    /** A loop that works less than this share of its time needs no tick. Reading the machine's load would only add to its cost. */
    private static final double IDLE_LOOP = 0.05;

    private static final int COPIES = 3;

    private final Host host;
    private final Catalog catalog;
    private final Links links;
    private final int self;
    private CpuTime used;
    private int coldPeriodsLeft;

    /** Not a number until it is worked out for the present catalog. */
    private double replicasOfMachine = Double.NaN;

    private long nodesOfMachine = 1;

    private long entries;
    private long batches;
    private long commits;
    private long commitMicros;
    private double average;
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
        commits++;
        commitMicros += tookMicros;
    }

    /** Returns whether the last period had about a message's worth of work in each tick. */
    boolean hasRounds() {
        return average > 0;
    }

    /** Returns the tick that this node needs, or 0 if it has had no changes to handle. */
    long micros() {
        return hasWork ? Math.max((long) average, reserveMicros()) : 0;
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
        long price = entries * BatchInterval.ENTRY_MICROS + batches * BatchInterval.BATCH_MICROS;
        long round = price / ticks + links.takeMessagesInARound(ticks) * BatchInterval.MESSAGE_MICROS;
        double loop = (double) (used.loopMicros() - before.loopMicros()) / period;
        boolean isIdle = used.loopMicros() > 0 && loop < IDLE_LOOP;
        boolean hasRounds = round >= BatchInterval.MESSAGE_MICROS && !isIdle;
        if (hasRounds) {
            double forRounds = (double) round / tick;
            double perCore = (double) (used.perCoreMicros() - before.perCoreMicros()) / period;
            loop = used.loopMicros() > 0 ? loop : forRounds; // Where no time is measured, the price stands for it.
            double cores = Math.max(loop, perCore * host.cores());
            double busy = coresBusy(perCore, cores);
            if (coldPeriodsLeft > 0) { // The compilers need as much again.
                loop *= 2;
                busy *= 2;
            }
            double commit = (double) commitMicros / Math.max(1, commits);
            average = BatchInterval.smoothed(
                    average > 0 ? average : tick,
                    BatchInterval.needed(tick, loop, busy, forRounds / cores, commit),
                    tick);
        } else {
            average = 0;
        }
        hasWork = hasRounds || batches > 0;
        coldPeriodsLeft = Math.max(0, coldPeriodsLeft - (hasWork ? 1 : 0));
        entries = 0;
        batches = 0;
        commits = 0;
        commitMicros = 0;
    }

    /** No tick relieves a machine of other programs. So it counts only as far as all nodes, and clients as busy as they, could fill it. */
    private double coresBusy(double perCore, double ownCores) {
        MachineLoad machine = host.machineLoad();
        if (machine == null) {
            return perCore;
        }
        double busy = Math.min(machine.busyCores(), 2 * catalog.nodes() * ownCores) / machine.cores();
        double withheld = Math.max(0, machine.withheldCores()) / machine.cores();
        return nodesOfMachine > 1
                ? Math.max(perCore, busy)
                : BatchInterval.busyIfAlone(Math.max(perCore + withheld, busy), withheld);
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
