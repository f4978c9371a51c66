package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotReadingTest extends FrontendFixture {
    @Test
    void pagesResumeOnAnyNodeAndOneEndsAtTheMark() {
        keepAndWrite();
        JsonNode page = curl.get(changes + "?from=snapshot&limit=7").ok();
        curl.post(changes, lines(200, 203)).ok();
        List<String> rows = new ArrayList<>(values(page));
        for (int turn = 0; !page.has("snapshot_complete"); turn++) {
            assertThat(page.get("snapshot").asBoolean()).isTrue();
            page = node(turn % 3)
                    .get(changes + "?limit=7&from=" + page.get("cursor").asText())
                    .ok();
            assertThat(page.get("changes")).allMatch(row -> row.has("snapshot"));
            rows.addAll(values(page));
        }

        assertThat(rows).containsExactlyInAnyOrderElementsOf(numbers(150, 200));
        JsonNode later = curl.get(
                        changes + "?until_now=true&from=" + page.get("cursor").asText())
                .ok();
        assertThat(values(later)).containsExactlyInAnyOrderElementsOf(numbers(200, 203));
        assertThat(later.findValues("snapshot")).isEmpty();
    }

    @Test
    void linesAndEventsShowTheMarkOnceAfterTheLastRow() {
        keepAndWrite();
        String path = changes + "?from=snapshot&until_now=true";

        for (String body : List.of(
                curl.get(path + "&progress=true", "Accept", "application/x-ndjson")
                        .body(),
                curl.get(path, "Accept", "text/event-stream").body())) {
            assertThat(body).containsOnlyOnce("\"snapshot_complete\":true");
            assertThat(body.substring(0, body.indexOf("snapshot_complete")).lines())
                    .filteredOn(line -> line.contains("\"op\""))
                    .hasSize(50);
        }
    }

    @Test
    void aWorkerIsToldOfEachStreamsMark() {
        keepAndWrite();
        String worker = curl.post(
                        "/v1/groups/" + table + "/workers", "{\"feed\": \"" + table + "\", \"from\": \"snapshot\"}")
                .ok()
                .get("worker")
                .asText();
        List<String> rows = new ArrayList<>();
        List<Integer> marks = new ArrayList<>();
        while (marks.size() < 4) {
            JsonNode page =
                    curl.get(changes + "?group=" + table + "&worker=" + worker).ok();
            rows.addAll(values(page));
            page.path("snapshots_complete").forEach(stream -> marks.add(stream.asInt()));
            curl.post("/v1/groups/" + table + "/checkpoints", page.get("commit").toString())
                    .ok();
        }

        assertThat(marks).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(rows).containsExactlyInAnyOrderElementsOf(numbers(150, 200));
    }

    @Test
    void whatCannotBeDoneIsExplained() {
        curl.get(changes + "?from=snapshot").isRefusal(409, ErrorCode.CONFLICT, "--keep latest");
        curl.post("/v1/tables/" + table + "/set", "{\"keep\": \"changes\"}")
                .isRefusal(400, ErrorCode.INVALID_ARGUMENT, "Force");
        curl.post("/v1/tables/none/set", "{\"keep\": \"latest\"}").isRefusal(404, ErrorCode.NOT_FOUND, "'none'");
    }

    private void keepAndWrite() {
        assertThat(curl.post("/v1/tables/" + table + "/set", "{\"keep\": \"latest\"}")
                        .ok()
                        .get("keep")
                        .asText())
                .isEqualTo("latest");
        curl.post(changes, lines(0, 200)).ok();
    }
}
