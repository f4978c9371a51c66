package braid.control.founding;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.control.TestCluster;
import braid.metadata.ControlProtocol.Join;
import braid.node.Node;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The catalog's voters find each other when the catalog, which has their addresses, cannot tell them. */
class GreetingTest {
    /** A leader that needs both to commit holds their requests to join, so here none is ever answered. */
    @Test
    void twoFoundersThatRestartBeforeTheyAreRecordedFindEachOtherWhileTheyWaitToJoin() {
        TestCluster cluster = TestCluster.unstarted(3);
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof Join)) {
                forward.accept(envelope, 0);
            }
        });
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.init();
        cluster.world.runUntil(
                () -> IntStream.range(0, 3).allMatch(node -> cluster.copy(node).cluster() != 0));
        int[] unrecorded = IntStream.range(0, 3)
                .filter(node -> cluster.copy(0).member(node) == null)
                .toArray();
        assertThat(unrecorded).hasSize(2);
        cluster.runFor(500);

        cluster.kill(unrecorded);
        IntStream.of(unrecorded).forEach(cluster::start);
        cluster.runFor(2000);

        assertThat(cluster.node(0).shards().replicas().status(Catalog.SHARD).inTouch())
                .isTrue();
    }

    @Test
    void catalogReturnsFromAPowerCutBeforeAnyFounderHasSavedItsNewVoter() {
        TestCluster cluster = TestCluster.of(3);

        replaceAndCutThePower(cluster, 2, 3, List.of(0, 1));

        assertThat(cluster.awaitReady().nodes()).hasSize(3);
    }

    @Test
    void theSameHoldsWhenNoVoterIsAFounder() {
        TestCluster cluster = withDrainedFounders();

        replaceAndCutThePower(cluster, 5, 6, List.of(0, 1, 2, 3, 4));

        assertThat(cluster.awaitReady().nodes()).hasSize(6);
    }

    @Test
    void everyNodeMayReturnAtANewAddress() {
        TestCluster cluster = TestCluster.of(6);
        cluster.runFor(1000);
        assertAllCanReturnAtNewAddresses(cluster);
    }

    @Test
    void votersThatAreNoFoundersMayAllReturnAtNewAddresses() {
        assertAllCanReturnAtNewAddresses(withDrainedFounders());
    }

    private static void assertAllCanReturnAtNewAddresses(TestCluster cluster) {
        cluster.kill(0, 1, 2, 3, 4, 5);

        List<String> founders = List.of("db0:7500", "db1:7500", "db2:7500");
        List<Node> moved = IntStream.range(0, 6)
                .mapToObj(node ->
                        cluster.start(cluster.host(node), cluster.config(node, "db" + node + ":7500", founders)))
                .toList();
        cluster.runFor(8000);

        ClusterStatus status = cluster.await(moved.get(5).control().status());
        assertThat(status.problems()).isEmpty();
        assertThat(status.nodes()).hasSize(6).allMatch(node -> node.address().endsWith(":7500"));
    }

    private static TestCluster withDrainedFounders() {
        TestCluster cluster = TestCluster.of(6);
        IntStream.range(0, 3).forEach(node -> cluster.await(cluster.admin.drain(node)));
        cluster.awaitStatus(status -> status.healthy()
                && cluster.copy(0).replicasOf(Catalog.SHARD).stream().allMatch(node -> node >= 3));
        cluster.runFor(2000);
        return cluster;
    }

    /** Gives one voter's place to a new node. The others come back with the copies that they had saved before. */
    private static void replaceAndCutThePower(TestCluster cluster, int old, int successor, List<Integer> others) {
        cluster.runFor(1000);
        Map<Integer, Bytes> saved = new TreeMap<>();
        others.forEach(node -> saved.put(node, cluster.readFile(node, "catalog")));
        cluster.start(successor);
        cluster.world.runUntil(() -> cluster.copy(others.get(0)).member(successor) != null);
        cluster.await(cluster.admin.remove(old));
        cluster.kill(old);
        cluster.runFor(1000);

        cluster.host(successor).crash();
        others.forEach(node -> cluster.host(node).crash());
        saved.forEach((node, copy) -> cluster.writeFile(node, "catalog", copy));
        others.forEach(cluster::start);
        cluster.start(successor);
    }
}
