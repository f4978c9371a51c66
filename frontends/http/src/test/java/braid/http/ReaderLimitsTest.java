package braid.http;

import static braid.model.ErrorCode.OVERLOADED;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.local.ClusterPlan;
import braid.model.BraidException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** One node, with room for about 8,000 subscriptions, whose HTTP has one loop. */
@TestMethodOrder(OrderAnnotation.class)
final class ReaderLimitsTest extends FrontendFixture {
    private static final int STREAMS = 250;

    @Override
    ClusterPlan plan() {
        return ClusterPlan.of(1).withJavaOptions(List.of("-Xms256m", "-Xmx256m", "-XX:ActiveProcessorCount=1"));
    }

    /** Runs first, since the other tests' workers hold some of the node's room for a while after their last page. */
    @Test
    @Order(1)
    void aReaderBeyondTheNodesLimitWaitsUntilOthersHangUpAndMissesNothing() {
        createWideTable("wide");
        Stream<String> lines;
        try (BraidClient one = BraidClient.connect(cluster.servers());
                BraidClient other = BraidClient.connect(cluster.servers())) {
            for (int i = 0; isServed(i % 2 == 0 ? one : other); i++) {
                assertThat(i).isLessThan(100);
            }
            lines = curl.stream(changes + "?format=lines&from=latest&limit=1");
            String before = curl.get(changes + "?from=latest&wait=1s")
                    .ok()
                    .get("cursor")
                    .asText();
            curl.post(changes, lines(7, 8)).ok();

            assertThat(values(curl.get(changes + "?wait=1s&from=" + before).ok()))
                    .isEmpty();
        }
        assertThat(lines).singleElement().asString().contains("\"value\":\"7\"");
    }

    @Test
    void workersWithTooManyStreamsAreRefusedUntilOthersHaveTheirPages() {
        createWideTable("shared");
        List<CompletableFuture<Curl.Reply>> pages = IntStream.range(0, 25)
                .mapToObj(team -> {
                    String worker = curl.post("/v1/groups/team" + team + "/workers", "{\"feed\": \"shared\"}")
                            .ok()
                            .get("worker")
                            .asText();
                    String path = "/v1/feeds/shared/changes?wait=5m&group=team" + team + "&worker=" + worker;
                    return CompletableFuture.supplyAsync(() -> curl.get(path), task -> new Thread(task).start());
                })
                .toList();

        var first = (Curl.Reply)
                CompletableFuture.anyOf(pages.toArray(CompletableFuture[]::new)).join();
        first.isRefusal(429, OVERLOADED, "too many streams");

        curl.post("/v1/tables/shared/changes", lines(0, 1)).ok();
        assertThat(pages.stream().map(CompletableFuture::join).filter(page -> page.status() == 200))
                .hasSize(24)
                .allSatisfy(page -> assertThat(values(page.ok())).containsExactly("0"));
        String late = curl.post("/v1/groups/late/workers", "{\"feed\": \"shared\"}")
                .ok()
                .get("worker")
                .asText();
        assertThat(values(curl.get("/v1/feeds/shared/changes?group=late&worker=" + late)
                        .ok()))
                .containsExactly("0");
    }

    @Test
    void aWorkerOfManyStreamsGetsALargePageOfOne() {
        createWideTable("scans");
        Random random = new Random(1);
        String value =
                random.ints(600_000, 'a', 'z' + 1).mapToObj(Character::toString).collect(joining());
        curl.post(
                        "/v1/tables/scans/changes",
                        IntStream.range(0, 2)
                                .mapToObj(i -> "{\"key\": \"k\", \"value\": \""
                                        + value.substring(i * 300_000, (i + 1) * 300_000) + "\"}")
                                .collect(joining("\n")))
                .ok();
        String worker = curl.post("/v1/groups/archive/workers", "{\"feed\": \"scans\"}")
                .ok()
                .get("worker")
                .asText();

        assertThat(values(curl.get("/v1/feeds/scans/changes?wait=1m&group=archive&worker=" + worker)
                        .ok()))
                .first()
                .isEqualTo(value.substring(0, 300_000));
    }

    private void createWideTable(String name) {
        curl.post("/v1/tables", "{\"name\": \"" + name + "\", \"partitions\": 1000, \"streams\": " + STREAMS + "}")
                .ok();
    }

    /** Opens a reader of every stream, and leaves it open. */
    private static boolean isServed(BraidClient client) {
        Reader reader = client.reader(
                ReadOptions.feed("wide").streams(IntStream.range(0, STREAMS).toArray()));
        for (int answered = 0; answered < STREAMS; ) {
            answered += reader.poll(Duration.ofMillis(50)) == null ? 0 : 1;
            BraidException obstacle = reader.obstacle();
            if (obstacle != null && obstacle.code() == OVERLOADED) {
                return false;
            }
        }
        return true;
    }
}
