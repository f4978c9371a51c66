package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimHttp;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

/** An HTTP worker joins while its new group vanishes, as it does in a forced recovery. Here an operator keeps dropping it. */
final class LostJoinTest extends Story {
    private boolean isAnswered;

    @Test
    void aJoinThatNamesItsStartIsNotToldToNameOne() {
        start(6, 2, 20, 2);
        TwoStreamWorker http = new TwoStreamWorker(this);
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message().toString().contains("Join[") ? 300_000 : 0));
        keepDropping(http.group);

        JsonNode joined = http.callAt(
                3, "POST /v1/groups/" + http.group + "/workers", "{\"feed\": \"changes\", \"from\": \"earliest\"}");
        isAnswered = true;

        assertThat(SimHttp.errorIn(joined)).as(joined.toString()).isNull();
    }

    private void keepDropping(String group) {
        if (!isAnswered) {
            var unused = cluster.operator.groups().drop(group);
            world.schedule(50_000, () -> keepDropping(group));
        }
    }
}
