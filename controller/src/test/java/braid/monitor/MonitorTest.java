package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.GroupWorker;
import braid.model.Table;
import braid.monitor.ProbeProtocol.AskAll;
import braid.monitor.ProbeProtocol.Look;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.GetOverview;
import braid.protocol.MonitorProtocol.GroupLag;
import braid.protocol.MonitorProtocol.Histogram;
import braid.protocol.MonitorProtocol.Metrics;
import braid.protocol.MonitorProtocol.Overview;
import braid.protocol.MonitorProtocol.TableMap;
import braid.protocol.StatsProtocol.Stats;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The figures of the page and the metrics, against what was really written and read. */
final class MonitorTest {
    private final Ward ward = new Ward(3);

    @Test
    void exactlyThePartitionsThatChangedLightUpAndThenGoDark() {
        Table orders = ward.feed().tables().get(0);
        long[] byPartition = new long[Ward.PARTITIONS];
        long[] byStream = new long[4];
        for (int key = 0; key < 300; key++) {
            int partition = orders.partitionOf(Bytes.utf8("key" + key));
            byPartition[partition] += 2;
            byStream[ward.feed().layout().streamOf(orders.slotOf(partition))] += 2;
        }
        int[] busy = IntStream.range(0, Ward.PARTITIONS)
                .filter(partition -> byPartition[partition] > 0)
                .toArray();
        ward.write(300);
        ward.write(300);

        Overview overview = ward.ask(new GetOverview());
        TableMap map = overview.tables().get(0);
        assertThat(map.cells()).containsExactly(busy);
        assertThat(map.rates())
                .containsExactly(
                        Arrays.stream(busy).mapToLong(p -> byPartition[p]).toArray());
        assertThat(overview.feeds().get(0).rates()).containsExactly(byStream);
        assertThat(sumOf("partitions_busy")).isEqualTo(busy.length);
        assertThat(sumOf("partitions_idle")).isEqualTo(Ward.PARTITIONS - busy.length);

        ward.runFor(2);
        assertThat(ward.ask(new GetOverview()).tables().get(0).cells()).isEmpty();
        assertThat(sumOf("partition_reads_total")).isZero();
    }

    @Test
    void aMillionPartitionsShareCellsButAreCountedOneByOne() {
        Table wide = ward.world
                .await(ward.client.admin().createTable("wide", 1_000_000))
                .tables()
                .get(0);
        ward.world.await(ward.client.admin().keepLatest("wide"));
        ward.world.await(ward.client.writer().put("wide", "key", "v"));

        Overview overview = ward.ask(new GetOverview());
        assertThat(overview.cellPartitions()).isEqualTo(4);
        assertThat(overview.tables()).extracting(table -> table.keepsLatest()).containsExactly(false, true);
        assertThat(overview.tables().get(1).busyPartitions()).isEqualTo(1);
        assertThat(overview.tables().get(1).cells()).containsExactly(wide.partitionOf(Bytes.utf8("key")) / 4);
    }

    @Test
    void nothingIsGatheredUnlessSomebodyLooksAndManyViewersCostAsMuchAsOne() {
        List<Object> looks = new ArrayList<>();
        ward.world.network().intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Look look && look.cellPartitions() > 0) {
                looks.add(look);
            }
            forward.accept(envelope, 0);
        });
        List<BraidClient> viewers =
                IntStream.range(0, 30).mapToObj(i -> ward.through(i % 3)).toList();

        for (int second = 0; second < 10; second++) {
            viewers.forEach(viewer -> ward.world.await(viewer.call(new GetOverview())));
            ward.runFor(1);
        }
        ward.askMonitor(0, Monitor::metrics);
        ward.runFor(60);

        assertThat(looks).hasSize(10 * 2); // The reporter's own look crosses no network.
    }

    @Test
    void everyNodeReportsTheLagThatGroupShowDoes() {
        ward.hire("search", "stuck", 0, 1, 2, 3);
        ward.write(400);
        ward.runFor(20);

        GroupStatus shown = ward.world.await(ward.client.groups().show("search"));
        assertThat(shown.streams().stream().mapToLong(s -> s.lag().changes()).sum())
                .isEqualTo(400);
        for (Metrics metrics : metrics()) {
            GroupLag lag = metrics.cluster().groups().get(0);
            assertThat(lag.changes()).isEqualTo(400);
            assertThat(lag.millis()).isBetween(20_000L, 21_000L);
            assertThat(lag.expiresInMillis()).isEqualTo(Ward.RETENTION.toMillis() - lag.millis());
        }
    }

    @Test
    void theMetricsTellOfHungDisksThoughNoLeaderHasChanged() {
        metrics();
        ward.runFor(20);
        assertThat(metrics()).allMatch(metrics -> metrics.cluster().available());

        IntStream.range(0, 3).forEach(node -> ward.host(node).disk().setStalled(true));
        var unused = ward.client.writer().put("orders", "key", "v");
        for (int scrape = 0; scrape < 4; scrape++) {
            ward.runFor(15);
            metrics();
        }

        assertThat(metrics()).noneMatch(metrics -> metrics.cluster().available());
    }

    @Test
    void theLagOfAStoppedGroupCountsTheStreamsThatItsFeedHasGainedSince() {
        ward.world.await(ward.work(ward.hire("search", "indexer", 0, 1, 2, 3)).leave());
        ward.runFor(2);
        ward.world.await(ward.client.admin().resize("changes", 8));
        ward.write(400);
        ward.runFor(20);

        assertThat(ward.ask(new GetOverview()).groups().get(0).changes()).isEqualTo(400);
    }

    @Test
    void measuringLagAddsNothingToAShardsLog() {
        ward.hire("search", "stuck", 0, 1, 2, 3);
        ward.write(400);
        ward.runFor(20);
        long entries = ward.logEntries();

        assertThat(ward.ask(new GetOverview()).groups().get(0).changes()).isEqualTo(400);
        assertThat(ward.logEntries()).isEqualTo(entries);
    }

    @Test
    void theOldestChangeOfAStoppedGroupIsSoughtOnlyOnce() {
        ward.hire("search", "stuck", 0, 1, 2, 3);
        ward.write(400);
        ward.runFor(20);
        ward.ask(new GetOverview());
        ward.runFor(20);
        List<Object> questions = new ArrayList<>();
        ward.world.network().intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof AskAll all) {
                questions.add(all);
            }
            forward.accept(envelope, 0);
        });

        assertThat(ward.ask(new GetOverview()).groups().get(0).millis()).isBetween(40_000L, 42_000L);
        assertThat(questions).as("two steps to each other node").hasSizeBetween(2, 2 * 2);
    }

    @Test
    void thePageNoticesAFaultThatChangesNoLeader() {
        assertThat(ward.ask(new GetOverview()).findings()).isEmpty();
        ward.world.network().cut("db1", "db2");
        ward.runFor(5);

        assertThat(ward.ask(new GetOverview()).findings()).isNotEmpty();
    }

    @Test
    void thePageFollowsADeadLeadersTrafficToItsSuccessor() {
        Ward large = new Ward(12); // One node leads each cell, so its successor led nothing before.
        int leader = large.ask(new GetOverview()).status().shards().get(20).leader();
        large.host(leader).kill();
        large.world.runFor(Duration.ofMillis(1200));
        large.write(300);

        Overview overview = large.ask(new GetOverview());
        assertThat(Arrays.stream(overview.tables().get(0).rates()).sum()).isEqualTo(300);
        large.runFor(1); // Replicas are surveyed at most every two seconds.
        assertThat(large.ask(new GetOverview()).findings())
                .extracting(Finding::subject)
                .containsExactly("node " + leader);
    }

    @Test
    void theWaitCountsEachDeliveryAndKeepsOldChangesApart() {
        ward.write(100);
        ward.runFor(5);
        GroupWorker worker = ward.work(ward.hire("search", "indexer", 0, 1, 2, 3));
        ward.runFor(1);
        ward.write(250);
        ward.runFor(1);
        ward.world.await(worker.leave());

        assertThat(waits(Metrics::live, 0, 100)).isEqualTo(250);
        assertThat(waits(Metrics::catchUp, 5000, 10_000)).isEqualTo(100);
        assertThat(sumOf("delivered_changes_total")).isEqualTo(350);
    }

    @Test
    void aNodeIsReadyOnlyWhileItIsCaughtUp() {
        assertThat(reasonsOf(2)).isEmpty();

        ward.host(2).kill();
        ward.write(100);
        ward.start(2);
        ward.host(2).disk().setStalled(true);
        ward.runFor(3);
        assertThat(reasonsOf(2))
                .containsExactly(
                        "Still catching up on the catalog and shards 0-11.",
                        "The disk has not finished a write for seconds.");
        assertThat(reasonsOf(0)).isEmpty();

        ward.host(2).disk().setStalled(false);
        ward.runFor(5);
        assertThat(reasonsOf(2)).isEmpty();

        ward.host(0).kill();
        ward.host(1).kill();
        ward.runFor(3);
        assertThat(reasonsOf(2)).singleElement().asString().startsWith("Not in touch with a majority of the catalog");
    }

    private List<String> reasonsOf(int node) {
        return ward.askMonitor(node, Monitor::readiness).reasons();
    }

    private List<Metrics> metrics() {
        return IntStream.range(0, 3)
                .mapToObj(node -> ward.askMonitor(node, Monitor::metrics))
                .toList();
    }

    private long sumOf(String counter) {
        return metrics().stream()
                .mapToLong(metrics -> new Stats(0, metrics.counters()).get(counter))
                .sum();
    }

    /** Counts the waits in the buckets whose bounds lie in a range. */
    private long waits(Function<Metrics, Histogram> which, long fromMillis, long toMillis) {
        return metrics().stream()
                .map(which)
                .flatMapToLong(waits -> IntStream.range(0, waits.boundsMillis().length)
                        .filter(i -> waits.boundsMillis()[i] >= fromMillis && waits.boundsMillis()[i] <= toMillis)
                        .mapToLong(i -> waits.counts()[i]))
                .sum();
    }
}
