package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.latest.ValueFile;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 3 and the other nodes have each recovered the shards. The catalog follows node 3, and the others' shards have the later era. */
class RivalLeaderTest extends Story {
    @Test
    void aLeaderOfAnEraThatIsNotOnRecordMovesNoReplica() {
        recoverOnBothSides(() -> {});

        network.intercept((from, to, envelope, wire) -> {
            if (!envelope.message().getClass().getSimpleName().equals("Found")) { // The class is not public.
                wire.accept(envelope, 0);
            }
        });
        node(3).restart();
        pass(5);
        assertThat(leaderOf(0)).isIn(others());
        assertThat(node(3).node().context().catalog().replicasOf(0)).containsExactly(3);

        network.intercept(null);
        awaitHealth();
    }

    /** The overruled replicas go only once node 3 knows which latest values are left, and for that it must lead. */
    @Test
    void anOnlyVoterThatRestartsDoesNotWaitForReplicasThatItHasOverruled() {
        recoverOnBothSides(() -> {
            world.await(client().admin().keepingLatest().createTable("payments", 4));
            IntStream.range(0, 200)
                    .forEach(i -> world.await(client().writer().put("payments", "key" + i, "x".repeat(500))));
            await(() -> !node(3).host.disk().list(ValueFile.Name.PREFIX).isEmpty());
            pass(5);
        });
        world.await(client().writer().put("orders", keyIn(0), "overruled"));
        world.await(client().writer().put("orders", keyIn(1), "overruled"));
        SimDisk disk = node(3).host.disk();
        disk.list(ValueFile.Name.PREFIX).forEach(disk::delete);

        node(3).restart();
        pass(5);

        awaitHealth();
        assertThat(read(ReadOptions.feed("payments").from(Start.earliest()).untilNow()))
                .hasSize(200);
    }

    private void recoverOnBothSides(Runnable onNodeThree) {
        start(4, 2, 20, 1);
        pass(1);
        node(3).host.crash();
        world.runFor(500_000);
        others().forEach(node -> node.host.crash());

        node(3).restart();
        recover();
        onNodeThree.run();
        node(3).host.crash();
        others().forEach(SimNode::restart);
        recover();
        pass(3);
    }

    private List<SimNode> others() {
        return cluster.nodes.subList(0, 3);
    }

    private BraidClient client() {
        return cluster.client(cluster.newHost("operator"));
    }

    private void recover() {
        pass(5);
        assertThat(world.await(ForcedRecovery.ofAll(client().admin()))).isNotEmpty();
    }
}
