package braid.http;

import static braid.model.ErrorCode.CONFLICT;
import static braid.model.ErrorCode.CURSOR_FOREIGN;
import static braid.model.ErrorCode.FENCED;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Source;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A team whose streams are shared out, and a group of the whole feed. Each test's group is named like its table. */
final class WorkersTest extends FrontendFixture {
    @Test
    void aStreamGoesToANewWorkerOnlyOnceItsHolderAsksForAnotherPage() {
        curl.post(changes, lines(0, 100)).ok();
        String first = join("");
        JsonNode all = page(node(0), first);
        String second = join("");

        JsonNode nothingYet = curl.get(read(second) + "&wait=1s").ok();
        commit(node(1), all).ok();
        curl.post(changes, lines(100, 200)).ok();
        JsonNode kept = page(node(2), first);
        JsonNode gained = page(node(1), second);

        assertThat(values(all)).containsExactlyInAnyOrderElementsOf(numbers(0, 100));
        assertThat(streams(nothingYet)).isEmpty();
        assertThat(streams(kept)).hasSize(2).doesNotContainAnyElementsOf(streams(gained));
        List<String> later = new ArrayList<>(values(kept));
        later.addAll(values(gained));
        assertThat(later).containsExactlyInAnyOrderElementsOf(numbers(100, 200));
    }

    @Test
    void aWorkerThatIsBehindGetsEveryStreamsOldChangesBeforeAnyStreamsMuchNewerOnes() throws InterruptedException {
        curl.post(changes, lines(0, 1000)).ok();
        Thread.sleep(7000); // The ages of the changes are what is tested.
        curl.post(changes, lines(1000, 5000)).ok();
        String worker = join("");

        List<Integer> got = new ArrayList<>();
        for (JsonNode page = null; page == null || !page.get("finished").asBoolean(); ) {
            page = curl.get(read(worker) + "&until_now=true&limit=100").ok();
            values(page).forEach(value -> got.add(Integer.valueOf(value)));
            commit(curl, page).ok();
        }

        assertThat(got).hasSize(5000).doesNotHaveDuplicates();
        // A stream learns of the gap from the page that crosses it, and a busy node may let a few more pages by.
        assertThat(got.subList(2000, 5000)).allMatch(value -> value >= 1000);
    }

    @Test
    void aLateCommitOfAStreamThatWasGivenUpIsFencedAndMovesNothingThere() {
        curl.post(changes, lines(0, 100)).ok();
        String first = join("");
        JsonNode stale = page(curl, first);
        String second = join("");
        page(curl, first);
        List<String> due = values(page(curl, second));

        commit(curl, stale).isRefusal(409, FENCED, "lost a stream");

        assertThat(values(page(curl, second))).isNotEmpty().containsExactlyInAnyOrderElementsOf(due);
    }

    @Test
    void aCommitRidesOnTheNextReadAndItsRepeatGivesTheSameChanges() {
        curl.post(changes, lines(0, 100)).ok();
        String first = join("");
        String commit = page(curl, first).get("commit").toString();
        String second = join("");
        curl.post(changes, lines(100, 200)).ok();
        String next = "/v1/feeds/" + table + "/pages?until_now=true&group=" + table;

        JsonNode kept = node(1).post(next, commit).ok();
        JsonNode repeated = node(2).post(next, commit).ok();

        assertThat(kept.get("committed").asBoolean()).isTrue();
        assertThat(repeated.get("committed").asBoolean()).isFalse();
        assertThat(values(repeated)).isNotEmpty().containsExactlyInAnyOrderElementsOf(values(kept));
        List<String> later = new ArrayList<>(values(kept));
        later.addAll(values(page(curl, second)));
        assertThat(later).containsExactlyInAnyOrderElementsOf(numbers(100, 200));
    }

    @Test
    void aSilentWorkerIsFencedWhileOneThatWaitsForAPageStays() {
        curl.post(changes, lines(0, 100)).ok();
        String silent = join(", \"session\": \"2s\"");
        JsonNode unfinished = page(curl, silent);
        String waiting = join(", \"session\": \"2s\", \"name\": \"patient\"");

        assertThat(streams(curl.get(read(waiting) + "&wait=60s").ok())).isEmpty();

        JsonNode again = page(curl, waiting);
        commit(curl, again).ok();
        assertThat(values(again)).containsExactlyInAnyOrderElementsOf(numbers(0, 100));
        commit(curl, unfinished).isRefusal(409, FENCED, "silent for too long");
        curl.get(read(silent)).isRefusal(409, FENCED, "silent for too long");
        assertThat(values(curl.get(read(waiting) + "&wait=4s").ok())).isEmpty();
        assertThat(curl.get(group()).ok().get("workers")).map(JsonNode::asText).containsExactly("patient");
    }

    @Test
    void aWaitingPageEndsWhenAnotherWorkerLeaves() {
        String leaving = join("");
        String staying = join("");
        page(curl, leaving);
        var waiting = CompletableFuture.supplyAsync(() -> {
            JsonNode page;
            do {
                page = curl.get(read(staying) + "&wait=5m").ok();
            } while (streams(page).size() < 2);
            return page;
        });
        curl.get(read(leaving) + "&wait=1s").ok();

        curl.send("DELETE", group() + "/workers?worker=" + leaving, "").ok();

        assertThat(streams(waiting.join())).hasSize(2);
        assertThat(streams(page(curl, staying))).hasSize(4);
    }

    @Test
    void theGroupShowsTheHandOffThatHoldsAWorker() {
        String stalled = join("");
        String held = join("");
        int giver = streams(page(curl, stalled)).get(0);
        int taker = streams(page(curl, held)).get(0);
        curl.post("/v1/feeds/" + table + "/move", "{\"from\": %d, \"percent\": 50, \"to\": %d}".formatted(giver, taker))
                .ok();
        curl.post(changes, lines(0, 100)).ok();

        JsonNode waiting;
        int pages = 0;
        do {
            assertThat(++pages).as("pages before the wait is shown").isLessThan(30);
            commit(curl, curl.get(read(held) + "&wait=1s").ok()).ok();
            waiting = curl.get(group()).ok().at("/streams/" + taker + "/waiting");
        } while (waiting.isNull());

        assertThat(waiting.get("for_streams")).map(JsonNode::asInt).containsExactly(giver);
    }

    @Test
    void aJavaWorkerAndAnHttpWorkerShareOneGroup() {
        String worker = join("");
        try (BraidClient client = BraidClient.connect(cluster.servers());
                GroupWorker java = client.await(client.joinAsync(GroupOptions.of(table, table)))) {
            List<Integer> ours = streams(page(curl, worker));
            while (java.streams().size() < 2) {
                java.poll(Duration.ofMillis(50));
            }
            assertThat(ours).hasSize(2).doesNotContainAnyElementsOf(java.streams());
        }
    }

    @Test
    void badRequestsAreRefusedAndLeaveNoGroup() {
        String workers = group() + "/workers";
        curl.post(workers, "{\"feed\": \"none\"}").isRefusal(404, NOT_FOUND, "none");
        curl.post(workers, feedAnd(", \"session\": \"1s\"")).isRefusal(400, INVALID_ARGUMENT, "2s to 1h");
        curl.post(workers, feedAnd(", \"name\": \"\"")).isRefusal(400, INVALID_ARGUMENT, "name");
        curl.get(group()).isRefusal(404, NOT_FOUND, "no group");

        String worker = join("");
        curl.get(read("17")).isRefusal(400, INVALID_ARGUMENT, "worker's id");
        curl.get(read(worker) + "&format=lines").isRefusal(400, INVALID_ARGUMENT, "reads pages");
        curl.get(read(worker) + "&stream=1").isRefusal(400, INVALID_ARGUMENT, "reads pages");
        curl.get(changes + "?worker=" + worker).isRefusal(400, INVALID_ARGUMENT, "Give its group");
        String commit = page(curl, worker).get("commit").toString();
        curl.post(group() + "/checkpoints", commit.replace("\"stream\":0", "\"stream\":1"))
                .isRefusal(400, INVALID_ARGUMENT, "not of a stream");
        curl.post(group() + "/checkpoints", commit.replace("\"epoch\":\"", "\"epoch\":\"x"))
                .isRefusal(400, INVALID_ARGUMENT, "epoch");
        curl.get(changes + "?group=" + table).isRefusal(409, CONFLICT, "one for each stream");
    }

    @Test
    void aGroupOfTheWholeFeedResumesAcrossAResizeShowsItsLagAndCanBeMoved() {
        String read = changes + "?until_now=true&group=" + table;
        curl.post(changes, lines(0, 100)).ok();
        JsonNode first = curl.get(read + "&limit=60").ok();
        String cursor = first.get("cursor").asText();
        curl.post(group() + "/checkpoints", feedAnd(", \"cursor\": \"" + cursor + "\""))
                .ok();
        curl.post("/v1/feeds/" + table + "/resize", "{\"streams\": 6}").ok();
        curl.post(changes, lines(100, 200)).ok();

        JsonNode shown = curl.get(group()).ok();
        assertThat(shown.get("kind").asText()).isEqualTo("whole_feed");
        assertThat(shown.get("lag_changes").asInt()).isEqualTo(140);
        List<String> rest = values(node(1).get(read).ok());
        assertThat(rest).isEqualTo(saved().subList(60, 200));
        assertThat(peeked()).isEqualTo(rest);

        curl.post(group() + "/seek", "{\"to\": \"earliest\"}").ok();
        assertThat(values(curl.get(read).ok())).hasSize(200);
        curl.post(group() + "/seek", "{\"to\": \"" + cursor + "\"}").ok();
        assertThat(values(curl.get(read).ok())).isEqualTo(rest);

        String ofAStream =
                curl.get(changes + "?stream=0&limit=1").ok().get("cursor").asText();
        curl.post(group() + "/seek", "{\"to\": \"" + ofAStream + "\"}").isRefusal(400, CURSOR_FOREIGN, "group reads");
        curl.get(read + "&stream=0").isRefusal(409, CONFLICT, "whole feed");
        curl.post(group() + "/workers", feedAnd("")).isRefusal(409, CONFLICT, "whole feed");
    }

    private List<String> peeked() {
        List<String> values = new ArrayList<>();
        try (BraidClient client = BraidClient.connect(cluster.servers());
                Source source = client.await(client.groups().peek(table, true))) {
            while (!source.isFinished()) {
                Batch batch = source.poll(Duration.ofSeconds(1));
                if (batch != null) {
                    values.addAll(
                            batch.changes().stream().map(Change::valueText).toList());
                }
            }
        }
        return values;
    }

    private String join(String fields) {
        return curl.post(group() + "/workers", feedAnd(fields))
                .ok()
                .get("worker")
                .asText();
    }

    private JsonNode page(Curl node, String worker) {
        return node.get(read(worker) + "&until_now=true").ok();
    }

    private Curl.Reply commit(Curl node, JsonNode page) {
        return node.post(group() + "/checkpoints", page.get("commit").toString());
    }

    private String read(String worker) {
        return changes + "?group=" + table + "&worker=" + worker;
    }

    private String group() {
        return "/v1/groups/" + table;
    }

    private String feedAnd(String fields) {
        return "{\"feed\": \"" + table + "\"" + fields + "}";
    }

    private static List<Integer> streams(JsonNode page) {
        return page.at("/commit/streams")
                .valueStream()
                .map(each -> each.get("stream").asInt())
                .toList();
    }
}
