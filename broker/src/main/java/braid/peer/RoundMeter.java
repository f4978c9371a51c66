package braid.peer;

import braid.catalog.Catalog;
import braid.config.NodeConfig;
import braid.host.Host;
import braid.link.LinkProtocol.Load;
import braid.link.LinkProtocol.Time;
import braid.link.Links;
import braid.link.TickClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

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

    private static final int PERCENTS_SINCE = 9;

    private record Report(Load load, long heardAt) {}

    private final Host host;
    private final Catalog catalog;
    private final TickNeed need;
    private final TickClock beat;
    private final IntSupplier clusterVersion;

    /** If above 0, the tick whatever the load. */
    private final long fixedTickMicros;

    private final Map<Integer, Report> reports = new HashMap<>();
    private long measuredAt;
    private long proxiesDueAt;
    private long proxyMicros;
    private final ProxyCount proxyCount;
    private Load own = Load.NONE;

    public RoundMeter(
            Host host, Catalog catalog, Links links, TickClock beat, NodeConfig config, IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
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
        if (fixedTickMicros > 0) {
            return fixedTickMicros;
        }
        return beat.tickMicros() > 0 ? beat.tickMicros() : need.reserveMicros();
    }

    /** Returns how far apart this node's own rounds are. It is longer than the tick only while the node is full. */
    public long paceMicros() {
        return isFull() ? need.paceMicros() : tickMicros();
    }

    /** Returns whether this node has too much to do to keep to the tick. */
    public boolean isFull() {
        return BatchInterval.isLonger(need.paceMicros(), tickMicros());
    }

    /** Returns whether this node is full, or its machine is, with the work of others too. */
    public boolean lacksCores() {
        return isFull() || need.lacksCores();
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
        need.count(0, batchCount);
        proxyMicros += ProxyCount.costMicros(batchCount, bytes);
    }

    /** Counts another proxy's message. The number of proxies follows from the writers' alone, so this only shows the node's role. */
    public void onPassedOn(int batchCount) {
        need.count(0, batchCount);
        proxyMicros++;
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
        Report before = reports.put(node, new Report(load, host.loop().nowMicros()));
        // Nodes with shards in several branches can follow each other in a ring, where a report would go round for
        // ever.
        boolean isNews = before == null || load.tickMicros() > before.load.tickMicros();
        if (isNews && fixedTickMicros == 0 && BatchInterval.isFarTooShort(tickMicros(), (double) load.tickMicros())) {
            beat.hurry();
        }
    }

    /** Returns the load of this node and of all that report to it. */
    public Load load() {
        long since = host.loop().nowMicros() - REPORTS_LAST_MICROS;
        reports.values().removeIf(report -> report.heardAt < since);
        List<Load> loads = Stream.concat(
                        Stream.of(own), reports.values().stream().map(Report::load))
                .toList();
        Load sum = loads.stream().reduce(Load.NONE, Load::plus);
        Load all = new Load(BatchInterval.common(loads), sum.proxyMicros(), sum.leaders(), sum.leadersTickMicros());
        return clusterVersion.getAsInt() < PERCENTS_SINCE
                ? all
                : all.withPercents(
                        BatchInterval.fuller(loads, Load::proxyPercent),
                        BatchInterval.fuller(loads, Load::leaderPercent));
    }

    /** Returns what the whole cluster should take up, if this node is at the top. Without changes the tick stays, for when they resume. */
    public Time decide() {
        Load load = load();
        long tick = tickMicros();
        if (fixedTickMicros == 0) {
            long needed = load.tickMicros() > 0 ? load.suitingTickMicros() : Math.max(tick, need.reserveMicros());
            tick = BatchInterval.next(tick, needed);
        }
        int proxies = proxies();
        if (host.loop().nowMicros() >= proxiesDueAt) {
            proxiesDueAt = host.loop().nowMicros() + PROXIES_HOLD_MICROS;
            proxies = proxyCount.next(proxies, load, catalog.nodes());
        }
        return new Time(host.loop().wallMicros(), tick, proxies);
    }

    private void measure() {
        long period = Math.max(1, host.loop().nowMicros() - measuredAt);
        measuredAt += period;
        need.measure(period, tickMicros());
        own = need.load(proxyMicros * 1_000_000 / period);
        proxyMicros = 0;
        if (need.hasRounds()) {
            beat.hurry();
        }
    }
}
