package braid.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.shard.write.PartitionHeap;
import braid.simulation.SimCluster;
import braid.simulation.Story;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SmallHeapMovesTest extends Story {
    private static final long HEAP = 4 << 20;

    @Test
    void aMoveGivesANodeNoMorePartitionsThanItsHeapHolds() {
        start(new SimCluster.Plan(6, 12, Policy.DEFAULT, Tuning.DEFAULT.withMoves(Moves.ON)), 1_000_000, 1);
        for (int part = 0; part < 12; part++) {
            String prefix = part + "-";
            save(2_000, key -> prefix + key);
        }
        node(0).host.setHeapBytes(HEAP);
        node(0).restart();
        pass(5);
        long most = HEAP / 2 / PartitionHeap.PARTITION_BYTES;
        assertThat(node(0).node().shards().writtenPartitions()).isLessThan(most);

        for (int drained = 3; drained < 6; drained++) {
            var unused = cluster.operator.admin().drain(drained);
        }
        pass(60);
        long written = node(0).node().shards().writtenPartitions();
        node(0).host.setHeapBytes(node(1).host.heapBytes());
        node(0).restart();
        assertThat(written).isLessThan(most);
        pass(60);
        assertThat(List.of(3, 4, 5)).allMatch(this::takesNoWrites);
    }

    private boolean takesNoWrites(int node) {
        var catalog = leaderOf(Catalog.SHARD).node().context().catalog();
        return catalog.shardMap().now().shards().stream()
                .noneMatch(shard -> catalog.replicasOf(shard).contains(node));
    }
}
