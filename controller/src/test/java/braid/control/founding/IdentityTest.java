package braid.control.founding;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig;
import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.testing.SimHost;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An id is one process's, and what is sent to a node reaches no other at its address. */
class IdentityTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondProcessWithARunningNodesIdAndAddressStopsAndUnseatsNobody(boolean ownNameLeadsToItself) {
        TestCluster cluster = TestCluster.of(4);
        long elections = electionsIn(cluster);
        NodeConfig real = cluster.config(3, "db3:7400", cluster.founders());
        SimHost twin = cluster.world.host("twin");
        if (ownNameLeadsToItself) {
            IntStream.range(0, 4)
                    .forEach(node -> cluster.world.network().resolve("db" + node, "db3:7400", cluster.host(3)));
            cluster.world.network().resolve("client", "db3:7400", cluster.host(3));
        }
        cluster.start(twin, ownNameLeadsToItself ? real : listeningAt("twin:7400", real));
        cluster.runFor(5000);

        assertThat(cluster.refusals).containsOnlyKeys("twin");
        assertThat(requireNonNull(cluster.refusals.get("twin")).code()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(cluster.refusals.get("twin")).hasMessageContaining("Node 3 is already running at db3:7400");
        assertThat(electionsIn(cluster)).isEqualTo(elections);
        assertThat(cluster.status().healthy()).isTrue();
    }

    @Test
    void newNodeAtADeadNodesAddressTakesOverItsReplicas() {
        TestCluster cluster = TestCluster.of(3);
        cluster.await(cluster.admin.createTable("orders", 100));
        List<String> keys = cluster.write("orders", "k", 200);
        cluster.runFor(10_000);
        cluster.kill(2);

        cluster.start(cluster.config(3, "db2:7400", cluster.founders()));
        cluster.world.runUntil(() -> cluster.copy(0).member(3) != null);
        cluster.await(cluster.admin.remove(2));

        assertThat(cluster.awaitReady().nodes()).hasSize(3).allMatch(node -> node.replicas() == 12);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void twoNodesMayReturnAtEachOthersAddresses() {
        TestCluster cluster = TestCluster.of(3);
        cluster.await(cluster.admin.createTable("orders", 1));
        int stays = cluster.copy(0)
                .replicasOf(requireNonNull(cluster.copy(0).feed("orders"))
                        .tables()
                        .get(0)
                        .foundingShardOf(0))
                .get(0);
        IntStream.range(0, 2000).forEach(i -> cluster.write("orders", "k" + i, 1));
        int one = (stays + 1) % 3;
        int other = (stays + 2) % 3;
        cluster.kill(one, other);

        List<String> founders = IntStream.range(0, 3)
                .mapToObj(node -> TestCluster.address(node == stays ? node : one + other - node))
                .toList();
        // Until their greetings arrive, the third goes by the old addresses.
        List.of(one, other).forEach(node -> cluster.world.network().cutOneWay("db" + node, "db" + stays));
        cluster.start(cluster.config(one, founders.get(one), founders));
        cluster.start(cluster.config(other, founders.get(other), founders));
        cluster.runFor(2000);
        cluster.world.network().heal();
        cluster.runFor(5000);

        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.status().problems()).isEmpty();
    }

    private static long electionsIn(TestCluster cluster) {
        return IntStream.range(0, 4)
                .mapToLong(node -> cluster.node(node).shards().replicas().electionsWon())
                .sum();
    }

    private static NodeConfig listeningAt(String address, NodeConfig config) {
        return new NodeConfig(
                config.id(),
                address,
                config.advertise(),
                config.zone(),
                config.founders(),
                config.clusterSize(),
                config.shards(),
                config.http(),
                config.kafka(),
                config.policy(),
                config.tuning());
    }
}
