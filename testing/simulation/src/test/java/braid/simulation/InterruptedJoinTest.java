package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.Checkpoints;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first join over HTTP makes its group, and then enters it. A drop or a forced recovery can come in between. */
final class InterruptedJoinTest extends Story {
    @Test
    void aWorkerWhoseNewGroupGoesBeforeItHasJoinedIsToldToTryAgain() {
        start(3, 1, 20, 1);
        List<Runnable> held = new ArrayList<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Checkpoints && held.isEmpty()) {
                held.add(() -> forward.accept(envelope, 0));
            } else {
                forward.accept(envelope, 0);
            }
        });
        StringBuilder heard = join();
        await(() -> !held.isEmpty());
        world.await(cluster.operator.groups().drop("team"));
        held.get(0).run();

        assertThat(SimHttp.errorIn(answerIn(heard))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(answerIn(join()).has("worker")).isTrue();
    }

    private StringBuilder join() {
        return HttpCutTest.ask(
                cluster,
                cluster.nodes.indexOf(followerOf(0)),
                "POST /v1/groups/team/workers",
                "{\"feed\": \"changes\", \"from\": \"earliest\"}");
    }

    private JsonNode answerIn(StringBuilder heard) {
        await(() -> heard.toString().contains("}\n"));
        return SimHttp.parse(heard.substring(heard.indexOf("{")));
    }
}
