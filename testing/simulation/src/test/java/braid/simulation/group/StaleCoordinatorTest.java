package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.group.GroupRouter;
import braid.model.ErrorCode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A feed goes from one stream to four, and the coordinator of its group does not hear of it. */
final class StaleCoordinatorTest extends Story {
    private final String group = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "team" + i)
            .filter(name -> GroupRouter.shardOf(name, 3) == 2)
            .findFirst()
            .orElseThrow();
    private final Set<String> keys = new HashSet<>();
    private String holder;
    private String spare;

    @BeforeEach
    void resizeBehindTheCoordinatorsBack() {
        start(9, 3, 300, 1);
        holder = join();
        spare = join();
        takePage(holder);
        keepCatalogFrom(List.of(leaderOf(2)));
        world.await(cluster.operator.admin().resize("changes", 4));
        save(200, i -> "key" + i);
    }

    @Test
    void noWorkerIsToldThatItHasFinishedUntilTheGroupHasTheNewStreams() {
        for (int page = 0; page < 5; page++) {
            assertThat(takePage(holder))
                    .as("the worker with the first stream has finished")
                    .isFalse();
            assertThat(takePage(spare))
                    .as("the worker without a stream has finished")
                    .isFalse();
        }

        network.intercept(null);
        leaderOf(2).restart();
        awaitHealth();
        for (int pages = 0; !List.of(takePage(holder), takePage(spare)).equals(List.of(true, true)); pages++) {
            assertThat(pages).isLessThan(10);
        }
        assertThat(keys).hasSize(200);
    }

    @Test
    void theNewStreamsAreShownWithAnUnknownLagAndRefusedWithARetryHint() {
        assertThat(call("GET /v1/groups/" + group, "").required("streams")).hasSize(4);
        assertThat(call("GET /v1/groups/" + group, "").toString()).contains("has not heard of the last resize");
        assertRefused(
                ErrorCode.UNAVAILABLE,
                () -> world.await(cluster.operator.groups().checkpoint(group, "changes", 3, null)));
    }

    private String join() {
        return call("POST /v1/groups/" + group + "/workers", "{\"feed\": \"changes\", \"session\": \"1h\"}")
                .required("worker")
                .asText();
    }

    /** Reads and commits a page, and returns whether it was the last. */
    private boolean takePage(String worker) {
        JsonNode page =
                call("GET /v1/feeds/changes/changes?until_now=true&wait=1s&group=" + group + "&worker=" + worker, "");
        page.required("changes")
                .forEach(change -> keys.add(change.required("key").asText()));
        call(
                "POST /v1/groups/" + group + "/checkpoints",
                page.required("commit").toString());
        return page.required("finished").asBoolean();
    }

    private JsonNode call(String request, String body) {
        return new TwoStreamWorker(this).call(request, body);
    }
}
