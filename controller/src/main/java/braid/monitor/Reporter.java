package braid.monitor;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.control.Control;
import braid.host.Loop;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.MonitorProtocol.Diagnosis;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.GroupLag;
import braid.protocol.MonitorProtocol.Overview;
import braid.protocol.MonitorProtocol.Severity;
import braid.protocol.MonitorProtocol.Summary;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.source.SourceStatuses;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the picture of the whole cluster. Every node can, but they all turn to the same one, so that the cost depends
 * neither on the number of viewers nor on the number of nodes that are scraped.
 */
final class Reporter {
    /** Just under the page's period, so that each of its requests gets a new picture. */
    private static final long MAP_AGE_MICROS = 900_000;

    /** While all is calm, the page asks only the leaders each second, and every node this rarely. */
    private static final long CALM_AGE_MICROS = 10_000_000;

    /** A sighting does not show every trouble that a survey does. */
    private static final long CONFIRMED_AGE_MICROS = 30_000_000;

    private static final long PAGE_AGE_MICROS = 1_900_000;
    private static final long PAGE_PATIENCE_MICROS = 400_000;
    private static final long METRICS_AGE_MICROS = 10_000_000;
    private static final long METRICS_PATIENCE_MICROS = 3_000_000;
    private static final long DOCTOR_PATIENCE_MICROS = 10_000_000;

    /** The more nodes there are, the more rarely the page asks them all while anything is amiss. */
    private static final long SURVEY_AGE_MICROS_A_NODE = 5_000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final RemoteQueries remoteQueries;
    private final CachedValue<ClusterStatus> status;
    private final CachedValue<HealthSample> sighting;
    private final CachedValue<List<SourceStatus>> sources;
    private final Lags lags;
    private final CachedValue<Overview> overview;

    /** The last status, unless the catalog has changed since. */
    private @Nullable ClusterStatus lastStatus;

    Reporter(NodeContext context, CatalogCopy catalog, Control control, RemoteQueries remoteQueries) {
        Loop loop = context.loop();
        this.context = context;
        this.catalog = catalog;
        this.remoteQueries = remoteQueries;
        this.status = new CachedValue<>(loop, () -> control.status().thenApply(fresh -> lastStatus = fresh));
        catalog.onChange(() -> lastStatus = null);
        this.sighting = new CachedValue<>(loop, () -> HealthSample.take(context, remoteQueries));
        this.sources = new CachedValue<>(loop, new SourceStatuses(context)::all);
        this.lags = new Lags(context, remoteQueries, sighting);
        this.overview = new CachedValue<>(loop, this::gatherOverview);
    }

    /** Returns the node that reports: the last of the catalog's that this one can reach, since the first leads it. */
    int choose() {
        List<Integer> nodes = catalog.replicasOf(Catalog.SHARD);
        for (int i = nodes.size() - 1; i >= 0; i--) {
            if (nodes.get(i) == context.self() || context.peers().isReachable(nodes.get(i))) {
                return nodes.get(i);
            }
        }
        return context.self();
    }

    CompletableFuture<Overview> overview() {
        return overview.within(MAP_AGE_MICROS);
    }

    CompletableFuture<Summary> summary() {
        return sighting.within(METRICS_AGE_MICROS)
                .thenCompose(seen -> statusGiven(seen, METRICS_AGE_MICROS))
                .thenCombine(lags.paced(METRICS_AGE_MICROS, METRICS_PATIENCE_MICROS), Reporter::summaryOf);
    }

    CompletableFuture<Diagnosis> diagnose() {
        CompletableFuture<Optional<List<MeasuredGroup>>> measuring = lags.anew(DOCTOR_PATIENCE_MICROS);
        CompletableFuture<?> round = lags.wholeRound();
        CompletableFuture<HealthSample> looking = sighting.within(0);
        CompletableFuture<List<SourceStatus>> asked = sources.within(0);
        return status.within(0)
                .thenCombine(asked, (cluster, answered) -> cluster)
                .thenCompose(cluster -> looking.thenCombine(measuring, (seen, measured) -> {
                    List<Finding> findings =
                            new ArrayList<>(examine(cluster, seen, measured.orElse(List.of()), asked.join()));
                    if (measured.isEmpty()) {
                        findings.add(GroupDoctor.unmeasured());
                    }
                    return new Diagnosis(
                            cluster.nodes().size(),
                            (int) cluster.shards().stream()
                                    .filter(shard -> shard.shard() != Catalog.SHARD)
                                    .count(),
                            measured.map(List::size).orElse(0),
                            findings,
                            TenantDoctor.heaviest(seen),
                            measured.isEmpty() && !round.isCompletedExceptionally());
                }));
    }

    /** The map is live, so it does not wait for the slower parts. They show their last values meanwhile. */
    private CompletableFuture<Overview> gatherOverview() {
        CompletableFuture<Optional<List<MeasuredGroup>>> measuring = lags.paced(PAGE_AGE_MICROS, PAGE_PATIENCE_MICROS);
        return sighting.within(CALM_AGE_MICROS)
                .thenCompose(earlier -> Traffic.take(remoteQueries, catalog, earlier)
                        .thenCompose(traffic -> traffic.confirms(earlier)
                                ? overviewOf(traffic, earlier, measuring)
                                : lookAgain(traffic, earlier, measuring)));
    }

    /** Something is amiss or has moved, so every node is asked, and then any new leader for its traffic. */
    private CompletableFuture<Overview> lookAgain(
            Traffic first, HealthSample earlier, CompletableFuture<Optional<List<MeasuredGroup>>> measuring) {
        return sighting.within(surveyAge(MAP_AGE_MICROS))
                .thenCompose(seen -> seen.equals(earlier) || first.covers(seen)
                        ? overviewOf(first, seen, measuring)
                        : Traffic.take(remoteQueries, catalog, seen)
                                .thenCompose(second -> overviewOf(second, seen, measuring)));
    }

    private CompletableFuture<Overview> overviewOf(
            Traffic traffic, HealthSample seen, CompletableFuture<Optional<List<MeasuredGroup>>> measuring) {
        var asked = sources.withinOrLast(PAGE_AGE_MICROS, PAGE_PATIENCE_MICROS);
        return statusGiven(seen, surveyAge(PAGE_AGE_MICROS))
                .thenCombine(asked, (cluster, answered) -> cluster)
                .thenCombine(
                        measuring,
                        (cluster, measured) -> new Overview(
                                cluster,
                                traffic.loads(seen),
                                traffic.cellPartitions,
                                traffic.tables(),
                                traffic.feeds(),
                                lagsOf(measured),
                                examine(
                                        cluster,
                                        seen,
                                        measured.orElse(List.of()),
                                        asked.join().orElse(List.of()))));
    }

    /** A survey of all replicas costs more than all the rest, so a healthy one stands longer while sightings agree. */
    private CompletableFuture<ClusterStatus> statusGiven(HealthSample seen, long maxAgeMicros) {
        long age = lastStatus != null && seen.confirms(lastStatus) ? CONFIRMED_AGE_MICROS : maxAgeMicros;
        return status.withinOrLast(age, PAGE_PATIENCE_MICROS)
                .thenCompose(
                        last -> last.map(CompletableFuture::completedFuture).orElseGet(() -> status.within(age)));
    }

    private long surveyAge(long wantedMicros) {
        return Math.max(wantedMicros, catalog.nodes() * SURVEY_AGE_MICROS_A_NODE);
    }

    private List<Finding> examine(
            ClusterStatus cluster, HealthSample seen, List<MeasuredGroup> measured, List<SourceStatus> captures) {
        List<Finding> findings = new ArrayList<>(ClusterDoctor.examine(
                cluster,
                seen,
                context.catalog(),
                context.dispatcher().suspension(),
                context.dispatcher().waitingHosts()));
        Set<Finding> ofAbandoned = new HashSet<>();
        for (MeasuredGroup group : measured) {
            List<Finding> found = group.findings();
            findings.addAll(found);
            if (group.isUnattended()) {
                ofAbandoned.addAll(found);
            }
        }
        long old = measured.stream().filter(MeasuredGroup::isOld).count();
        if (old > 0) {
            findings.add(GroupDoctor.measuredLongAgo(old));
        }
        if (!context.catalog().recoveriesWithGroupsInDoubt().isEmpty()) {
            findings.add(GroupDoctor.inDoubt());
        }
        findings.addAll(SourceDoctor.examine(captures));
        findings.addAll(TenantDoctor.examine(seen));
        findings.addAll(ProducerDoctor.examine(seen));
        findings.addAll(CompactionDoctor.examine(seen));
        findings.addAll(ErasureDoctor.examine(context.catalog(), context.clock().millis()));
        findings.addAll(TopicDoctor.examine(context.catalog().feeds()));
        // Groups that nobody runs grow ever graver, and would bury the one that a team is waiting for.
        findings.sort(Comparator.<Finding, Boolean>comparing(finding -> finding.severity() == Severity.NOTE)
                .thenComparing(ofAbandoned::contains)
                .thenComparing(Finding::severity)
                .thenComparing(Finding::ailment));
        return Digest.ofFindings(findings, measured);
    }

    private static Summary summaryOf(ClusterStatus cluster, Optional<List<MeasuredGroup>> measured) {
        return new Summary(
                cluster.nodes().size(),
                (int) cluster.nodes().stream().filter(node -> !node.up()).count(),
                (int) cluster.shards().stream()
                        .filter(shard -> shard.leader() < 0)
                        .count(),
                (int) cluster.shards().stream()
                                .filter(shard -> shard.leader() >= 0
                                        && !shard.waitingFor().isEmpty())
                                .count()
                        + ClusterDoctor.withTooFewReplicas(cluster).size(),
                cluster.available(),
                lagsOf(measured),
                (int) cluster.shards().stream()
                        .filter(shard -> shard.shard() >= 0 && shard.open())
                        .count(),
                cluster.moves());
    }

    private static @Nullable List<GroupLag> lagsOf(Optional<List<MeasuredGroup>> measured) {
        return measured.map(Digest::ofGroups).orElse(null);
    }
}
