package braid.peer;

import braid.catalog.Catalog;
import braid.host.Host;
import braid.host.Host.CpuTime;
import braid.link.Beat;
import braid.link.LinkProtocol.Load;
import braid.link.Links;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures what a round costs this node, and adds what the nodes that follow its {@link Beat} report. The sums go up with
 * each reading of the beat, and the node at the top applies the rule of {@link BatchInterval}.
 */
public final class RoundMeter {
    private static final long PERIOD_MICROS = 1_000_000;
    private static final long REPORTS_LAST_MICROS = 3 * PERIOD_MICROS;

    /** So many periods are averaged, so that a burst of compiling or collecting does not count as load. */
    private static final int SMOOTHING = 3;

    private record Report(Load load, long heardAt) {}

    private final Host host;
    private final Catalog catalog;
    private final Links links;
    private final Beat beat;
    private final long fixedTickMicros;
    private final Map<Integer, Report> reports = new HashMap<>();
    private long measuredAt;
    private CpuTime used;
    private double busy;
    private long batches;
    private Load own = Load.NONE;

    /** Makes a meter. With a {@code fixedTickMicros} above 0, that is the node's tick whatever the load. */
    public RoundMeter(Host host, Catalog catalog, Links links, Beat beat, long fixedTickMicros) {
        this.host = host;
        this.catalog = catalog;
        this.links = links;
        this.beat = beat;
        this.fixedTickMicros = fixedTickMicros;
        this.measuredAt = host.loop().nowMicros();
        this.used = host.cpuTime();
        host.loop().every(PERIOD_MICROS, this::measure);
    }

    /** Returns how long busy senders batch. */
    public long tickMicros() {
        if (fixedTickMicros > 0) {
            return fixedTickMicros;
        }
        return beat.tickMicros() > 0 ? beat.tickMicros() : suiting(Load.NONE);
    }

    public void onBatches(int count) {
        batches += count;
    }

    public void onReport(int node, Load load) {
        reports.put(node, new Report(load, host.loop().nowMicros()));
    }

    /** Returns the load of this node and of all that report to it. */
    public Load load() {
        long since = host.loop().nowMicros() - REPORTS_LAST_MICROS;
        reports.values().removeIf(report -> report.heardAt < since);
        return reports.values().stream().map(Report::load).reduce(own, Load::plus);
    }

    /** Returns the tick that the whole cluster should take up, if this node is at the top. */
    public long chooseTick() {
        return fixedTickMicros > 0 ? fixedTickMicros : BatchInterval.next(tickMicros(), suiting(load()));
    }

    private long suiting(Load load) {
        return BatchInterval.suiting(load, catalog.shards(), catalog.nodes());
    }

    private void measure() {
        long period = Math.max(1, host.loop().nowMicros() - measuredAt);
        CpuTime before = used;
        measuredAt += period;
        used = host.cpuTime();
        long work = Math.max(used.loopMicros() - before.loopMicros(), used.perCoreMicros() - before.perCoreMicros());
        busy += ((double) work / period - busy) / SMOOTHING;
        long rounds = Math.max(1, period / tickMicros());
        own = new Load(links.takeMessagesInARound(rounds), (int) (batches / rounds), (int) (100 * busy));
        batches = 0;
        if (own.messages() > 0) {
            beat.keepUp();
        }
    }
}
