package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Computing takes no simulated time, so these waits are those of timers and round trips alone. */
final class RollingRestartTest extends Story {
    private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 12})
    void nodesStopAndReturnOneAtATimeWithoutALongWait(int nodes) {
        start(new Plan(nodes, 12, Policy.DEFAULT, Tuning.DEFAULT), 2_000, 8);
        Stopwatch stopwatch = new Stopwatch(this, 6, 2);
        stopwatch.longestWaitIn(Duration.ofSeconds(4));

        for (SimNode node : cluster.nodes.subList(0, Math.min(nodes, 6))) {
            node.stop();
            assertThat(stopwatch.longestWaitIn(Duration.ofMillis(500)))
                    .as("as %s stops", node.name())
                    .isLessThan(LONGEST_WAIT);
            assertThat(node.isRunning()).isFalse();
            node.restart();
            assertThat(stopwatch.longestWaitIn(Duration.ofMillis(1_500)))
                    .as("as %s returns", node.name())
                    .isLessThan(LONGEST_WAIT);
            assertThat(cluster.isHealthy()).isTrue();
        }
    }
}
