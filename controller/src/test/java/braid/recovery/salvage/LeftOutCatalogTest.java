package braid.recovery.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.recovery.ReturningNodes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Some nodes go on with a catalog that a recovery has left out, and the others are recovered once more before they return. */
class LeftOutCatalogTest {
    private TestCluster cluster;

    @Test
    void aSettingThatOnlyTheyHaveIsSavedThoughTheFirstSurvivorHadNoLog() {
        cluster = TestCluster.of(6);
        assertThat(cluster.copy(0).replicasOf(Catalog.SHARD)).containsExactlyInAnyOrder(0, 1, 2);
        cluster.runFor(2_000);
        cluster.kill(0, 1, 2);
        recover(3, admin -> ForcedRecovery.ofShard(admin, Catalog.SHARD));
        cluster.kill(3, 4, 5);
        start(0, 1, 2);
        raiseRetention(0);
        cluster.runFor(1_000); // The third replica gets the setting a little later.
        cluster.kill(0, 1, 2);
        start(3, 4);
        recover(3, admin -> ForcedRecovery.ofShard(admin, Catalog.SHARD));
        start(5);

        start(0, 1, 2);

        assertTheSettingIsSavedOn(0, 1, 2);
    }

    @Test
    void aSettingThatOnlyTheyHaveIsSavedThoughTheirOwnRecoveryHadTheSameSafePoint() {
        cluster = TestCluster.of(3);
        cluster.runFor(5_000);
        cluster.kill(0, 1, 2);
        start(2);
        recover(2, ForcedRecovery::ofAll);
        long safePoint = firstSafePointOn(2);
        raiseRetention(2);
        cluster.runFor(1_000);
        cluster.kill(2);
        start(1);
        recover(1, ForcedRecovery::ofAll);
        assertThat(firstSafePointOn(1)).isEqualTo(safePoint);
        start(0);
        cluster.kill(0, 1);
        start(0, 1);
        // Stamps that are a day ahead rise only with changes, and the next safe point must pass the setting.
        Admin winners = cluster.connect(1).admin();
        IntStream.range(0, 10).forEach(table -> cluster.await(winners.createTable("table" + table, 1)));
        cluster.runFor(15_000);
        cluster.kill(0, 1);
        start(1);
        recover(1, ForcedRecovery::ofAll);
        start(0);

        start(2);

        assertTheSettingIsSavedOn(2);
    }

    private void assertTheSettingIsSavedOn(int... nodes) {
        ReturningNodes.await(cluster, nodes);
        for (int node : nodes) {
            assertThat(ReturningNodes.salvage(cluster, node).records()).containsExactly("setting retention = 30d");
        }
    }

    private long firstSafePointOn(int node) {
        return cluster.copy(node).recoveries().stream()
                .filter(recovery -> recovery.shard() == Catalog.SHARD)
                .findFirst()
                .orElseThrow()
                .stamp();
    }

    private void raiseRetention(int node) {
        var admin = cluster.connect(node).admin();
        cluster.await(admin.previewSettings(Duration.ofDays(30), null, null).thenCompose(admin::changeSettings));
    }

    private void recover(int node, Function<Admin, CompletableFuture<?>> how) {
        cluster.runFor(4_000);
        cluster.await(how.apply(cluster.connect(node).admin()));
        cluster.runFor(8_000);
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(15_000);
    }
}
