package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 have the catalog, and go on with it after it was recovered on the others, which had no log of it. */
class LeftOutCatalogTest {
    private final TestCluster cluster = TestCluster.of(6);

    @Test
    void aSettingThatOnlyTheyHaveStopsThemAfterASecondRecoveryToo() {
        assertThat(cluster.copy(0).replicasOf(Catalog.SHARD)).containsExactlyInAnyOrder(0, 1, 2);
        cluster.runFor(2_000);
        cluster.kill(0, 1, 2);
        recoverCatalog();
        cluster.kill(3, 4, 5);
        start(0, 1, 2);
        var admin = cluster.connect(0).admin();
        cluster.await(admin.previewSettings(Duration.ofDays(30), null, null).thenCompose(admin::changeSettings));
        cluster.kill(0, 1, 2);
        start(3, 4);
        recoverCatalog();
        start(5);

        start(0, 1, 2);

        assertThat(cluster.refusals.values())
                .isNotEmpty()
                .allSatisfy(why -> assertThat(why).hasMessageContaining("the catalog"));
    }

    private void recoverCatalog() {
        cluster.runFor(4_000);
        cluster.await(cluster.connect(3).admin().recover(Catalog.SHARD));
        cluster.runFor(8_000);
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(15_000);
    }
}
