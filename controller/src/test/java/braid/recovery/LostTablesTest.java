package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.AdminProtocol.SettingsChange;
import braid.recovery.salvage.ReplicaChanges;
import braid.testing.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore or a recovery of the catalog loses a table, whose id writers and shards still have. */
class LostTablesTest {
    @ParameterizedTest
    @ValueSource(ints = {64, 16})
    void aWritersLostTableIsNotTakenForTheOneThatHasItsIdNow(int partitions) {
        TestCluster cluster = TestCluster.of(3);
        BraidClient client = writerOfLostTable(cluster);
        cluster.await(cluster.admin.createTable("newsletter", partitions));
        cluster.await(cluster.admin.createTable("payments", 64));

        List<String> saved = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            String key = "key" + i;
            cluster.await(client.writer()
                    .put("payments", key, "v")
                    .handle((done, refusal) -> done != null && saved.add(key)));
        }

        assertThat(cluster.readAll("newsletter")).isEmpty();
        assertThat(cluster.readAll("payments")).containsExactlyInAnyOrderElementsOf(saved);
        assertThat(saved).contains("key49");
    }

    @Test
    void aWriteToALostTableFailsAndHoldsUpNoOther() {
        TestCluster cluster = TestCluster.of(3);
        BraidClient client = writerOfLostTable(cluster);

        IntStream.range(0, 50)
                .mapToObj(i -> client.writer().put("payments", "key" + i, "v"))
                .toList()
                .forEach(write -> assertThat(cluster.refusal(write).code())
                        .isIn(ErrorCode.NOT_FOUND, ErrorCode.WRITER_FORGOTTEN));
        IntStream.range(0, 50).forEach(i -> cluster.await(client.writer().put("orders", "key" + i, "v")));

        assertThat(cluster.readAll("orders")).hasSize(50);
    }

    @Test
    void aLostTablesChangesOutlastTheRetentionUntilAnOperatorGivesThemUp() throws IOException {
        TestCluster cluster = TestCluster.of(6);
        loseATableAndItsFeed(cluster);
        cluster.runFor(10_000);
        assertThat(cluster.status().problems()).anyMatch(problem -> problem.contains("lost these tables: #2"));
        SettingsChange preview = cluster.await(cluster.admin.previewSettings(Duration.ofSeconds(5), null, null));
        assertThat(preview.lostTables()).containsExactly(2);

        cluster.await(cluster.admin.changeSettings(
                new SettingsChange(preview.before(), preview.after(), 0, List.of(), 0, List.of())));
        assertThat(salvagedAfterHalfAMinute(cluster)).isPositive();

        cluster.await(cluster.admin.changeSettings(preview));
        assertThat(salvagedAfterHalfAMinute(cluster)).isZero();
        assertThat(cluster.status().problems()).noneMatch(problem -> problem.contains("tables"));
    }

    @Test
    void aNewTableOrFeedNeverHasTheIdOfOneThatARecoveredCatalogLost() {
        TestCluster cluster = TestCluster.of(6);
        Feed lost = loseATableAndItsFeed(cluster);

        cluster.await(cluster.admin.createTable("newsletter", 48));
        Feed feed = cluster.await(cluster.admin.createFeed("letters", List.of("newsletter"), List.of(), 2));

        assertThat(cluster.readAll("newsletter")).isEmpty();
        assertThat(feed.id()).isGreaterThan(lost.id());
    }

    @Test
    void aLostTableIsSalvagedWholeThoughAnotherHasItsNameNow() throws IOException {
        TestCluster cluster = TestCluster.of(5);
        cluster.runFor(1_000);
        cluster.kill(2);
        cluster.await(cluster.admin.createTable("orders", 48));
        List<String> lost = cluster.write("orders", "lost", 200);
        cluster.runFor(1_000);
        cluster.kill(0);
        cluster.runFor(13_000);
        cluster.kill(1, 3, 4);
        cluster.start(2);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofShard(cluster.admin, -1));
        IntStream.of(3, 4).forEach(cluster::start);
        cluster.runFor(5_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        BraidClient client = cluster.connect(2);
        cluster.await(client.admin().createTable("orders", 48));
        IntStream.range(0, 100).forEach(i -> cluster.await(client.writer().put("orders", "new" + i, "v")));

        // It catches up on the shards that were not recovered, before it compares the others.
        ReturningNodes.preventComparisons(cluster);
        cluster.start(0);
        cluster.runFor(5_000);
        cluster.world.network().intercept(null);
        ReturningNodes.await(cluster, 0);

        List<String> saved = ReturningNodes.salvage(cluster, 0).keys().get("orders");
        Set<String> found = new TreeSet<>(saved);
        for (int node : List.of(0, 3, 4)) {
            cluster.kill(node);
            var inReplicas =
                    ReturningNodes.read(ReplicaChanges.allOn(cluster.host(node).disk()));
            found.addAll(inReplicas.keys().getOrDefault("#1", List.of()));
            found.addAll(ReturningNodes.salvage(cluster, node).keys().getOrDefault("#1", List.of()));
        }

        assertThat(saved).isNotEmpty();
        assertThat(found).containsExactlyInAnyOrderElementsOf(lost);
    }

    private static Feed loseATableAndItsFeed(TestCluster cluster) {
        cluster.await(cluster.admin.createTable("orders", 48));
        cluster.kill(2);
        cluster.runFor(12_000);
        cluster.await(cluster.admin.createTable("payroll", 48));
        Feed lost = cluster.await(cluster.admin.createFeed("salaries", List.of("payroll"), List.of(), 2));
        cluster.write("payroll", "salary", 200);
        cluster.kill(0, 1, 3, 4, 5);
        cluster.start(2);
        cluster.runFor(3_000);
        cluster.await(ForcedRecovery.ofShard(cluster.admin, -1));
        IntStream.of(3, 4, 5).forEach(cluster::start);
        cluster.runFor(5_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        return lost;
    }

    private static long salvagedAfterHalfAMinute(TestCluster cluster) throws IOException {
        cluster.runFor(30_000);
        return ReturningNodes.read(ReplicaChanges.allOn(cluster.host(3).disk()))
                .keys()
                .getOrDefault("#2", List.of())
                .size();
    }

    /** Returns a client that has looked up a table since the backup to which the cluster has gone back. */
    private static BraidClient writerOfLostTable(TestCluster cluster) {
        cluster.await(cluster.admin.createTable("orders", 64));
        cluster.kill(0, 1, 2);
        List<SimDisk.Image> backup = IntStream.range(0, 3)
                .mapToObj(node -> cluster.host(node).disk().copy())
                .toList();
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.await(cluster.admin.createTable("payments", 64));
        BraidClient client = cluster.connect(0, 1, 2);
        cluster.await(client.writer().put("payments", "lost", "v"));

        cluster.kill(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            cluster.host(node).disk().restore(backup.get(node));
            cluster.start(node);
        }
        cluster.awaitReady();
        return client;
    }
}
