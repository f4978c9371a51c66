package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 3 and the other nodes have each recovered the shards. The catalog follows node 3, and the others' shards have the later era. */
class RivalLeaderTest extends Story {
    @Test
    void aLeaderOfAnEraThatIsNotOnRecordMovesNoReplica() {
        start(4, 2, 20, 1);
        pass(1);
        List<SimNode> others = cluster.nodes.subList(0, 3);
        node(3).host.crash();
        world.runFor(500_000);
        others.forEach(node -> node.host.crash());

        node(3).restart();
        recover();
        node(3).host.crash();
        others.forEach(SimNode::restart);
        recover();
        pass(3);

        network.intercept((from, to, envelope, wire) -> {
            if (!envelope.message().getClass().getSimpleName().equals("Found")) { // The class is not public.
                wire.accept(envelope, 0);
            }
        });
        node(3).restart();
        pass(5);
        assertThat(leaderOf(0)).isIn(others);
        assertThat(node(3).node().context().catalog().replicasOf(0)).containsExactly(3);

        network.intercept(null);
        awaitHealth();
    }

    private void recover() {
        pass(5);
        BraidClient client = cluster.client(cluster.newHost("operator"));
        assertThat(world.await(ForcedRecovery.ofAll(client.admin()))).isNotEmpty();
    }
}
