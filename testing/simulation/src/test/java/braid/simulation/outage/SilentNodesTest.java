package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Stopwatch;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The longest wait under load when a node, whatever its roles, or a whole zone falls silent, and when it returns. */
final class SilentNodesTest extends Story {
    private Stopwatch stopwatch;

    @BeforeEach
    void startUnderLoad() {
        start(new Plan(12, 24, Policy.DEFAULT, Tuning.DEFAULT).inZones(3), 2_000, 8);
        stopwatch = new Stopwatch(this, 8, 4);
        pass(8);
    }

    @Test
    void aNodeIsPaused() {
        for (SimNode node : cluster.nodes) {
            world.runFor(world.random().nextLong(100_000));
            node.host.pause();
            assertThat(stopwatch.longestWaitIn(Duration.ofMillis(1_500))).isLessThan(Duration.ofMillis(400));
            node.host.resume();
            assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(7))).isLessThan(Duration.ofMillis(300));
        }
    }

    @Test
    void aZoneIsCutOff() {
        for (int zone = 0; zone < 3; zone++) {
            String name = "z" + zone;
            List<SimNode> inside = cluster.nodes.stream()
                    .filter(node -> cluster.plan.zoneOf(node.id()).equals(name))
                    .toList();
            inside.forEach(node -> network.isolate(node.name()));
            assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(3))).isLessThan(Duration.ofMillis(800));
            network.heal();
            assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(7))).isLessThan(Duration.ofMillis(300));
        }
    }
}
