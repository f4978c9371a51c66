package braid.peer;

import braid.catalog.Catalog;
import braid.host.Host;
import braid.host.Host.CpuTime;
import braid.host.Host.MachineLoad;
import braid.link.LinkProtocol.Load;
import braid.link.LinkProtocol.Time;
import braid.link.Links;
import braid.link.TickClock;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures what tick this node needs, and adds what the nodes that follow its {@link TickClock} report. The result goes up with
 * each reading of the beat, and the node at the top applies the rules of {@link BatchInterval} and {@link ProxyCount}.
 */
public final class RoundMeter {
    /** Short, so that a sudden load is met soon. */
    private static final long PERIOD_MICROS = 250_000;

    /** How often the machine's load is read, and the number of proxies decided. */
    private static final long SLOW_PERIOD_MICROS = 900_000;

    private static final long REPORTS_LAST_MICROS = 1_500_000;

    /** A process counts as cold for its first periods of work. */
    private static final int COLD_PERIODS = 12;

    private record Report(Load load, long heardAt) {}

    private final Host host;
    private final Catalog catalog;
    private final Links links;
    private final TickClock beat;
    private final long fixedTickMicros;
    private final long firstTickMicros;
    private final Map<Integer, Report> reports = new HashMap<>();
    private final ProxyCount proxyCount;
    private long measuredAt;
    private long machineDueAt;
    private long proxiesDueAt;
    private CpuTime used;

    /** How many cores this node could use. */
    private double cores;

    private long nodesOfMachine = 1;
    private int coldPeriodsLeft;
    private double neededMicros;
    private long batches;
    private long proxyMicros;
    private Load own = Load.NONE;

    /** Makes a meter. With a {@code fixedTickMicros} above 0, that is the node's tick whatever the load. */
    public RoundMeter(Host host, Catalog catalog, Links links, TickClock beat, long fixedTickMicros) {
        this.host = host;
        this.proxyCount = new ProxyCount(host.cores());
        this.catalog = catalog;
        this.links = links;
        this.beat = beat;
        this.fixedTickMicros = fixedTickMicros;
        this.measuredAt = host.loop().nowMicros();
        this.used = host.cpuTime();
        this.cores = host.cores();
        // A simulated host has nothing to compile.
        this.firstTickMicros = used.loopMicros() > 0 ? BatchInterval.FIRST_MICROS : BatchInterval.FIRST_MICROS / 4;
        this.coldPeriodsLeft = used.loopMicros() > 0 ? COLD_PERIODS : 0;
        host.loop().every(PERIOD_MICROS, this::measure);
    }

    /** Returns how long busy senders batch. */
    public long tickMicros() {
        if (fixedTickMicros > 0) {
            return fixedTickMicros;
        }
        return beat.tickMicros() > 0 ? beat.tickMicros() : firstTickMicros;
    }

    /** Returns how many proxies each level of the routing tree uses. */
    public int proxies() {
        return beat.proxies() > 0 ? beat.proxies() : ProxyCount.atFirst(catalog.nodes());
    }

    /** Returns what this node tells those who follow it. */
    public Time time() {
        return new Time(beat.micros(), tickMicros(), proxies());
    }

    /** Counts a writer's message, with the bytes that this node must pass on. */
    public void onWrite(int batchCount, long bytes) {
        batches += batchCount;
        proxyMicros += ProxyCount.costMicros(batchCount, bytes);
    }

    public void onReport(int node, Load load) {
        reports.put(node, new Report(load, host.loop().nowMicros()));
        if (fixedTickMicros == 0 && BatchInterval.isFarTooShort(tickMicros(), load.neededTickMicros())) {
            beat.hurry();
        }
    }

    /** Returns the load of this node and of all that report to it. */
    public Load load() {
        long since = host.loop().nowMicros() - REPORTS_LAST_MICROS;
        reports.values().removeIf(report -> report.heardAt < since);
        return reports.values().stream().map(Report::load).reduce(own, Load::plus);
    }

    /** Returns what the whole cluster should take up, if this node is at the top. Without rounds the tick stays, for when they resume. */
    public Time decide() {
        Load load = load();
        long tick = tickMicros();
        if (fixedTickMicros == 0 && load.neededTickMicros() > 0) {
            tick = BatchInterval.next(tick, load.neededTickMicros(), openShards());
        }
        int proxies = proxies();
        if (host.loop().nowMicros() >= proxiesDueAt) {
            proxiesDueAt = host.loop().nowMicros() + SLOW_PERIOD_MICROS;
            proxies = proxyCount.next(proxies, load.proxyMicros(), catalog.nodes());
        }
        return new Time(host.loop().wallMicros(), tick, proxies);
    }

    private void measure() {
        long period = Math.max(1, host.loop().nowMicros() - measuredAt);
        CpuTime before = used;
        measuredAt += period;
        used = host.cpuTime();
        long tick = tickMicros();
        long rounds = Math.max(1, period / tick);
        int messages = links.takeMessagesInARound(rounds);
        if (messages == 0) {
            neededMicros = 0;
        } else {
            double loopUsed = (double) (used.loopMicros() - before.loopMicros()) / period;
            double coresUsed = (double) (used.perCoreMicros() - before.perCoreMicros()) * host.cores() / period;
            if (measuredAt >= machineDueAt) {
                machineDueAt = measuredAt + SLOW_PERIOD_MICROS;
                nodesOfMachine = countNodesOfMachine();
                cores = coresWithinReach(coresUsed);
            }
            double replicas = 3.0 * openShards() / Math.max(3, catalog.nodes());
            double price = BatchInterval.price(messages, (double) batches / rounds, replicas);
            double allUsed = Math.max(loopUsed, coresUsed);
            double needed = Math.max(
                    BatchInterval.needed(price, tick, loopUsed, 1),
                    Math.max(
                            BatchInterval.needed(price, tick, allUsed, cores),
                            BatchInterval.worthwhile(price, tick, allUsed, cores)));
            double reserve = BatchInterval.reserve(replicas * nodesOfMachine, coldPeriodsLeft > 0);
            coldPeriodsLeft = Math.max(0, coldPeriodsLeft - 1);
            neededMicros = BatchInterval.smoothed(neededMicros, Math.max(needed, reserve), tick);
        }
        own = new Load((int) neededMicros, proxyMicros * 1_000_000 / period);
        batches = 0;
        proxyMicros = 0;
        if (messages > 0) {
            beat.hurry();
        } else if (own.proxyMicros() > 0) {
            beat.keepUp();
        }
    }

    /** Returns what the node uses, and its part of the machine's idle cores. */
    private double coresWithinReach(double coresUsed) {
        MachineLoad machine = host.machineLoad();
        if (machine == null) {
            return host.cores();
        }
        return Math.min(host.cores(), coresUsed + machine.spareCores() / nodesOfMachine);
    }

    /** Returns how many nodes have this one's host name. */
    private long countNodesOfMachine() {
        String address = catalog.addressOf(links.self());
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

    private int openShards() {
        return catalog.shardMap().now().shards().size();
    }
}
