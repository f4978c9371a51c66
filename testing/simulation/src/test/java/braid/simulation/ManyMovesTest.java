package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.compaction.CompactionProtocol.RequireComplete;
import braid.config.NodeConfig.Moves;
import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A balancer splits and merges again and again, so no cost may double with each move. */
class ManyMovesTest extends Story {
    private static final int CYCLES = 10;

    @Test
    void anOldSnapshotIsCheckedWithFewQuestionsForEachMove() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(8)), SMALL.withMoves(Moves.ON)), 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        long stamp = save("key").position().stamp();
        for (int cycle = 0; cycle < CYCLES; cycle++) {
            cutInto(2);
            cutInto(1);
        }
        pass(200);
        int[] questions = {0};
        network.intercept((from, to, envelope, wire) -> {
            questions[0] += envelope.message() instanceof RequireComplete ? 1 : 0;
            wire.accept(envelope, 0);
        });

        world.await(node(0).node()
                .context()
                .leaders()
                .call(new RequireComplete(0, List.of(orders.id()), stamp, 0, Long.MAX_VALUE)));

        assertThat(questions[0]).isBetween(CYCLES, 5 * CYCLES);
    }

    private void cutInto(int parts) {
        List<Integer> open = leaderOf(Catalog.SHARD)
                .node()
                .context()
                .catalog()
                .shardMap()
                .now()
                .shards();
        world.await(cluster.operator.admin().moveShards(open, parts, parts == 1 ? List.of(1, 2, 0) : List.of(2, 0, 1)));
    }
}
