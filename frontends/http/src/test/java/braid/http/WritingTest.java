package braid.http;

import static braid.model.ErrorCode.CONFLICT;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static braid.model.ErrorCode.TOO_LARGE;
import static braid.model.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Limits;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class WritingTest extends FrontendFixture {
    @Test
    void aBatchIsSavedInOrderForEachKeyAndAnsweredLineByLine() {
        JsonNode written = curl.post(changes, lines(0, 101)).ok();
        assertThat(written.get("saved").asInt()).isEqualTo(101);
        assertThat(written.at("/changes/100/partition")).isEqualTo(written.at("/changes/0/partition"));
        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(0, 101)).containsSubsequence("0", "50", "100");
    }

    @Test
    void aLineThatNamesAnotherTableIsSavedOnlyOnRequest() {
        String body = """
                {"table": "%s", "key": "a", "value": "own"}
                {"table": "other", "key": "a", "value": "foreign"}
                """.formatted(table);
        curl.post(changes, body).isRefusal(400, INVALID_ARGUMENT, "Line 2");
        assertThat(saved()).isEmpty();
        curl.post(changes + "?ignore_table=true", body).ok();
        assertThat(saved()).containsExactly("own", "foreign");
    }

    @Test
    void aNumberedRequestIsSavedOnceThroughAnyNodes() {
        String writer = newWriter();
        JsonNode first = curl.post(writer + 1, lines(0, 100)).ok();
        assertThat(node(1).post(writer + 1, lines(0, 100)).ok()).isEqualTo(first);
        node(2).post(writer + 1, lines(100, 200)).isRefusal(409, CONFLICT, "other changes");
        node(2).post(writer + 1, lines(100, 200)).isRefusal(409, CONFLICT, "Number 1 was");
        node(2).post(writer + 1, lines(100, 200)).isRefusal(409, CONFLICT, "may be saved");
        node(2).post(writer + 2, lines(100, 200)).ok();
        curl.post(writer + 1, lines(0, 100)).isRefusal(409, CONFLICT, "came after");
        assertThat(saved()).containsExactlyInAnyOrderElementsOf(numbers(0, 200));
    }

    @Test
    void aNumberedRequestMayBeLargerThanAShardsBatch() {
        String writer = newWriter();
        String body = ("{\"key\":\"k\",\"value\":\"" + "x".repeat(Limits.VALUE_BYTES) + "\"}\n").repeat(3);
        JsonNode first = curl.post(writer + 0, body).ok();
        assertThat(first.findValuesAsText("sequence")).containsExactly("1", "2", "3");
        assertThat(node(1).post(writer + 0, body).ok()).isEqualTo(first);
        assertThat(curl.post(writer + 1, "{\"key\":\"k\",\"op\":\"delete\"}")
                        .ok()
                        .findValuesAsText("sequence"))
                .containsExactly("4");
    }

    @Test
    void theLargestPlainBodyIsSavedOnceThoughAllOfItIsForOneShard() {
        String line = "{\"key\":\"order-000017\",\"value\":\"%s\",\"headers\":{\"trace\":\"%s\"}}\n"
                .formatted("v".repeat(70), "t".repeat(32));

        JsonNode written = curl.post(changes, line.repeat(100_000)).ok();

        assertThat(written.at("/changes/0/sequence").asInt()).isEqualTo(1);
        assertThat(written.at("/changes/99999/sequence").asInt()).isEqualTo(100_000);
    }

    @Test
    void retriesThroughAKilledFrontendLoseAndRepeatNothing() {
        String writer = newWriter();
        Curl frontend = node(1);
        CompletableFuture<Void> killed = null;
        for (int number = 0; number < 60 || !killed.isDone(); number++) {
            if (number == 20) {
                killed = CompletableFuture.runAsync(() -> cluster.kill(1));
            }
            try {
                frontend.post(writer + number, lines(20 * number, 20 * number + 20))
                        .ok();
            } catch (CompletionException lost) {
                frontend = node(2);
                frontend.post(writer + number, lines(20 * number, 20 * number + 20))
                        .ok();
            }
        }
        assertThat(saved())
                .containsExactlyInAnyOrderElementsOf(numbers(0, saved().size()))
                .hasSizeGreaterThan(1199);
        cluster.start(1);
        cluster.awaitReady();
    }

    @Test
    void withoutAMajorityTheSenderIsToldToRetry() {
        curl.post(changes, lines(0, 1)).ok();
        cluster.pause(1);
        cluster.pause(2);
        try {
            curl.post(changes, lines(1, 2)).isRefusal(503, UNAVAILABLE, "may be saved");
        } finally {
            cluster.resume(1);
            cluster.resume(2);
            cluster.awaitReady();
            awaitServing(1);
            awaitServing(2);
        }
    }

    @Test
    void badWritesSaveNothing() {
        curl.post(changes, lines(0, 5) + "{\"key\":").isRefusal(400, INVALID_ARGUMENT, "Line 6");
        curl.post(changes, "").isRefusal(400, INVALID_ARGUMENT, "empty");
        curl.post(changes, "{\"key\":\"\",\"value\":\"v\"}").isRefusal(400, INVALID_ARGUMENT, "key is empty");
        curl.post(changes, " ".repeat(HttpConnection.BODY_BYTES + 1)).isRefusal(413, TOO_LARGE, "in parts");
        curl.post("/v1/tables/missing/changes", lines(0, 1)).isRefusal(404, NOT_FOUND, "'missing'");
        curl.post(changes + "?number=1", lines(0, 1)).isRefusal(400, INVALID_ARGUMENT, "both");
        curl.post(changes + "?writer=me&number=1", lines(0, 1)).isRefusal(400, INVALID_ARGUMENT, "writer's id");
        curl.post(changes, lines(0, 1), "Idempotency-Key", "1").isRefusal(400, INVALID_ARGUMENT, "writer");
        curl.post("/v1/tables", "{\"name\":\"other\",\"partitions\":1}").ok();
        curl.post(newWriter().replace(table, "other") + 1, lines(0, 1))
                .isRefusal(400, INVALID_ARGUMENT, "another table");
        assertThat(saved()).isEmpty();
    }

    /** A node sends its clients away for a moment after a long pause. */
    private void awaitServing(int id) {
        long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
        while (node(id).get("/ready").status() != 200) {
            assertThat(System.nanoTime() - deadline).isNegative();
        }
    }

    /** Returns a path that lacks only the request's number. */
    private String newWriter() {
        String id = curl.post("/v1/tables/" + table + "/writers", "")
                .ok()
                .get("writer")
                .asText();
        return changes + "?writer=" + id + "&number=";
    }
}
