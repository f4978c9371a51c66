package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.group.Groups;
import braid.model.ErrorCode;
import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Write;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an HTTP worker is told about shard 1, while its group, its node and its other stream are those of shard 0. */
final class WorkersErrorsTest extends Story {
    private final String group = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "team" + i)
            .filter(name -> Groups.shardOf(name, 2) == 0)
            .findFirst()
            .orElseThrow();

    /** The refusal comes while the page has room, after it is full, and after it would have been sent. */
    @ParameterizedTest
    @CsvSource({"1000, 15", "1, 15", "1000, 110"})
    void anotherStreamsChangesDoNotHideAnExpiry(int limit, int delayMillis) {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(10)), SMALL), 20, 2);
        String read = join("1h");
        Write doomed = save(keyIn(1));
        pass(10);
        await(() ->
                readToEnd(reader().afterStamp(doomed.position().stamp() - 1)).failure() != null);
        pass(1);
        save(keyIn(0));
        cluster.replicasOf(1).forEach(node -> network.delay(node.name(), Duration.ofMillis(delayMillis)));

        assertThat(SimHttp.errorIn(call(read + "&limit=" + limit, ""))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void aStreamThatIsDownKeepsNoOtherFromAFullPage() {
        start(6, 2, 20, 2);
        String read = join("1h") + "&limit=1";
        save(2, i -> keyIn(0));
        cluster.replicasOf(1).forEach(node -> node.host.crash());

        JsonNode first = call(read, "");
        assertThat(SimHttp.errorIn(commit(first))).isNull();
        assertThat(first.required("changes")).hasSize(1);
        assertThat(call(read, "").required("changes")).hasSize(1).isNotEqualTo(first.required("changes"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWorkerWhoseSessionHasEndedIsToldIfItsPageWasLost(boolean isLost) {
        start(6, 2, 20, 2);
        String read = join("10s") + "&until_now=true";
        put("kept");
        JsonNode page = call(read, "");
        pass(1);
        SimNode survivor = followerOf(1);
        network.isolate(survivor.name());
        put("lost");
        if (isLost) {
            page = call(read, "");
        }
        assertThat(page.required("changes")).hasSize(isLost ? 2 : 1);
        cluster.replicasOf(1).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name());
        network.heal();
        pass(15);
        world.await(cluster.operator.admin().recover(1));
        pass(1);

        assertThat(SimHttp.errorIn(commit(page))).isEqualTo(isLost ? ErrorCode.CURSOR_UNSAFE : ErrorCode.FENCED);
    }

    private void put(String value) {
        world.await(cluster.operator.writer().put("orders", keyIn(1), value));
    }

    /** Returns the new worker's request for a page. */
    private String join(String session) {
        String body = "{\"feed\": \"changes\", \"session\": \"" + session + "\"}";
        JsonNode joined = call("POST /v1/groups/" + group + "/workers", body);
        return "GET /v1/feeds/changes/changes?group=" + group + "&worker="
                + joined.required("worker").asText();
    }

    private JsonNode commit(JsonNode page) {
        return call(
                "POST /v1/groups/" + group + "/checkpoints",
                page.required("commit").toString());
    }

    private JsonNode call(String request, String body) {
        StringBuilder heard = HttpCutTest.ask(cluster, 0, request, body);
        await(() -> heard.toString().contains("}\n"));
        return SimHttp.parse(heard.substring(heard.indexOf("{")));
    }
}
