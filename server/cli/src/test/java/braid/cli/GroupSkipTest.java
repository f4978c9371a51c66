package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On real nodes, a running team of each kind gets past the 51st of 100 changes, and has the other 99. */
@Timeout(120)
class GroupSkipTest {
    private static final int BAD = 50;
    private static final List<String> VALUES = IntStream.range(0, 100)
            .mapToObj(i -> i == BAD ? "bad" : "good-" + i)
            .toList();
    private static final List<String> GOOD =
            VALUES.stream().filter(value -> !value.equals("bad")).toList();

    private static LocalCluster cluster;
    private static Shell shell;
    private static BraidClient braid;

    @BeforeAll
    static void writeOneBadChangeAmongGoodOnes(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, ClusterPlan.of(3));
        shell = new Shell(cluster.servers());
        braid = BraidClient.connect(cluster.servers());
        shell.run("table", "create", "orders", "--partitions", 1, "--streams", 1)
                .succeeded();
        shell.run("table", "create", "rejects", "--partitions", 1).succeeded();
        for (String value : VALUES) {
            var unused = braid.writer().put("orders", "key-" + value, value);
        }
        braid.await(braid.writer().flush());
    }

    @AfterAll
    static void stop() {
        braid.close();
        cluster.close();
    }

    @Test
    void anHttpWorkerThatSavesWholePagesGetsEveryGoodChange() throws Exception {
        String worker = http("/v1/groups/search/workers", "{\"feed\": \"orders\"}")
                .get("worker")
                .asText();
        String read = "/v1/feeds/orders/changes?group=search&until_now=true&worker=" + worker;
        String bad = http(read, "").at("/changes/" + BAD + "/cursor").asText();

        assertThat(shell.run("group", "skip", "search", "--change", bad).succeeded())
                .contains("\"key-bad\"", "Add --force");
        assertThat(valuesIn(http(read, ""))).isEqualTo(VALUES);
        shell.run("group", "skip", "search", "--change", bad, "--dead-letters", "rejects", "--force")
                .succeeded();
        assertThat(shell.run("group", "show", "search").succeeded()).contains("skips the change " + bad, "'rejects'");
        assertThat(shell.run("tail", "orders", "--group", "search", "--until-now")
                        .succeeded())
                .hasLineCount(99);

        JsonNode page = http(read, "");
        assertThat(valuesIn(page)).isEqualTo(GOOD);
        assertThat(valuesIn(http("/v1/feeds/orders/changes?until_now=true", "")))
                .isEqualTo(VALUES);
        http("/v1/groups/search/checkpoints", page.get("commit").toString());
        assertThat(http("/v1/groups/search", "").get("skips")).isEmpty();
        assertThat(shell.run("group", "skip", "search", "--change", bad, "--force")
                        .succeeded())
                .contains("past it already");
        assertThat(deadLettersOf("search")).containsExactly("bad");
    }

    @Test
    void anHttpReaderOfTheWholeFeedSkipsAndASeekSaysWhatItWouldPass() throws Exception {
        String read = "/v1/feeds/orders/changes?group=audit&until_now=true";
        String bad = http(read, "").at("/changes/" + BAD + "/cursor").asText();
        assertThat(shell.run("group", "seek", "audit", "--to", bad).succeeded())
                .contains("at least 51 changes", "braid group skip");
        shell.run("group", "skip", "audit").failedWith(ErrorCode.INVALID_ARGUMENT, "Name one change");

        JsonNode skipped =
                http("/v1/groups/audit/skip", "{\"change\": \"%s\", \"dead_letters\": \"rejects\"}".formatted(bad));

        assertThat(skipped.at("/group/skips/0/dead_letters").asText())
                .as("%s", skipped)
                .isEqualTo("rejects");
        assertThat(valuesIn(http(read, ""))).isEqualTo(GOOD);
        assertThat(deadLettersOf("audit")).containsExactly("bad");
    }

    @Test
    void aJavaWorkerGetsThroughTheBatchInItsHand() throws InterruptedException {
        List<String> saved = new ArrayList<>();
        try (GroupWorker worker = braid.join(GroupOptions.of("cache", "orders").startingAt(Start.earliest()))) {
            while (saved.size() < GOOD.size()) {
                Batch batch = worker.poll(Duration.ofSeconds(1));
                if (batch != null) {
                    skipAnyBadChangeOf(batch);
                    batch.forEach(change -> saved.add(change.valueText()));
                }
            }
        }
        assertThat(saved).isEqualTo(GOOD);
    }

    @Test
    void aKafkaConsumerThatIsStuckGoesOnAfterItsRestart() throws Exception {
        List<String> saved = new ArrayList<>();
        TopicPartition partition = new TopicPartition("orders", 0);
        try (KafkaConsumer<String, String> stuck = kafkaConsumer()) {
            consume(stuck, saved, BAD - 1);
            stuck.commitSync(Map.of(partition, new OffsetAndMetadata(BAD - 1)));
            shell.run("group", "skip", "billing", "--stream", 0, "--offset", BAD, "--force")
                    .failedWith(ErrorCode.CONFLICT, "commit up to the bad one");
            consume(stuck, saved, BAD);
            stuck.commitSync(Map.of(partition, new OffsetAndMetadata(BAD)));

            shell.run(
                            "group",
                            "skip",
                            "billing",
                            "--stream",
                            0,
                            "--offset",
                            BAD,
                            "--dead-letters",
                            "rejects",
                            "--force")
                    .succeeded();
            assertThat(shell.run("group", "show", "billing").succeeded())
                    .contains("Workers: 1", "skips offset 50 of orders/0");
            stuck.commitSync(Map.of(partition, new OffsetAndMetadata(BAD)));
        }
        try (KafkaConsumer<String, String> restarted = kafkaConsumer()) {
            consume(restarted, saved, GOOD.size());
            restarted.commitSync();
        }
        assertThat(saved).isEqualTo(GOOD);
        assertThat(http("/v1/groups/billing", "").get("skips")).isEmpty();
        assertThat(deadLettersOf("billing")).containsExactly("bad");
    }

    private static void skipAnyBadChangeOf(Batch batch) throws InterruptedException {
        for (Change change : batch) {
            if ("bad".equals(change.valueText())) {
                shell.run("group", "skip", "cache", "--change", change.cursor(), "--force")
                        .succeeded();
                while (batch.changes().contains(change)) {
                    Thread.sleep(20);
                }
            }
        }
    }

    private static KafkaConsumer<String, String> kafkaConsumer() {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", cluster.kafkaAddress(0),
                "group.id", "billing",
                "auto.offset.reset", "earliest",
                "enable.auto.commit", "false",
                "max.poll.records", "1");
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("orders"));
        return consumer;
    }

    private static void consume(KafkaConsumer<String, String> consumer, List<String> saved, int until) {
        while (saved.size() < until) {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
                saved.add(record.value());
            }
        }
    }

    private static List<String> deadLettersOf(String group) throws IOException, InterruptedException {
        return http("/v1/tables/rejects/changes?until_now=true", "")
                .get("changes")
                .valueStream()
                .filter(copy -> copy.at("/headers/braid-group").asText().equals(group))
                .map(copy -> copy.get("value").asText())
                .toList();
    }

    private static List<String> valuesIn(JsonNode page) {
        return page.get("changes")
                .valueStream()
                .map(change -> change.get("value").asText())
                .toList();
    }

    /** Posts a body, or with an empty one gets. */
    private static JsonNode http(String path, String body) throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + cluster.httpAddress(0) + path));
        HttpRequest built = (body.isEmpty() ? request : request.POST(BodyPublishers.ofString(body))).build();
        return Shell.json(
                HttpClient.newHttpClient().send(built, BodyHandlers.ofString()).body());
    }
}
