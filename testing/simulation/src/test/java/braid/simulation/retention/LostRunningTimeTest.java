package braid.simulation.retention;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The power fails just as the first files in a long time have ended, before the clock that ages them is saved. */
final class LostRunningTimeTest extends Story {
    @BeforeEach
    void cutThePowerAsFilesEnd() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(80)), SMALL), 20, 1);
        save("first");
        pass(400);
        while (!cluster.nodes.stream()
                .allMatch(node -> node.node().shards().get(0).logs().history().hasEndedFiles())) {
            world.await(cluster.operator.writer().put("orders", "key", world.noise(4_000)));
        }
        cutThePower();
        pass(60);
        assertThat(files()).isNotEmpty();
    }

    @Test
    void theyAreTrimmedInTime() {
        pass(50);

        assertThat(files()).isEmpty();
    }

    @ExpectedToFail
    void aFileThatEndedAtAPowerCutIsTrimmedInTimeAfterASecondRestart() {
        cutThePower();
        pass(50);

        assertThat(files()).as(SYMPTOM).isEmpty();
    }

    private void cutThePower() {
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
    }

    private List<String> files() {
        return node(0).host.disk().list("history.0.");
    }
}
