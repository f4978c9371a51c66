package braid.http;

import static braid.model.ErrorCode.CURSOR_DAMAGED;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReadingTest extends FrontendFixture {
    @Test
    void pagesFromAnyNodesJoinWithNoGapOrRepeat() {
        curl.post(changes, lines(0, 100)).ok();
        List<String> read = new ArrayList<>();
        JsonNode page = curl.get(changes + "?from=earliest&limit=7&wait=0s").ok();
        for (int i = 1; !values(page).isEmpty(); i++) {
            assertThat(values(page)).hasSizeLessThanOrEqualTo(7);
            read.addAll(values(page));
            page = node(i % 3)
                    .get(changes + "?limit=7&wait=0s&from=" + page.get("cursor").asText())
                    .ok();
        }
        assertThat(read).isEqualTo(saved()).hasSize(100);
        assertThat(page.get("finished").asBoolean()).isTrue();
    }

    @Test
    void anEmptyLongPollGivesACursorThatMissesNothing() {
        curl.post(changes, lines(0, 10)).ok();
        JsonNode empty = curl.get(changes + "?from=latest&wait=50ms").ok();
        assertThat(values(empty)).isEmpty();
        CompletableFuture<JsonNode> waiting = CompletableFuture.supplyAsync(() -> node(1).get(
                        changes + "?wait=1m&from=" + empty.get("cursor").asText())
                .ok());
        curl.post(changes, lines(10, 11)).ok();
        assertThat(values(waiting.join())).containsExactly("10");
    }

    @Test
    void linesGoOnAsChangesAreWritten() {
        try (Stream<String> stream = curl.stream(changes + "?from=latest", "Accept", "application/x-ndjson")) {
            Iterator<String> lines = stream.iterator();
            for (int i = 0; i < 3; i++) {
                node(1).post(changes, lines(i, i + 1)).ok();
                assertThat(Curl.json(lines.next()).get("value").asInt()).isEqualTo(i);
            }
        }
    }

    @Test
    void eventsResumeFromTheLastIdWhateverTheAddressSays() {
        String events = changes + "?from=latest&format=events";
        String id;
        try (Stream<String> stream = curl.stream(events)) {
            id = stream.filter(line -> line.startsWith("id: "))
                    .findFirst()
                    .orElseThrow()
                    .substring(4);
        }
        curl.post(changes, lines(0, 20)).ok();
        try (Stream<String> stream = node(2).stream(events, "Last-Event-ID", id)) {
            assertThat(stream.filter(line -> line.startsWith("data: {\"table\""))
                            .limit(20)
                            .map(line ->
                                    Curl.json(line.substring(6)).get("value").asText())
                            .toList())
                    .isEqualTo(saved());
        }
    }

    @Test
    void aStalledReaderHoldsUpNobodyAndLosesNothing() {
        try (Stream<String> stalled = curl.stream(changes + "?format=lines&limit=400")) {
            for (int i = 0; i < 4; i++) {
                curl.post(changes, lines(100 * i, 100 * i + 100).replace("\"}", " ".repeat(100_000) + "\"}"))
                        .ok();
            }
            try (Stream<String> prompt = curl.stream(changes + "?format=lines&until_now=true")) {
                List<String> all = cursors(prompt);
                assertThat(cursors(stalled)).isEqualTo(all).hasSize(400);
            }
        }
    }

    @Test
    void aStreamStopsAtAHandOffUntilTheReaderTakesTheWayPastIt() {
        String feed = "/v1/feeds/" + table;
        curl.post(feed + "/move", "{\"from\": 0, \"percent\": 100, \"to\": 1}").ok();
        curl.post(changes, lines(0, 50)).ok();

        JsonNode page = curl.get(feed + "/changes?stream=1").ok();
        assertThat(values(page)).isEmpty();
        assertThat(page.at("/hand_off/givers").toString()).isEqualTo("[0]");
        assertThat(curl.get(feed + "/changes?from=" + page.get("cursor").asText())
                        .ok()
                        .get("hand_off"))
                .isEqualTo(page.get("hand_off"));
        assertThat(values(curl.get(feed + "/changes?from="
                                + page.at("/hand_off/resume").asText())
                        .ok()))
                .isNotEmpty();
    }

    @Test
    void aGroupsStreamIsHeldAtAHandOffUntilItsGiverIsCommitted() {
        curl.post(changes, lines(0, 50)).ok();
        curl.post("/v1/feeds/" + table + "/move", "{\"from\": 0, \"percent\": 100, \"to\": 1}")
                .ok();
        curl.post(changes, lines(50, 100)).ok();
        String stream = changes + "?group=" + table + "&until_now=true&stream=";

        JsonNode taker = commit(curl.get(stream + 1).ok());
        JsonNode giver = node(1).get(stream + 0).ok();
        assertThat(values(giver)).isNotEmpty();
        JsonNode held = node(2).get(stream + "1&wait=1s").ok();
        assertThat(values(held)).isEmpty();
        assertThat(held.at("/hand_off/waiting_for").toString()).isEqualTo("[0]");
        assertThat(held.get("hand_off").has("resume")).isFalse();
        assertThat(values(curl.get(stream + 0).ok())).as("uncommitted").isEqualTo(values(giver));

        CompletableFuture<JsonNode> waiting =
                CompletableFuture.supplyAsync(() -> curl.get(stream + 1).ok());
        commit(giver);
        assertThat(values(waiting.join()))
                .hasSize(values(taker).size() + values(giver).size());
        assertThat(values(curl.get(stream + "0&from="
                                + giver.at("/changes/0/cursor").asText())
                        .ok()))
                .as("what is before the checkpoint")
                .isEmpty();
    }

    @Test
    void aGroupsNameMayHaveCharactersThatAPathMustEscape() {
        String escaped = "team%2Fsearch%20100%25+";
        String inQuery = "team%2Fsearch+100%25%2B";
        JsonNode page =
                curl.get(changes + "?stream=0&until_now=true&group=" + inQuery).ok();
        String body = "{\"feed\": \"" + table + "\", \"cursor\": " + page.get("cursor") + "}";
        curl.post("/v1/groups/" + escaped + "/checkpoints", body).ok();
        assertThat(curl.get("/v1/groups/" + escaped).ok().get("name").asText()).isEqualTo("team/search 100%+");
    }

    @Test
    void badReadsAreRefusedInEveryFormat() {
        for (String format : List.of("page", "lines", "events")) {
            String path = changes + "?format=" + format;
            curl.get(path + "&from=Bxyz").isRefusal(400, CURSOR_DAMAGED, "cursor");
            curl.get(path + "&stream=9").isRefusal(404, NOT_FOUND, "0 to 3");
            curl.get(path + "&form=latest").isRefusal(400, INVALID_ARGUMENT, "'form'");
            curl.get(path + "&limit=0").isRefusal(400, INVALID_ARGUMENT, "limit");
            curl.get(path.replace(table, "missing")).isRefusal(404, NOT_FOUND, "'missing'");
        }
    }

    private JsonNode commit(JsonNode page) {
        String body = "{\"feed\": \"" + table + "\", \"cursor\": " + page.get("cursor") + "}";
        assertThat(node(1).post("/v1/groups/" + table + "/checkpoints", body)
                        .ok()
                        .get("checkpoint"))
                .isEqualTo(page.get("cursor"));
        return page;
    }

    private static List<String> cursors(Stream<String> lines) {
        return lines.map(line -> Curl.json(line).get("cursor").asText()).toList();
    }
}
