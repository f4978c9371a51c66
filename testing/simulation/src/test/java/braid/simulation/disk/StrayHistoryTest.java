package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StrayHistoryTest extends Story {
    @Test
    void aNodeThatLostItsJournalDeletesTheHistoryOfShardsThatHaveMovedAway() throws IOException {
        start(new SimCluster.Plan(4, 4, new Policy(Duration.ofDays(1), 0, Duration.ofSeconds(5)), SMALL), 20, 1);
        for (int round = 0; round < 12; round++) {
            save(100, i -> "key" + i);
        }
        SimNode node = followerOf(0);
        SimDisk disk = node.host.disk();
        node.host.crash();
        assertThat(disk.list("history.0.")).isNotEmpty();
        disk.list("journal-").forEach(disk::delete);
        disk.delete("catalog"); // By an old copy it would start those replicas again, and then drop them.
        disk.syncFolder();
        Catalog catalog = leaderOf(0).node().context().catalog();
        world.await(cluster.operator.admin().drain(node.id()));
        await(() -> !catalog.replicasOf(0).contains(node.id()));
        pass(20);

        node.restart();
        pass(10);
        assertThat(disk.list("history.")).isEmpty();
        world.await(cluster.operator.admin().cancelDrain(node.id()));
        awaitHealth();
    }
}
