package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.protocol.AdminProtocol.ClusterStatus;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 3 and 4 have recorded node 5 as absent, and are then stopped. The catalog is on nodes 0 to 2. */
class ColdStartTest {
    private TestCluster cluster;

    @BeforeEach
    void stopAReplicaSet() {
        cluster = TestCluster.of(6);
        cluster.await(cluster.admin.createTable("orders", 48));
        cluster.runFor(1_000);
        cluster.kill(5);
        cluster.runFor(13_000);
        cluster.kill(3, 4);
    }

    @Test
    void givenUpNodesThatReachOnlyEachOtherElectNobody() {
        cluster.start(5);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        for (int node : List.of(0, 1, 2, 5)) {
            List.of("db3", "db4").forEach(givenUp -> cluster.world.network().cut(givenUp, "db" + node));
        }

        IntStream.of(3, 4).forEach(cluster::start);
        cluster.runFor(20_000);

        assertThat(electionsWonBy(3, 4)).isZero();
        cluster.world.network().heal();
        cluster.awaitStatus(ClusterStatus::healthy);
    }

    @Test
    void twoOfThreeGoOnOnceTheCatalogHasALeader() {
        cluster.kill(0, 1, 2);
        IntStream.of(3, 4).forEach(cluster::start);
        cluster.runFor(10_000);
        assertThat(electionsWonBy(3, 4)).isZero();

        IntStream.of(0, 1, 2).forEach(cluster::start);

        cluster.awaitStatus(ClusterStatus::available);
    }

    @Test
    void allThreeGoOnWithoutTheCatalog() {
        cluster.kill(0, 1, 2);
        IntStream.of(3, 4).forEach(cluster::start);
        cluster.runFor(10_000);

        cluster.start(5);

        cluster.world.runUntil(() -> electionsWonBy(3, 4, 5) > 0);
    }

    private long electionsWonBy(int... nodes) {
        return IntStream.of(nodes)
                .mapToLong(node -> cluster.node(node).shards().replicas().electionsWon())
                .sum();
    }
}
