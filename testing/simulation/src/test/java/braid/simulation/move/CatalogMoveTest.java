package braid.simulation.move;

import braid.catalog.Catalog;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogMoveTest extends Story {
    @Test
    void aNewVoterOnAnOldDiskIsFoundThoughNoCopyHadSavedTheMove() throws IOException {
        start(new Plan(4, 2, Policy.DEFAULT, Tuning.DEFAULT), 20, 2);
        pass(1);
        SimDisk.Image before = node(3).host.disk().copy();
        List<byte[]> copies = new ArrayList<>();
        for (SimNode node : cluster.nodes) {
            try (var file = node.host.disk().open("catalog")) {
                copies.add(new byte[(int) file.size()]);
                file.read(0, copies.get(node.id()), 0, (int) file.size());
            }
        }
        world.await(cluster.operator.admin().drain(1));
        await(() -> cluster.leaderOf(Catalog.SHARD).isPresent()
                && !cluster.votersOf(Catalog.SHARD).contains(node(1)));

        for (SimNode node : cluster.nodes) {
            node.host.kill();
            try (var file = node.host.disk().open("catalog")) {
                file.truncate(0);
                file.write(0, Bytes.of(copies.get(node.id())));
            }
        }
        node(3).host.disk().restore(before);
        cluster.nodes.forEach(SimNode::restart);

        awaitHealth();
    }
}
