package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Balancing;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nothing in a move waits for a timer. The simulation charges only for the network and the disks. */
class MoveWaitsTest extends Story {
    private Stopwatch stopwatch;

    @Test
    void nobodyWaitsLongWhileAClusterGrowsLosesItsFoundersAndShrinks() {
        start(new SimCluster.Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT.withMoves(Moves.ON)), 3000, 16);
        stopwatch = new Stopwatch(this, 4, 2);
        stopwatch.longestWaitIn(Duration.ofSeconds(3));

        IntStream.range(3, 12).forEach(node -> cluster.addNode());
        assertQuicklyAt(4);

        IntStream.range(12, 24).forEach(node -> cluster.addNode());
        assertQuicklyAt(8);

        drain(0, 3);
        assertQuicklyAt(8);

        drain(12, 24);
        assertQuicklyAt(8);

        var merge = cluster.operator.admin().moveShards(openShards(), 3, List.of());
        assertQuicklyAt(3);
        assertThat(merge).isCompleted();
    }

    @Test
    void withALongTickAMoveAddsAtMostOneTickToAnyWait() {
        Tuning usual = Tuning.DEFAULT;
        Tuning tuning = new Tuning(
                20_000,
                usual.windowBytes(),
                usual.windowsPerFile(),
                usual.pageBytes(),
                usual.ringBytes(),
                usual.historyBytesPerSecond(),
                usual.readersTogether(),
                usual.headStartMicros(),
                usual.catalogBytesBeforePruning());
        start(
                new SimCluster.Plan(6, 0, Policy.DEFAULT, tuning.withMoves(Moves.ON.following(Balancing.DEFAULT))),
                3000,
                16);
        stopwatch = new Stopwatch(this, 4, 2);
        pass(3);
        Duration before = stopwatch.longestWaitIn(Duration.ofSeconds(3));

        IntStream.range(6, 12).forEach(node -> cluster.addNode());
        Duration during = stopwatch.longestWaitIn(Duration.ofSeconds(6));

        assertThat(openShards()).hasSize(4);
        assertThat(during).isLessThanOrEqualTo(before.plusMillis(20));
    }

    private void drain(int from, int to) {
        IntStream.range(from, to)
                .forEach(node -> world.await(cluster.operator.admin().drain(node)));
    }

    private void assertQuicklyAt(int shards) {
        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(12))).isLessThan(Duration.ofMillis(50));
        assertThat(openShards()).hasSize(shards);
    }

    private List<Integer> openShards() {
        return node(3).node().context().catalog().shardMap().now().shards();
    }
}
