package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Header;
import braid.model.Limits;
import braid.protocol.ErasureProtocol.ErasureState;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** A table of a named writer's largest changes, and readers of every protocol, which must each get exactly those. */
final class LargeValues {
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final SmallHeapFixture nodes;
    private final BraidClient client;
    private final String table;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** A digest of each change, by its key. */
    private final Map<String, String> written = new HashMap<>();

    /** Makes the table, which keeps its latest values. */
    LargeValues(SmallHeapFixture nodes, BraidClient client, String table, int streams) {
        this.nodes = nodes;
        this.client = client;
        this.table = table;
        client.await(client.admin().keepingLatest().createTable(table, 1024, "", streams));
    }

    /** Writes binary values, those whose JSON is longest, text with long characters, and headers, with a small change after each. */
    void write(int count) {
        Random random = new Random(count);
        try (NamedWriter writer = client.namedWriter(table + ".writer")) {
            for (int n = 0; n < count; n++) {
                byte[] noise = new byte[Limits.NAMED_VALUE_BYTES];
                random.nextBytes(noise);
                Bytes zeros = Bytes.of(new byte[Limits.NAMED_VALUE_BYTES]);
                switch (n % 6) {
                    case 1 -> write(writer, zeros, List.of());
                    case 3 -> write(writer, Bytes.utf8("ä\"群\u2028\ud83d\ude00".repeat(640_000)), List.of());
                    case 5 ->
                        write(
                                writer,
                                Bytes.utf8("short"),
                                List.of(
                                        new Header("名\u2028".repeat(5_000), zeros.slice(0, 6 << 20)),
                                        new Header("binary", new Bytes(noise, 0, 1 << 20))));
                    default -> write(writer, Bytes.of(noise), List.of());
                }
                write(writer, Bytes.utf8("small " + n), List.of());
                client.await(writer.flush());
            }
            client.await(writer.checkpoint(Bytes.of(new byte[Limits.WRITER_STATE_BYTES])));
        }
    }

    /** Writes values that do not compress, as fast as they are taken. */
    void flood(int count) {
        byte[] noise = new byte[Limits.NAMED_VALUE_BYTES];
        new Random(count).nextBytes(noise);
        try (NamedWriter writer = client.namedWriter(table + ".writer")) {
            for (int n = 0; n < count; n++) {
                write(writer, Bytes.of(noise), List.of());
            }
            client.await(writer.flush());
        }
    }

    /** Erases the first value, and waits until it has left all files. */
    void eraseOne() throws IOException, InterruptedException {
        Bytes key = Bytes.utf8(keyOf(0));
        var status = client.await(client.admin().erase(table, key));
        for (long end = deadline(); status.state() != ErasureState.ERASED; ) {
            requireAlive(end);
            Thread.sleep(200);
            status = client.await(client.admin().erasureOf(table, key));
        }
        written.put(keyOf(0), digestOf(keyOf(0), null, List.of()));
    }

    /** Runs readers all at once. */
    void assertGivenBy(List<Callable<List<String>>> readers) throws Exception {
        for (List<String> got : nodes.allAtOnce(readers)) {
            assertThat(got).containsExactlyInAnyOrderElementsOf(written.values());
        }
    }

    List<String> readWithLibrary(Start start) throws IOException {
        List<String> got = new ArrayList<>();
        try (Reader reader = client.reader(ReadOptions.feed(table).from(start).untilNow())) {
            for (long end = deadline(); !reader.isFinished(); requireAlive(end)) {
                Batch batch = reader.poll(Duration.ofSeconds(1));
                if (batch != null) {
                    batch.forEach(change -> got.add(digestOf(change.keyText(), change.value(), change.headers())));
                }
            }
        }
        return got;
    }

    /** Follows the manual: it resumes from its last cursor after an answer that was cut or refused. */
    List<String> readOverHttp(String from, String format, boolean gzip) throws Exception {
        return readOverHttp(table, from, format, gzip);
    }

    List<String> readOverHttp(String feed, String from, String format, boolean gzip) throws Exception {
        List<String> got = new ArrayList<>();
        String cursor = from;
        for (long end = deadline(); ; Thread.sleep(20)) {
            requireAlive(end);
            String path = "/v1/feeds/%s/changes?until_now=true&progress=true&format=%s&from=%s"
                    .formatted(feed, format, cursor);
            try (MappingIterator<JsonNode> answer = ask(request(path).GET(), gzip)) {
                while (answer.hasNextValue()) {
                    JsonNode next = answer.nextValue();
                    take(next, got);
                    cursor = next.path("cursor").asText(cursor);
                    if (next.path("finished").asBoolean()) {
                        return got;
                    }
                }
            } catch (IOException broken) {
                requireCut(broken);
            }
        }
    }

    /** Reads all streams as the one worker of a new group. A page that was not committed comes again. */
    List<String> workOverHttp(String group) throws Exception {
        Set<String> got = new HashSet<>();
        HttpRequest.Builder next = null;
        for (long end = deadline(); got.size() < written.size(); Thread.sleep(20)) {
            requireAlive(end);
            String joining = "{\"feed\": \"%s\", \"from\": \"earliest\"}".formatted(table);
            try (MappingIterator<JsonNode> answer =
                    ask(next != null ? next : post("/v1/groups/" + group + "/workers", joining), false)) {
                JsonNode page = answer.nextValue();
                if (page.at("/error/code").asText().equals("FENCED")) {
                    next = null;
                    continue;
                }
                List<String> ofPage = new ArrayList<>();
                take(page, ofPage);
                got.addAll(ofPage);
                String feed = "/v1/feeds/" + table;
                if (page.has("commit")) {
                    next = post(
                            feed + "/pages?group=" + group, page.get("commit").toString());
                } else if (page.has("worker")) {
                    next = request(feed + "/changes?group=" + group + "&worker="
                            + page.get("worker").asText());
                }
            } catch (IOException broken) {
                requireCut(broken);
            }
        }
        return List.copyOf(got);
    }

    /** Reads as a stock consumer, from where a search by time leads. */
    List<String> readOverKafka() throws IOException {
        List<String> got = new ArrayList<>();
        Map<String, Object> settings =
                Map.of("bootstrap.servers", nodes.cluster.kafkaAddress(0), "default.api.timeout.ms", (int)
                        PATIENCE.toMillis());
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            Map<TopicPartition, Long> times = consumer.partitionsFor(table).stream()
                    .collect(Collectors.toMap(each -> new TopicPartition(table, each.partition()), each -> 1L));
            consumer.assign(times.keySet());
            consumer.offsetsForTimes(times)
                    .forEach((partition, found) -> consumer.seek(partition, found == null ? 0 : found.offset()));
            for (long end = deadline(); got.size() < written.size(); requireAlive(end)) {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> got.add(digestOf(record)));
            }
        }
        return got;
    }

    private void write(NamedWriter writer, Bytes value, List<Header> headers) {
        String key = keyOf(written.size());
        writer.write(table, Bytes.utf8(key), value, headers, Bytes.utf8(key));
        written.put(key, digestOf(key, value, headers));
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://" + nodes.cluster.httpAddress(0) + path));
    }

    private HttpRequest.Builder post(String path, String body) {
        return request(path).POST(HttpRequest.BodyPublishers.ofString(body));
    }

    private MappingIterator<JsonNode> ask(HttpRequest.Builder request, boolean gzip)
            throws IOException, InterruptedException {
        HttpResponse<InputStream> answer = http.send(
                request.setHeader("Accept-Encoding", gzip ? "gzip" : "identity").build(),
                HttpResponse.BodyHandlers.ofInputStream());
        boolean isZipped = answer.headers().firstValue("Content-Encoding").isPresent();
        assertThat(isZipped).isEqualTo(gzip && answer.statusCode() == 200);
        return JSON.readerFor(JsonNode.class).readValues(isZipped ? new GZIPInputStream(answer.body()) : answer.body());
    }

    /** An answer may end early, but none may be malformed. */
    private static void requireCut(IOException broken) {
        assertThat(String.valueOf(broken.getMessage()))
                .doesNotContain("Unexpected character", "Invalid UTF-8", "Illegal", "Unrecognized", "Corrupt");
    }

    private static void take(JsonNode answer, List<String> got) throws IOException {
        if (answer.has("error")) {
            assertThat(answer.at("/error/retryable").asBoolean())
                    .as(answer::toString)
                    .isTrue();
        }
        for (JsonNode change : answer.has("op") ? List.of(answer) : answer.path("changes")) {
            List<Header> headers = new ArrayList<>();
            for (var header : change.get("headers").properties()) {
                headers.add(new Header(
                        header.getKey(),
                        bytesOf(header.getValue(), header.getValue().get("base64"))));
            }
            Bytes value = bytesOf(change.path("value"), change.get("value_base64"));
            got.add(digestOf(change.get("key").asText(), value, headers));
        }
    }

    private static @Nullable Bytes bytesOf(JsonNode text, @Nullable JsonNode base64) throws IOException {
        return base64 != null ? Bytes.of(base64.binaryValue()) : text.isNull() ? null : Bytes.utf8(text.asText());
    }

    private static String digestOf(ConsumerRecord<byte[], byte[]> record) {
        List<Header> headers = StreamSupport.stream(record.headers().spliterator(), false)
                .filter(header -> !header.key().startsWith("braid."))
                .map(header -> new Header(header.key(), Bytes.of(header.value())))
                .toList();
        return digestOf(
                new String(record.key(), UTF_8), record.value() == null ? null : Bytes.of(record.value()), headers);
    }

    private static String digestOf(String key, @Nullable Bytes value, List<Header> headers) {
        return key + " " + digestOf(value) + " "
                + headers.stream()
                        .map(header -> digestOf(Bytes.utf8(header.name())) + "=" + digestOf(header.value()))
                        .toList();
    }

    private static String digestOf(@Nullable Bytes bytes) {
        return bytes == null ? "null" : bytes.length() + ":" + bytes.checksum();
    }

    private static String keyOf(int number) {
        return "key-%04d".formatted(number);
    }

    private static long deadline() {
        return System.nanoTime() + PATIENCE.toNanos();
    }

    private void requireAlive(long deadline) throws IOException {
        nodes.assertAllUp();
        assertThat(deadline - System.nanoTime()).as("the time that is left").isPositive();
    }
}
