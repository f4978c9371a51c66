package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Stopwatch;
import braid.simulation.Story;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** All disks are slow, so a successor takes long to save its new term. */
final class SlowHandoverTest extends Story {
    @Test
    void aLeaderThatIsBackGetsItsShardsWithoutALongWait() {
        start(new Plan(3, 6, Policy.DEFAULT, Tuning.DEFAULT), 1_200, 4);
        Stopwatch stopwatch = new Stopwatch(this, 2, 1);
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(200)));
        pass(8);
        SimNode away = leaderOf(1);
        away.host.kill();
        pass(12);

        away.restart();

        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(20))).isLessThan(Duration.ofSeconds(3));
        assertThat(leaderOf(1)).isSameAs(away);
    }
}
