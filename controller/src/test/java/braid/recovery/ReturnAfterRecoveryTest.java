package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Schema;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.protocol.AdminProtocol.ClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that a recovery gave up return with nothing that speaks against it, and need no operator. */
class ReturnAfterRecoveryTest {
    private TestCluster cluster;

    @Test
    void aSettingThatChangedAfterASecondRecoveryStopsNobody() {
        cluster = TestCluster.of(3);
        for (int days = 2; days <= 3; days++) {
            cluster.runFor(2_000);
            cluster.kill(0, 1);
            cluster.runFor(4_000);
            var admin = cluster.connect(2).admin();
            cluster.await(ForcedRecovery.ofAll(admin));
            cluster.await(
                    admin.previewSettings(Duration.ofDays(days), null, null).thenCompose(admin::changeSettings));

            start(0, 1);

            assertThat(cluster.refusals).isEmpty();
            cluster.awaitStatus(ClusterStatus::healthy);
        }
    }

    @Test
    void aTakeoverIsCalledOffIfTheOldMajorityWasFirst() {
        cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("orders", 48));
        List<String> early = cluster.write("orders", "early", 100);
        cluster.kill(3, 4);
        cluster.runFor(4_000);
        var interrupted = ForcedRecovery.ofAll(cluster.admin);
        cluster.world.runUntil(() -> !cluster.copy(0).all(Schema.TAKEOVER, "").isEmpty());
        cluster.kill(5);
        cluster.runFor(500);
        cluster.kill(0, 1, 2);
        cluster.world.runUntil(interrupted::isDone);

        start(3, 4, 5);
        start(0);
        start(1, 2);

        cluster.awaitStatus(ClusterStatus::healthy);
        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(early);
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(15_000);
    }
}
