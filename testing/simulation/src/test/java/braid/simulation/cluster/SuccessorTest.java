package braid.simulation.cluster;

import braid.config.NodeConfig.Policy;
import braid.raft.Members;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node takes a dead one's place, and fails before the catalog knows that the move is over. */
class SuccessorTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void itLosesItsDiskAsANewVoterWhileBothNeighboursRestart(int shard) {
        start(new Plan(3, 1, new Policy(Policy.DEFAULT.retention(), 0, Duration.ofSeconds(8)), SMALL), 10, 1);
        save(20, i -> "before" + i);
        SimNode successor = cluster.addNode();
        pass(5);
        node(2).destroy();
        world.runUntil(() -> List.of(0, 1).stream().allMatch(id -> votes(successor, node(id), shard)));

        List<SimNode> living = List.of(node(0), node(1), successor);
        living.forEach(node -> node.host.kill());
        successor.host.disk().wipe();
        living.forEach(SimNode::restart);

        await(() -> cluster.leaderOf(shard).isPresent());
        save(20, i -> "after" + i);
        readToEnd(reader());
    }

    private static boolean votes(SimNode successor, SimNode seenBy, int shard) {
        Members members = SimCluster.shardOn(seenBy, shard).replica().members();
        return members.isVoter(successor.id()) && members.former().isEmpty();
    }
}
