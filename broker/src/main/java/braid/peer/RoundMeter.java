package braid.peer;

import braid.link.X;
import braid.catalog.Catalog;
import braid.config.NodeConfig;
import braid.host.Host;
import braid.link.LinkProtocol.Load;
import braid.link.LinkProtocol.Time;
import braid.link.Links;
import braid.link.TickClock;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds up the load of this node and of those that follow its {@link TickClock}. The result goes up with each reading of the beat,
 * and the node at the top decides the tick and the {@link ProxyCount}.
 */
public final class RoundMeter {
    /** Short, so that a sudden load is met soon. */
    private static final long PERIOD_MICROS = 250_000;

    private static final long REPORTS_LAST_MICROS = 1_500_000;

    /** A little under a second, for which the number of proxies holds. */
    private static final long PROXIES_HOLD_MICROS = 900_000;

    private record Report(Load load, long heardAt) {}

    private final Host host;
    private final Catalog catalog;
    private final TickNeed need;
    private final TickClock beat;

    /** If above 0, the tick whatever the load. */
    private final long fixedTickMicros;

    private final Map<Integer, Report> reports = new HashMap<>();
    private long measuredAt;
    private long proxiesDueAt;
    private long proxyMicros;
    private final ProxyCount proxyCount;
    private Load own = Load.NONE;

    public RoundMeter(Host host, Catalog catalog, Links links, TickClock beat, NodeConfig config) {
        this.host = host;
        this.proxyCount = new ProxyCount(host.cores());
        this.catalog = catalog;
        this.need = new TickNeed(host, catalog, links, config.id());
        this.beat = beat;
        this.fixedTickMicros = config.tuning().tickMicros();
        this.measuredAt = host.loop().nowMicros();
        host.loop().every(PERIOD_MICROS, this::measure);
    }

    /** Returns how long busy senders batch. */
    public long tickMicros() {
 if (X.on("tick")) return X.get("tick", 0);
        if (fixedTickMicros > 0) {
            return fixedTickMicros;
        }
        return beat.tickMicros() > 0 ? beat.tickMicros() : need.reserveMicros();
    }

    /** Returns how many proxies each level of the routing tree uses. */
    public int proxies() {
 if (X.on("proxies")) return (int) X.get("proxies", 0);
        return beat.proxies() > 0 ? beat.proxies() : ProxyCount.atFirst(catalog.nodes());
    }

    /** Returns what this node tells those who follow it. */
    public Time time() {
        return new Time(beat.micros(), tickMicros(), proxies());
    }

    /** Counts a writer's message, with the bytes that this node must pass on. */
    public void onWrite(int batchCount, long bytes) {
        need.count(0, batchCount);
        proxyMicros += ProxyCount.costMicros(batchCount, bytes);
    }

    /** Counts an entry that a replica here has applied. */
    public void onApplied(int batchCount) {
        need.count(1, batchCount);
    }

    /** Notes how long a leader here took to make an entry and commit it. */
    public void onCommitted(long tookMicros) {
        need.onCommitted(tookMicros);
    }

    public void onReport(int node, Load load) {
        reports.put(node, new Report(load, host.loop().nowMicros()));
        if (fixedTickMicros == 0 && BatchInterval.isFarTooShort(tickMicros(), (double) load.tickMicros())) {
            beat.hurry();
        }
    }

    /** Returns the load of this node and of all that report to it. */
    public Load load() {
        long since = host.loop().nowMicros() - REPORTS_LAST_MICROS;
        reports.values().removeIf(report -> report.heardAt < since);
        return reports.values().stream().map(Report::load).reduce(own, Load::plus);
    }

    /** Returns what the whole cluster should take up, if this node is at the top. Without changes the tick stays, for when they resume. */
    public Time decide() {
        Load load = load();
        long tick = tickMicros();
        if (fixedTickMicros == 0) {
            long needed = load.tickMicros() > 0 ? load.tickMicros() : Math.max(tick, need.reserveMicros());
            tick = BatchInterval.next(tick, needed);
        }
        int proxies = proxies();
        if (host.loop().nowMicros() >= proxiesDueAt) {
            proxiesDueAt = host.loop().nowMicros() + PROXIES_HOLD_MICROS;
            proxies = proxyCount.next(proxies, load.proxyMicros(), catalog.nodes());
        }
        return new Time(host.loop().wallMicros(), tick, proxies);
    }

    private void measure() {
        long period = Math.max(1, host.loop().nowMicros() - measuredAt);
        measuredAt += period;
        need.measure(period, tickMicros());
        own = new Load(need.micros(), proxyMicros * 1_000_000 / period);
        proxyMicros = 0;
        if (need.hasRounds()) {
            beat.hurry();
        }
    }
}
