package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Some nodes go on with a catalog that a recovery has left out, and the others are recovered once more before they return. */
class LeftOutCatalogTest {
    private TestCluster cluster;

    @Test
    void aSettingThatOnlyTheyHaveStopsThemThoughTheFirstSurvivorHadNoLog() {
        cluster = TestCluster.of(6);
        assertThat(cluster.copy(0).replicasOf(Catalog.SHARD)).containsExactlyInAnyOrder(0, 1, 2);
        cluster.runFor(2_000);
        cluster.kill(0, 1, 2);
        recover(3, admin -> admin.recover(Catalog.SHARD));
        cluster.kill(3, 4, 5);
        start(0, 1, 2);
        raiseRetention();
        cluster.kill(0, 1, 2);
        start(3, 4);
        recover(3, admin -> admin.recover(Catalog.SHARD));
        start(5);

        start(0, 1, 2);

        assertStoppedForTheCatalog();
    }

    @Test
    void andThoughTheirOwnRecoveryHadTheSameSafePoint() {
        cluster = TestCluster.of(3);
        cluster.runFor(5_000);
        cluster.kill(0, 1, 2);
        start(0);
        recover(0, Admin::recoverAll);
        cluster.kill(0);
        start(1);
        recover(1, Admin::recoverAll);
        start(2);
        cluster.kill(1, 2);
        start(0);
        raiseRetention();
        cluster.kill(0);
        start(1, 2);
        // Stamps that are a day ahead rise only with changes, and the next safe point must pass the setting.
        Admin winners = cluster.connect(1).admin();
        IntStream.range(0, 10).forEach(table -> cluster.await(winners.createTable("table" + table, 1)));
        cluster.runFor(15_000);
        cluster.kill(1, 2);
        start(1);
        recover(1, Admin::recoverAll);
        start(2);

        start(0);

        assertStoppedForTheCatalog();
    }

    private void assertStoppedForTheCatalog() {
        assertThat(cluster.refusals.values())
                .isNotEmpty()
                .allSatisfy(why -> assertThat(why).hasMessageContaining("the catalog"));
    }

    private void raiseRetention() {
        var admin = cluster.connect(0).admin();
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
