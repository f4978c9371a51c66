package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.AdminProtocol.ClusterStatus;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only a few replicas move at once, and a cluster is not healthy between two such rounds. */
class HealthTest {
    @Test
    void aGrowingClusterIsHealthyOnlyWithThreeCopiesOfEverything() {
        TestCluster cluster = TestCluster.of(1);
        cluster.growToThree();

        assertThreeCopies(first(cluster, now -> now.healthy() && now.nodes().size() == 3));
    }

    @Test
    void aRecoveredClusterIsHealthyOnlyWithThreeCopiesOfEverything() {
        TestCluster cluster = TestCluster.of(3);
        cluster.kill(0, 1);
        IntStream.of(0, 1).forEach(cluster::wipe);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(cluster.admin));
        IntStream.of(0, 1).forEach(cluster::start);

        assertThreeCopies(first(cluster, ClusterStatus::healthy));
    }

    @Test
    void aClusterIsHealthyOnlyOnceItsDrainingNodeHoldsNothing() {
        TestCluster cluster = TestCluster.of(6);
        cluster.await(cluster.admin.drain(4));

        assertThat(first(cluster, ClusterStatus::healthy).nodes().get(4).replicas())
                .isZero();
    }

    /** Looks often enough to see the pause between two rounds. */
    private static ClusterStatus first(TestCluster cluster, Predicate<ClusterStatus> wanted) {
        ClusterStatus status = cluster.status();
        for (int i = 0; i < 6_000 && !wanted.test(status); i++) {
            cluster.runFor(10);
            status = cluster.status();
        }
        assertThat(status).matches(wanted);
        return status;
    }

    private static void assertThreeCopies(ClusterStatus status) {
        assertThat(status.shards()).allMatch(shard -> shard.replicas().size() == 3);
    }
}
