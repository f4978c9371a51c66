package braid.simulation.time;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.simulation.ExpectedToFail;
import braid.simulation.Story;
import braid.testing.World;
import java.time.Duration;

/** All clocks were a day behind, and all but one have been set right. */
class LaggingClockTest extends Story {
    @ExpectedToFail
    void aStartByTimeNeedsNotEveryClockToBeSetRight() {
        start(3, 1, 1, 1);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofDays(-1)));
        pass(10);
        save("behind");
        node(0).setClockOffset(Duration.ZERO);
        node(1).setClockOffset(Duration.ZERO);
        pass(10);

        var opening =
                cluster.operator.openReader(ReadOptions.feed("orders").from(Start.at(World.START.plusSeconds(15))));
        pass(20);

        assertThat(opening).as(SYMPTOM).isCompleted();
    }
}
