package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimHttp;
import braid.simulation.Story;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class WideResizeTest extends Story {
    private SimHttp http;

    @Test
    void anHttpWorkerPassesTheHandOffsOfManyStreamsInFewPages() {
        start(3, 3, 3000, 100);
        http = new SimHttp(cluster, "worker");
        String worker = call("POST /v1/groups/billing/workers", "{\"feed\": \"changes\"}")
                .get("worker")
                .asText();
        String read = "GET /v1/feeds/changes/changes?wait=1s&group=billing&worker=" + worker;
        call("POST /v1/groups/billing/checkpoints", call(read, "").get("commit").toString());
        world.await(cluster.operator.admin().resize("changes", 150));
        save(300, i -> "key" + i);

        long savedAt = world.nowMicros();
        int pages = 0;
        for (int got = 0; got < 300; pages++) {
            JsonNode page = call(read, "");
            got += page.get("changes").size();
            call("POST /v1/groups/billing/checkpoints", page.get("commit").toString());
        }

        assertThat(pages).isLessThan(10);
        assertThat(world.nowMicros() - savedAt)
                .as("the wait of the last change")
                .isLessThan(1_000_000);
    }

    private JsonNode call(String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        http.call(request, body, answer::complete);
        return world.await(answer);
    }
}
