package braid.simulation;

import java.util.List;
import braid.config.NodeConfig.Tuning;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Moves;
import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nothing in a move waits for a timer. The simulation charges only for the network and the disks. */
class MoveWaitsTest extends Story {
    private Stopwatch stopwatch;

    @Test
    void nobodyWaitsLongWhileShardsSplitMoveAndMerge() {
        start(new SimCluster.Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT.withMoves(Moves.ON)), 3000, 16);
        stopwatch = new Stopwatch(this, 4, 2);
        stopwatch.longestWaitIn(Duration.ofSeconds(3));
        IntStream.range(3, 12).forEach(node -> cluster.addNode());
        stopwatch.longestWaitIn(Duration.ofSeconds(12));

        assertQuick(List.of(0), 4, List.of());
        assertQuick(List.of(2), 1, List.of(9, 10, 11));
        assertQuick(List.of(1, 5, 3, 4), 8, List.of());
        assertQuick(IntStream.range(6, 14).boxed().toList(), 3, List.of());
    }

    private void assertQuick(List<Integer> shards, int parts, List<Integer> nodes) {
        var move = cluster.operator.admin().moveShards(shards, parts, nodes);
        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(3))).isLessThan(Duration.ofMillis(50));
        assertThat(move).isCompleted();
        assertThat(move.join().to()).hasSize(parts);
    }
}
