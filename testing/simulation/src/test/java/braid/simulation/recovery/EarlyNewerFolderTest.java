package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.simulation.Restorer;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node on its newer folder starts together with the restored ones, so before the restore is on record. */
final class EarlyNewerFolderTest extends Story {
    @Test
    void theClusterKeepsTheBackupsCatalog() {
        start(3, 4, 20, 1);
        cluster.createFeed("dropped", List.of("orders"), List.of(), 1);
        List<SimDisk.Image> backup = backUp();
        add();
        world.await(cluster.operator.admin().drain(3));
        world.await(cluster.operator.admin().dropFeed("dropped"));
        pass(10);

        restoreAllButTheAddedNode(backup);

        assertThat(leaderOf(Catalog.SHARD).node().context().catalog().feed("dropped"))
                .isNotNull();
    }

    @Test
    void anAddedNodeWithLostReplicasStops() {
        start(3, 4, 20, 1);
        List<SimDisk.Image> backup = backUp();
        add();

        restoreAllButTheAddedNode(backup);

        assertThat(node(3).isRunning()).isFalse();
    }

    private void add() {
        cluster.addNode();
        pass(30);
        assertThat(node(3).node().shards().all()).isNotEmpty();
    }

    private void restoreAllButTheAddedNode(List<SimDisk.Image> backup) {
        cluster.nodes.forEach(node -> node.host.kill());
        List<SimDisk.Image> named = Restorer.named(world, backup);
        for (int id = 0; id < backup.size(); id++) {
            node(id).host.disk().copyIn(named.get(id));
        }
        node(3).mayMeetAnotherHistory = true;
        node(3).restart();
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(15);
    }
}
