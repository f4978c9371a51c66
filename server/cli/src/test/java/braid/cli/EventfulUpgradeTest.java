package braid.cli;

import static braid.cli.Releases.contents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.host.real.Address;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts today's nodes on a cluster of an earlier release that has been through retention, moves, dropped feeds and a forced recovery
 * that lost changes, and from 0.5.0 on a restore that lost more. From 0.7.0 on it also has latest values, a compacted topic, an
 * erasure, a dropped table, a skip and a named writer. {@code src/test/releases/record-eventful} makes it, and
 * notes what that release answered. The tests share the cluster, so those that write come last.
 */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ParameterizedClass
@ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.6.1", "0.7.0"})
final class EventfulUpgradeTest {
    private static final int WRITES = Order.DEFAULT + 1;
    private static final List<String> TABLES = List.of("orders", "stock", "payments", "ledger");
    private static final List<String> MADE_BY_KAFKA = List.of("payments", "ledger");
    private static final List<String> BEFORE_PINNED_TABLES = List.of("0.3.0", "0.4.0", "0.5.0");

    /** Where a reply of version 3 to a produce request for one partition of "ledger" has its error. */
    private static final int PRODUCE_ERROR_AT = 24;

    private static LocalCluster cluster;
    private static Shell shell;
    private static JsonNode recorded;

    private record KafkaRecord(int partition, long offset, long timestamp, String key, String value, String headers) {
        static KafkaRecord printedByKcat(JsonNode record) {
            return new KafkaRecord(
                    record.get("partition").asInt(),
                    record.get("offset").asLong(),
                    record.get("ts").asLong(),
                    record.get("key").asText(),
                    record.get("payload").asText(),
                    texts(record.get("headers")).toString());
        }

        static KafkaRecord of(ConsumerRecord<String, String> record) {
            List<String> headers = Stream.of(record.headers().toArray())
                    .flatMap(header -> Stream.of(header.key(), new String(header.value(), UTF_8)))
                    .toList();
            return new KafkaRecord(
                    record.partition(),
                    record.offset(),
                    record.timestamp(),
                    record.key(),
                    String.valueOf(record.value()),
                    headers.toString());
        }
    }

    @Parameter
    String release;

    @BeforeParameterizedClassInvocation
    @Timeout(300)
    static void start(String release, @TempDir Path folders) throws IOException, InterruptedException {
        Path folder = Files.createDirectory(folders.resolve(release));
        Releases.unpack(release + "-eventful", folder);
        recorded = Shell.json(Files.readString(folder.resolve("recorded.json")));
        cluster = Releases.start(folder);
        shell = new Shell(cluster.servers());
    }

    @AfterParameterizedClassInvocation
    static void stop() {
        cluster.close();
    }

    @Test
    void everyReadAndGroupGivesTheSameChanges() {
        for (JsonNode read : recorded.get("reads")) {
            List<String> arguments = texts(read.get("arguments"));
            List<JsonNode> today = contents(tail(arguments).jsonLines());
            List<JsonNode> then = contents(list(read.get("changes")));
            // A group's streams take turns, so only the order within a partition is fixed.
            Function<JsonNode, ?> order = arguments.contains("--group") ? EventfulUpgradeTest::partitionOf : any -> "";
            assertThat(then).isNotEmpty();
            assertThat(today.stream().collect(groupingBy(order)))
                    .as("%s", arguments)
                    .isEqualTo(then.stream().collect(groupingBy(order)));
        }
    }

    @Test
    void oldCursorsResumeOrFailAsTheyDid() {
        assertThat(recorded.get("cursors").findValuesAsText("error")).contains("CURSOR_EXPIRED", "CURSOR_UNSAFE");
        for (JsonNode kept : recorded.get("cursors")) {
            Shell.Result result = tail(List.of(
                    kept.get("feed").asText(), "--from", kept.get("cursor").asText()));
            if (kept.get("error").isNull()) {
                assertThat(contents(result.jsonLines())).isEqualTo(contents(list(kept.get("changes"))));
            } else {
                assertThat(Shell.json(result.err()).at("/error/code"))
                        .as("%s", kept)
                        .isEqualTo(kept.get("error"));
            }
        }
    }

    @Test
    void cursorsOfOldChangesResumeWhicheverReleaseGaveThem() {
        for (JsonNode read : recorded.get("reads")) {
            List<String> arguments = texts(read.get("arguments"));
            if (arguments.contains("--group")) {
                continue;
            }
            for (List<JsonNode> changes :
                    List.of(list(read.get("changes")), tail(arguments).jsonLines())) {
                for (int at = 0; at < changes.size(); at += 1 + changes.size() / 4) {
                    String cursor = changes.get(at).get("cursor").asText();
                    assertThat(contents(tail(List.of(arguments.get(0), "--from", cursor))
                                    .jsonLines()))
                            .as("%s from %s", arguments, cursor)
                            .isEqualTo(contents(changes.subList(at + 1, changes.size())));
                }
            }
        }
    }

    @Test
    void kafkaOffsetsNameTheSameRecords() {
        for (var topic : recorded.get("topics").properties()) {
            assertThat(byPartition(readTopic(topic.getKey(), "new")))
                    .as(topic.getKey())
                    .isEqualTo(byPartition(recordedTopic(topic.getKey())));
        }
    }

    /**
     * Groups from before the losses of 0.6.0 were never told of them, so they are stopped. The losses of older releases stop no
     * group, and in later ones the recording has resumed them.
     */
    @Test
    void kafkaGroupsGoOnFromTheirOffsets() {
        for (JsonNode group : recorded.get("kafka_groups")) {
            String name = group.get("group").asText();
            boolean isStopped = release.equals("0.6.0") && !name.equals("kafka-late");
            assertThat(shell.run("group", "resume", name, "--force").succeeded())
                    .contains(isStopped ? "Resumed 1 group." : "None of these is stopped.");
            String topic = group.get("topic").asText();
            List<KafkaRecord> owed = recordedTopic(topic).stream()
                    .filter(record -> record.offset
                            >= group.get("offsets").get("" + record.partition).asLong())
                    .toList();
            assertThat(byPartition(readTopic(topic, group.get("group").asText())))
                    .isEqualTo(byPartition(owed));
        }
    }

    @Test
    void kafkaOffsetsOfLostRecordsStillFail() {
        var offsets = new ArrayList<>(recorded.get("lost_offsets").properties());
        offsets.addAll(recorded.path("unsaved_offsets").properties());
        for (var lost : offsets) {
            TopicPartition partition = new TopicPartition("changes", Integer.parseInt(lost.getKey()));
            try (var consumer = consumer("new")) {
                consumer.assign(List.of(partition));
                consumer.seek(partition, lost.getValue().asLong());
                assertThatThrownBy(() -> consumer.poll(Duration.ofMinutes(1)))
                        .isInstanceOf(TopicAuthorizationException.class);
            }
        }
    }

    @Test
    void aSnapshotHasTheSameRows() {
        assumeTrue(recorded.has("snapshot"), "That release had none.");
        assertThat(rowsOf(tail(List.of("customers", "--from", "snapshot")).jsonLines()))
                .hasSize(18)
                .isEqualTo(rowsOf(list(recorded.get("snapshot"))));
    }

    @Test
    @Order(WRITES)
    void aNamedWritersChangesAreNotSavedAgain() throws IOException, InterruptedException {
        assumeTrue(recorded.has("outbox"), "That release had none.");
        JsonNode opened = Shell.json(post("writers/outbox/open", " "));
        assertThat(opened.get("position").asText()).isEqualTo("0002");
        post(
                "tables/customers/changes?as=outbox&after=&epoch="
                        + opened.get("epoch").asText(),
                recorded.get("outbox").asText()
                        + "\n{\"position\": \"0003\", \"key\": \"customer-1\", \"value\": \"outbox 3\"}");
        assertThat(changesOf("customers"))
                .map(change -> change.get("value").asText())
                .containsExactly("outbox 0", "outbox 1", "outbox 2", "outbox 3");
    }

    @Test
    @Order(WRITES)
    void anIdempotentProducerGoesOnAndItsRetryIsSavedOnce() throws IOException {
        List<String> requests = texts(recorded.get("produce_requests"));
        assertThat(produce(requests.get(1))).isEqualTo(Errors.NONE);
        assertThat(produce(requests.get(4))).isNotIn(Errors.NONE, Errors.DUPLICATE_SEQUENCE_NUMBER);
        assertThat(produce(requests.get(2))).isEqualTo(Errors.NONE);
        assertThat(changesOf("ledger"))
                .map(change -> change.get("value").asText())
                .filteredOn(value -> value.startsWith("sequence"))
                .containsExactly("sequence 0", "sequence 1", "sequence 2");
    }

    @Test
    @Order(WRITES)
    void aNumberedHttpRequestIsNotSavedAgain() throws IOException, InterruptedException {
        JsonNode request = recorded.get("numbered_request");
        String answer = post(request.get("path").asText(), request.get("body").asText());
        assertThat(answer).containsAnyOf("\"sequence\"", "WRITER_FORGOTTEN");
        assertThat(changesOf("orders"))
                .map(change -> change.get("key").asText())
                .containsOnlyOnce("numbered");
    }

    @Test
    @Order(WRITES + 1)
    void keysStayInTheirPartitions() throws ExecutionException, InterruptedException {
        for (String table : TABLES) {
            List<KafkaRecord> before = recordedTopic(table);
            List<String> keys = before.stream().map(KafkaRecord::key).distinct().toList();
            String lines = keys.stream()
                    .map("{\"key\": \"%s\", \"value\": \"put\"}\n"::formatted)
                    .collect(Collectors.joining());
            int saved = changesOf(table).size();
            // In a pinned table the producer names the partition, and the recording one had another partitioner.
            boolean isPinned = !BEFORE_PINNED_TABLES.contains(release) && MADE_BY_KAFKA.contains(table);
            Map<String, Integer> named = new HashMap<>();
            Shell.Result put = shell.pipe(lines, "put", table, "--file", "-");
            if (isPinned) {
                put.failedWith(ErrorCode.INVALID_ARGUMENT);
                before.forEach(record -> named.put(record.key, record.partition));
            } else {
                put.succeeded();
            }
            try (var producer = new KafkaProducer<>(kafka(), new StringSerializer(), new StringSerializer())) {
                var sent = keys.stream()
                        .map(key -> producer.send(new ProducerRecord<>(table, named.get(key), key, "produced")))
                        .toList();
                for (var result : sent) {
                    result.get();
                }
            }

            List<JsonNode> changes = changesOf(table);
            assertThat(changes).hasSize(saved + (isPinned ? 1 : 2) * keys.size());
            assertThat(changes.stream()
                            .map(change -> List.of(change.get("key"), change.get("partition")))
                            .distinct())
                    .hasSameSizeAs(keys);
            assertSequenceNumbersAreDense(changes);
            List<KafkaRecord> records = readTopic(table, "new");
            assertThat(records).hasSameSizeAs(changes).containsAll(before);
            assertThat(records.stream()
                            .map(record -> List.of(record.key, record.partition))
                            .distinct())
                    .hasSameSizeAs(keys);
        }
    }

    private static void assertSequenceNumbersAreDense(List<JsonNode> changes) {
        Map<String, Long> last = new HashMap<>();
        for (JsonNode change : changes) {
            long sequence = change.get("sequence").asLong();
            assertThat(last.getOrDefault(partitionOf(change), sequence - 1)).isEqualTo(sequence - 1);
            last.put(partitionOf(change), sequence);
        }
    }

    private static String post(String path, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://%s/v1/%s".formatted(cluster.httpAddress(0), path)))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private static Map<String, String> rowsOf(List<JsonNode> snapshot) {
        return snapshot.stream()
                .filter(line -> line.has("key"))
                .collect(toMap(
                        row -> row.get("key").asText(), row -> row.get("value").asText()));
    }

    /** A change names its stream only if the catalog has answered within a second, so this asks a few times. */
    private static Shell.Result tail(List<String> arguments) {
        Shell.Result result = tailOnce(arguments);
        for (int again = 0; again < 5 && lacksAStream(result); again++) {
            result = tailOnce(arguments);
        }
        return result;
    }

    private static boolean lacksAStream(Shell.Result result) {
        return result.exitCode() == 0 && result.jsonLines().stream().anyMatch(change -> !change.has("stream"));
    }

    private static Shell.Result tailOnce(List<String> arguments) {
        return shell.run(Stream.of(List.of("tail"), arguments, List.of("--until-now", "--json", "--pass-hand-offs"))
                .flatMap(List::stream)
                .toArray());
    }

    private static List<JsonNode> changesOf(String table) {
        return tail(List.of(table)).jsonLines();
    }

    private static String partitionOf(JsonNode change) {
        return change.get("table").asText() + "/" + change.get("partition");
    }

    private static List<KafkaRecord> recordedTopic(String topic) {
        return list(recorded.get("topics").get(topic)).stream()
                .map(KafkaRecord::printedByKcat)
                .toList();
    }

    private static Map<Integer, List<KafkaRecord>> byPartition(List<KafkaRecord> records) {
        assertThat(records).isNotEmpty();
        return records.stream().collect(groupingBy(KafkaRecord::partition));
    }

    /** Reads from the group's offsets, or else from the beginning, to the end. It commits nothing. */
    private static List<KafkaRecord> readTopic(String topic, String group) {
        try (var consumer = consumer(group)) {
            consumer.assign(consumer.partitionsFor(topic).stream()
                    .map(info -> new TopicPartition(topic, info.partition()))
                    .toList());
            Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
            List<KafkaRecord> records = new ArrayList<>();
            while (!ends.equals(ends.keySet().stream().collect(toMap(Function.identity(), consumer::position)))) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> records.add(KafkaRecord.of(record)));
            }
            return records;
        }
    }

    private static KafkaConsumer<String, String> consumer(String group) {
        Map<String, Object> settings = kafka();
        settings.putAll(Map.of(
                "group.id",
                group,
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false,
                "fetch.max.wait.ms",
                50));
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    private static Map<String, Object> kafka() {
        return new HashMap<>(Map.of("bootstrap.servers", cluster.kafkaAddress(0)));
    }

    private static Errors produce(String request) throws IOException {
        Address node = Address.parse(cluster.kafkaAddress(0));
        try (Socket socket = new Socket(node.host(), node.port())) {
            socket.getOutputStream().write(HexFormat.of().parseHex(request));
            DataInputStream reply = new DataInputStream(socket.getInputStream());
            return Errors.forCode(
                    ByteBuffer.wrap(reply.readNBytes(reply.readInt())).getShort(PRODUCE_ERROR_AT));
        }
    }

    private static List<JsonNode> list(JsonNode array) {
        return array.valueStream().toList();
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }
}
