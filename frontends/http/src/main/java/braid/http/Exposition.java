package braid.http;

import braid.json.UseView;
import braid.model.Words;
import braid.protocol.AdminProtocol.MoveStatus;
import braid.protocol.MonitorProtocol.GroupLag;
import braid.protocol.MonitorProtocol.Histogram;
import braid.protocol.MonitorProtocol.Metrics;
import braid.protocol.MonitorProtocol.ReplicaMetrics;
import braid.protocol.MonitorProtocol.Summary;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.protocol.SourceProtocol.TableState;
import braid.protocol.StatsProtocol.Counter;
import braid.protocol.Use;
import braid.protocol.Use.Resource;
import braid.protocol.Use.Tenant;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.ResourceBundle;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** A node's metrics in Prometheus's text format. What each one means is in {@code metrics.properties}. */
final class Exposition {
    static final String TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String PREFIX = "braid_";
    private static final ResourceBundle HELP = ResourceBundle.getBundle("braid.http.metrics");

    private final MetricSnapshots.Builder all = MetricSnapshots.builder();

    private Exposition() {}

    static byte[] of(Metrics metrics) throws IOException {
        Exposition exposition = new Exposition();
        metrics.counters().forEach(exposition::add);
        exposition.addWaits(metrics);
        exposition.addReplicas(metrics.replicas());
        exposition.addHeaviest(metrics.heaviest());
        exposition.addSources(metrics.sources());
        Summary cluster = metrics.cluster();
        List<GroupLag> groups = cluster == null ? null : cluster.groups();
        exposition.gauge("cluster_known", groups == null ? 0 : 1);
        if (cluster != null) {
            exposition.addCluster(cluster);
        }
        if (groups != null) {
            exposition.addGroups(groups);
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, exposition.all.build());
        return text.toByteArray();
    }

    /** Prometheus wants times in seconds, and adds the suffix of a counter itself. */
    private void add(Counter counter) {
        String name = counter.name().replace("_micros", "_seconds");
        double value = name.equals(counter.name()) ? counter.value() : counter.value() / 1e6;
        if (name.endsWith("_total")) {
            all.metricSnapshot(CounterSnapshot.builder()
                    .name(PREFIX + name.replaceFirst("_total$", ""))
                    .help(helpFor(name))
                    .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
                    .build());
        } else {
            gauge(name, value);
        }
    }

    private void addWaits(Metrics metrics) {
        all.metricSnapshot(HistogramSnapshot.builder()
                .name(PREFIX + "wait_seconds")
                .help(helpFor("wait_seconds"))
                .dataPoint(pointOf(metrics.live(), "live"))
                .dataPoint(pointOf(metrics.catchUp(), "catch_up"))
                .build());
    }

    private static HistogramDataPointSnapshot pointOf(Histogram waits, String reading) {
        double[] bounds = DoubleStream.concat(
                        Arrays.stream(waits.boundsMillis()).mapToDouble(millis -> millis / 1e3),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        return HistogramDataPointSnapshot.builder()
                .labels(Labels.of("reading", reading))
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, waits.counts()))
                .sum(waits.sumMillis() / 1e3)
                .build();
    }

    private void addReplicas(List<ReplicaMetrics> replicas) {
        Function<ReplicaMetrics, Labels> shard =
                replica -> Labels.of("shard", replica.shard() < 0 ? "catalog" : Integer.toString(replica.shard()));
        gauges("replica_leads", replicas, shard, replica -> replica.leads() ? 1 : 0);
        gauges("replica_serves", replicas, shard, replica -> replica.serves() ? 1 : 0);
        List<ReplicaMetrics> leaders =
                replicas.stream().filter(ReplicaMetrics::leads).toList();
        gauges("replication_lag_entries", leaders, shard, ReplicaMetrics::slowestFollowerEntries);
    }

    /** A resource that nobody uses has one series without a name, so that a graph shows 0 and not a gap. */
    private void addHeaviest(List<Use> heaviest) {
        List<Use> uses = new ArrayList<>(heaviest);
        for (Resource resource : Resource.values()) {
            if (heaviest.stream().noneMatch(use -> use.resource() == resource)) {
                uses.add(new Use(resource, Tenant.token(""), 0, false));
            }
        }
        Function<Use, Labels> labels = use -> {
            UseView view = UseView.of(use);
            return Labels.of("resource", view.resource(), "kind", view.kind(), "name", view.name());
        };
        gauges("tenant_use", uses, labels, Use::amount);
        gauges("tenant_held_back", uses, labels, use -> use.heldBack() ? 1 : 0);
    }

    private void addCluster(Summary cluster) {
        gauge("cluster_nodes", cluster.nodes());
        gauge("cluster_nodes_down", cluster.nodesDown());
        gauge("cluster_unavailable", cluster.available() ? 0 : 1);
        gauge("cluster_shards_without_leader", cluster.shardsWithoutLeader());
        gauge("cluster_shards_short_of_a_copy", cluster.shardsShortOfACopy());
        gauge("cluster_shards_open", cluster.shardsOpen());
        addMoves(cluster.moves());
    }

    /** Before the first move there is one series without labels, so that a graph shows 0 and not a gap. */
    private void addMoves(List<MoveStatus> moves) {
        List<MoveStatus> done =
                moves.stream().filter(move -> move.doneAtMs() != 0).toList();
        gauge("cluster_moves_under_way", moves.size() - done.size());
        gauges(
                "cluster_move_timestamp_seconds",
                done.isEmpty() ? List.of(new MoveStatus(List.of(), List.of(), "", 0)) : done,
                move -> Labels.of(
                        "from", Words.ranges(move.from()), "to", Words.ranges(move.to()), "reason", move.reason()),
                move -> move.doneAtMs() / 1e3);
    }

    private void addGroups(List<GroupLag> groups) {
        Function<GroupLag, Labels> name = lag -> Labels.of("group", lag.group().name());
        List<GroupLag> known = groups.stream().filter(GroupLag::hasLag).toList();
        List<GroupLag> found =
                groups.stream().filter(lag -> !lag.group().feeds().isEmpty()).toList();
        gauges("group_lag_known", groups, name, lag -> lag.problem().isEmpty() ? 1 : 0);
        gauges("group_lag_age_seconds", groups, name, lag -> lag.ageMillis() / 1e3);
        gauges("group_lag_changes", known, name, GroupLag::changes);
        gauges("group_lag_seconds", known, name, lag -> lag.millis() / 1e3);
        gauges(
                "group_expires_in_seconds",
                groups.stream().filter(GroupLag::hasExpiry).toList(),
                name,
                lag -> lag.expiresInMillis() / 1e3);
        gauges("group_held_streams", found, name, GroupLag::heldStreams);
        gauges("group_workers", found, name, lag -> lag.group().workers().size());
    }

    /** What a source's node does not know is left out. */
    private void addSources(List<SourceStatus> sources) {
        Function<SourceStatus, Labels> name =
                source -> Labels.of("source", source.spec().name());
        gauges("source_running", sources, name, source -> source.progress().state() == SourceState.RUNNING ? 1 : 0);
        gauges(
                "source_suspended_tables",
                sources,
                name,
                source -> source.progress().troubled().size());
        gauges(
                "source_copying_tables",
                sources,
                name,
                source -> source.progress().count(TableState.COPYING));
        gauges(
                "source_lag_seconds",
                sources.stream()
                        .filter(source -> source.progress().completeThroughMicros() != 0)
                        .toList(),
                name,
                source -> source.progress().lagMillis() / 1e3);
        gauges(
                "source_held_wal_bytes",
                sources.stream()
                        .filter(source -> source.progress().heldWalBytes() >= 0)
                        .toList(),
                name,
                source -> source.progress().heldWalBytes());
    }

    private static @Nullable String helpFor(String name) {
        return HELP.containsKey(name) ? HELP.getString(name) : null;
    }

    private void gauge(String name, double value) {
        gauges(name, List.of(value), one -> Labels.EMPTY, Double::doubleValue);
    }

    private <T> void gauges(String name, List<T> things, Function<T, Labels> labels, ToDoubleFunction<T> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(helpFor(name));
        for (T thing : things) {
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(labels.apply(thing))
                    .value(value.applyAsDouble(thing))
                    .build());
        }
        all.metricSnapshot(gauge.build());
    }
}
