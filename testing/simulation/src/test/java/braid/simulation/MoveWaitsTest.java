package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nothing in a move waits for a timer. The simulation charges only for the network and the disks. */
class MoveWaitsTest extends Story {
    private Stopwatch stopwatch;

    @Test
    void nobodyWaitsLongWhileAClusterGrowsLosesItsFoundersAndShrinks() {
        start(
                new SimCluster.Plan(3, 0, NodeConfig.Policy.DEFAULT, NodeConfig.Tuning.DEFAULT).followingLoad(),
                3000,
                16);
        stopwatch = new Stopwatch(this, 4, 2);
        stopwatch.longestWaitIn(Duration.ofSeconds(3));

        IntStream.range(3, 12).forEach(node -> cluster.addNode());
        assertQuicklyAt(4);

        IntStream.range(12, 24).forEach(node -> cluster.addNode());
        assertQuicklyAt(8);

        drain(0, 3);
        assertQuicklyAt(7);

        drain(12, 24);
        assertQuicklyAt(3);
    }

    private void drain(int from, int to) {
        IntStream.range(from, to)
                .forEach(node -> world.await(cluster.operator.admin().drain(node)));
    }

    private void assertQuicklyAt(int shards) {
        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(12))).isLessThan(Duration.ofMillis(50));
        assertThat(node(3).node().context().catalog().shardMap().now().shards()).hasSize(shards);
    }
}
