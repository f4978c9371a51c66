package braid.recovery.forced;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Severity;
import braid.recovery.ReturningNodes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the operator's tools say once a recovery has given up nodes 1 and 2, which have a write of their own. */
class AfterARecoveryTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final Admin admin = cluster.connect(0).admin();

    @BeforeEach
    void recoverFromNodeZero() {
        cluster.await(cluster.admin.createTable("orders", 1));
        cluster.runFor(1_000);
        cluster.kill(0);
        cluster.await(cluster.connect(1).writer().put("orders", "lost", "v"));
        cluster.kill(1, 2);
        cluster.start(0);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(admin));
    }

    @Test
    void aNodeThatKeepsUnsalvagedChangesIsNotRemoved() {
        cluster.start(3);
        cluster.start(4);
        cluster.runFor(10_000);
        cluster.start(1);
        ReturningNodes.await(cluster, 1);

        assertThat(cluster.refusal(admin.remove(1)))
                .matches(refusal -> refusal.code() == ErrorCode.CONFLICT)
                .hasMessageContaining("braid node salvage");
        assertThat(cluster.status().problems()).anyMatch(problem -> problem.contains("braid node salvage"));
        cluster.await(admin.drainForRemoval(1));
        assertThat(cluster.refusal(admin.remove(1))).hasMessageContaining("braid node drain 1 --cancel");
    }

    @Test
    void aNodeThatHasYetToCompareItsReplicasIsNamedAndNotRemoved() {
        cluster.start(3);
        cluster.start(4);
        cluster.runFor(10_000);
        ReturningNodes.preventComparisons(cluster);
        cluster.start(1);
        cluster.runFor(10_000);

        assertThat(cluster.status().problems()).anyMatch(problem -> problem.startsWith("Node 1 has set "));
        assertThat(cluster.refusal(admin.remove(1))).hasMessageContaining("forced recovery");
    }

    @Test
    void singleCopiesAreReportedEvenOnceTheOtherNodesCountAsLost() {
        for (int millis : new int[] {5_000, 60_000}) {
            cluster.runFor(millis);

            assertThat(cluster.await(cluster.node(0).monitor().metrics())
                            .cluster()
                            .shardsShortOfACopy())
                    .isEqualTo(13);
            assertThat(cluster.await(cluster.client.call(new Diagnose())).findings())
                    .anyMatch(each -> each.ailment() == Ailment.SHORT_OF_A_COPY && each.severity() == Severity.WARNING);
        }
    }
}
