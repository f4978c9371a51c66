package braid.peer;

import braid.catalog.Catalog;
import braid.host.Host;
import braid.host.Host.CpuTime;
import braid.link.LinkProtocol.Load;
import braid.link.LinkProtocol.Time;
import braid.link.Links;
import braid.link.TickClock;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures what a round costs this node, and adds what the nodes that follow its {@link TickClock} report. The sums go up with
 * each reading of the beat, and the node at the top applies the rules of {@link BatchInterval} and {@link ProxyCount}.
 */
public final class RoundMeter {
    /** Short, so that a sudden load is met soon. */
    private static final long PERIOD_MICROS = 250_000;

    private static final long REPORTS_LAST_MICROS = 3_000_000;

    /** So many periods are averaged, so that a burst of compiling or collecting does not count as load. */
    private static final int SMOOTHING = 12;

    /** A loop that is this busy for a whole period is behind, and that counts at once. */
    private static final double FULL_LOOP = 0.85;

    /** A new process runs code that is not yet compiled. It counts as this busy, and ever less once it has work. */
    private static final double COLD_PERCENT = 150;

    private record Report(Load load, long heardAt) {}

    private final Host host;
    private final Catalog catalog;
    private final Links links;
    private final TickClock beat;
    private final long fixedTickMicros;
    private final Map<Integer, Report> reports = new HashMap<>();
    private long measuredAt;
    private CpuTime used;
    private double busy;
    private double coldPercent;
    private long batches;
    private long proxyMicros;
    private final ProxyCount proxyCount;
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
        this.coldPercent = used.loopMicros() > 0 ? COLD_PERCENT : 0; // A simulated host has nothing to compile.
        host.loop().every(PERIOD_MICROS, this::measure);
    }

    /** Returns how long busy senders batch. */
    public long tickMicros() {
        if (fixedTickMicros > 0) {
            return fixedTickMicros;
        }
        return beat.tickMicros() > 0 ? beat.tickMicros() : suiting(Load.NONE);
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
        hurryIfOverrun();
    }

    /** Returns the load of this node and of all that report to it. */
    public Load load() {
        long since = host.loop().nowMicros() - REPORTS_LAST_MICROS;
        reports.values().removeIf(report -> report.heardAt < since);
        return reports.values().stream().map(Report::load).reduce(own, Load::plus);
    }

    /** Returns what the whole cluster should take up, if this node is at the top. */
    public Time decide() {
        Load load = load();
        return new Time(
                host.loop().wallMicros(),
                fixedTickMicros > 0 ? fixedTickMicros : BatchInterval.next(tickMicros(), suiting(load)),
                proxyCount.next(proxies(), load.proxyMicros(), catalog.nodes()));
    }

    /** News goes up at once if even this part of the load needs a much longer tick. */
    private void hurryIfOverrun() {
        if (fixedTickMicros == 0 && suiting(load()) > tickMicros() * 3 / 2) {
            beat.hurry();
        }
    }

    private long suiting(Load load) {
        return BatchInterval.suiting(
                load.plus(new Load(0, 0, (int) coldPercent, 0)),
                catalog.shardMap().now().shards().size(),
                catalog.nodes());
    }

    private void measure() {
        long period = Math.max(1, host.loop().nowMicros() - measuredAt);
        CpuTime before = used;
        measuredAt += period;
        used = host.cpuTime();
        double loopBusy = (double) (used.loopMicros() - before.loopMicros()) / period;
        busy += (Math.max(loopBusy, (double) (used.perCoreMicros() - before.perCoreMicros()) / period) - busy)
                / SMOOTHING;
        if (loopBusy >= FULL_LOOP) {
            busy = Math.max(busy, loopBusy);
        }
        long rounds = Math.max(1, period / tickMicros());
        own = new Load(
                links.takeMessagesInARound(rounds),
                (int) (batches / rounds),
                (int) (100 * busy),
                proxyMicros * 1_000_000 / period);
        batches = 0;
        proxyMicros = 0;
        Load all = load();
        if (all.proxyMicros() > 0 || all.messages() > 0) {
            coldPercent -= coldPercent / SMOOTHING;
        }
        if (own.messages() > 0) {
            beat.keepUp();
            hurryIfOverrun();
        }
    }
}
