package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.simulation.Story;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where one node leads a whole replica set, no leader uses the link between the other two. */
class CutFollowersTest extends Story {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderIsNeededWhileItsFollowersCannotReachEachOther(boolean bothWays) {
        start(12, 12, 30, 1);
        assertThat(status().shards().get(12).replicas()).containsExactly(9, 10, 11);
        network.cutOneWay(node(10).name(), node(11).name());
        if (bothWays) {
            network.cutOneWay(node(11).name(), node(10).name());
        }
        pass(15);

        ClusterStatus status = status();
        assertThat(status.nodes())
                .filteredOn(node -> !node.neededBy().isEmpty())
                .map(NodeStatus::id)
                .containsExactly(9);
        assertThat(status.available()).isTrue();
        assertThat(status.problems()).anyMatch(problem -> problem.contains("nodes 10, 11 cannot reach each other"));

        network.heal();
        pass(2); // The shards are healthy all along. An attempt to connect from before must fail first.
        assertThat(status().nodes()).allMatch(node -> node.neededBy().isEmpty());
    }

    private ClusterStatus status() {
        return world.await(node(0).node().control().status());
    }
}
