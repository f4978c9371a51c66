package braid.monitor;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.control.Control;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.Request;
import braid.monitor.ProbeProtocol.Answers;
import braid.monitor.ProbeProtocol.AskAll;
import braid.monitor.ProbeProtocol.GetSummary;
import braid.monitor.ProbeProtocol.Look;
import braid.peer.NodeContext;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.GetOverview;
import braid.protocol.MonitorProtocol.Metrics;
import braid.protocol.MonitorProtocol.Overview;
import braid.protocol.MonitorProtocol.Readiness;
import braid.protocol.MonitorProtocol.Summary;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.shard.Shards;
import braid.source.SourceStatuses;
import braid.wire.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers those who watch, on any node: from this node's {@link Probe}, or from the cluster's {@link Reporter}. */
public final class Monitor {
    /** How long this node repeats an answer, so that many askers cost no more than one. */
    private static final long REUSE_MICROS = 250_000;

    /** Well within the ten seconds that Prometheus allows a scrape. */
    private static final long SUMMARY_PATIENCE_MICROS = 5_000_000;

    private final NodeContext context;
    private final Probe probe;
    private final RemoteQueries remoteQueries;
    private final Reporter reporter;
    private final Control control;
    private final CachedValue<Readiness> readiness;
    private final CachedValue<Summary> summary;
    private final CachedValue<List<SourceStatus>> sources;
    private final CachedValue<Overview> overview;

    private Monitor(NodeContext context, Shards shards, CatalogCopy catalog, Control control) {
        this.context = context;
        this.probe = new Probe(context, shards, catalog);
        this.remoteQueries = new RemoteQueries(context.loop(), context.peers(), context.self(), catalog);
        this.reporter = new Reporter(context, catalog, control, remoteQueries);
        this.control = control;
        this.readiness = new CachedValue<>(
                context.loop(),
                new ReadinessCheck(
                        context.loop(), context.leaders(), context.self(), shards, catalog, control::waitingFor)::run);
        this.sources = new CachedValue<>(context.loop(), new SourceStatuses(context)::all);
        this.summary = new CachedValue<>(context.loop(), () -> askReporter(new GetSummary(), reporter::summary));
        this.overview = new CachedValue<>(context.loop(), () -> askReporter(new GetOverview(), reporter::overview));
    }

    public static Monitor start(NodeContext context, Shards shards, CatalogCopy catalog, Control control) {
        Monitor monitor = new Monitor(context, shards, catalog, control);
        monitor.listen(context.dispatcher());
        return monitor;
    }

    public CompletableFuture<Readiness> readiness() {
        String doubt =
                control.doubt() != null ? control.doubt() : context.dispatcher().outage();
        return doubt != null
                ? CompletableFuture.completedFuture(new Readiness(List.of(doubt)))
                : readiness.within(REUSE_MICROS);
    }

    /** Only the catalog's three nodes repeat the cluster's figures. On all, they would be most of a scrape's cost. */
    public CompletableFuture<Metrics> metrics() {
        if (!context.catalog().replicasOf(Catalog.SHARD).contains(context.self())) {
            return probe.metrics(null, List.of());
        }
        CompletableFuture<List<SourceStatus>> asked = sources.within(REUSE_MICROS);
        return summary.withinOrLast(REUSE_MICROS, SUMMARY_PATIENCE_MICROS)
                .thenCompose(cluster -> asked.thenCompose(all -> probe.metrics(cluster.orElse(null), all)));
    }

    private void listen(Dispatcher dispatcher) {
        dispatcher.serve(Look.class, (link, look) -> probe.look(look.cellPartitions()));
        dispatcher.serve(
                AskAll.class,
                (link, all) -> Futures.all(
                                all.counts().stream().map(probe::count).toList())
                        .thenCombine(
                                Futures.all(all.remoteQueries().stream()
                                        .map(remoteQueries::run)
                                        .toList()),
                                Answers::new));
        dispatcher.serve(GetSummary.class, (link, get) -> reporter.summary());
        dispatcher.serve(
                GetOverview.class, (link, get) -> isNode(link) ? reporter.overview() : overview.within(REUSE_MICROS));
        dispatcher.serve(Diagnose.class, (link, diagnose) -> reporter.diagnose());
    }

    /** The reporter may have died since it was chosen. Then this node stands in, for this once. */
    private <R extends Message> CompletableFuture<R> askReporter(
            Request<R> request, Supplier<CompletableFuture<R>> here) {
        int node = reporter.choose();
        return node == context.self()
                ? here.get()
                : context.peers().call(node, request).exceptionallyCompose(gone -> here.get());
    }

    private static boolean isNode(Link link) {
        return link.node() >= 0;
    }
}
