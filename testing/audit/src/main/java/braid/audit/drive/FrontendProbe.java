package braid.audit.drive;

import braid.audit.record.Event;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.Cursor;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** One frontend of one node, through which a small table is read or written. */
record FrontendProbe(LocalCluster cluster, int node, Frontend frontend) {
    static final Duration TIMEOUT = Duration.ofSeconds(15);
    static final String SAVED = "saved";

    enum Frontend {
        NATIVE,
        HTTP,
        KAFKA
    }

    /** The place after a change, as a cursor and as an offset. A read from it names the stream, if that is known. */
    record Mark(String table, int stream, String cursor, long offset) {
        ReadOptions options() {
            ReadOptions options = ReadOptions.feed(table).from(Start.after(Cursor.parse(cursor)));
            return stream == Event.UNKNOWN ? options : options.streams(stream);
        }

        Mark withCursor(String other) {
            return new Mark(table, stream, other, offset);
        }
    }

    static List<FrontendProbe> everywhereIn(LocalCluster cluster) {
        return cluster.running().stream()
                .flatMap(node ->
                        Arrays.stream(Frontend.values()).map(frontend -> new FrontendProbe(cluster, node, frontend)))
                .toList();
    }

    static void createTable(BraidClient client, String table) {
        client.await(client.admin().createTable(table, 1, "", 1));
    }

    static Mark save(BraidClient client, String table, String key) {
        client.await(client.writer().put(table, key, ""));
        List<Change> changes = readAll(client, ReadOptions.feed(table));
        Change last = changes.get(changes.size() - 1);
        return new Mark(table, Event.UNKNOWN, last.cursor().toString(), last.sequence());
    }

    static List<Change> readAll(BraidClient client, ReadOptions options) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader = client.reader(options.untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(NativeClients.POLL);
                if (batch != null) {
                    changes.addAll(batch.changes());
                    if (batch.handOff() != null) {
                        reader.pass(batch.stream());
                    }
                }
            }
        }
        return changes;
    }

    /** Returns the key, or for a change with a value, the lengths and a checksum of both. */
    static String describe(String key, @Nullable String value) {
        return value == null || value.isEmpty()
                ? key
                : String.format(Locale.ROOT, "%d+%d:%x", key.length(), value.length(), (key + value).hashCode());
    }

    /** Returns how this frontend words a refusal to read. */
    String refusal(String code) {
        return frontend == Frontend.KAFKA ? Event.KAFKA_REFUSAL : code;
    }

    /** Asks where a table's history begins. HTTP tells that only by reading, so the library asks for it. */
    Mark earliest(String table, AuditLogin login) {
        if (frontend == Frontend.KAFKA) {
            try (var consumer = kafkaConsumer(login)) {
                TopicPartition partition = new TopicPartition(table, 0);
                consumer.assign(List.of(partition));
                consumer.seekToBeginning(List.of(partition));
                return new Mark(table, Event.UNKNOWN, "", consumer.position(partition));
            }
        }
        try (BraidClient client = login.connect(cluster.address(node), TIMEOUT);
                Reader reader = client.reader(ReadOptions.feed(table).via(cluster.address(node)))) {
            return new Mark(table, Event.UNKNOWN, reader.start().get(0).toString(), Event.UNKNOWN);
        }
    }

    /** Describes the changes that follow the mark, or returns an error's code. */
    String readAfter(Mark mark, AuditLogin login) throws IOException, InterruptedException {
        return switch (frontend) {
            case NATIVE -> readNative(mark, login);
            case HTTP -> readHttp(mark, login);
            case KAFKA -> readKafka(mark, login);
        };
    }

    /** Returns {@link #SAVED}, or an error's code in Braid's words. */
    String write(String table, String key, String value, AuditLogin login) throws IOException, InterruptedException {
        return switch (frontend) {
            case NATIVE -> writeNative(table, key, value, login);
            case HTTP -> writeHttp(table, key, value, login);
            case KAFKA -> writeKafka(table, key, value, login);
        };
    }

    private String readNative(Mark mark, AuditLogin login) {
        try (BraidClient client = login.connect(cluster.address(node), TIMEOUT)) {
            return readAll(client, mark.options().via(cluster.address(node))).stream()
                    .map(change -> describe(change.keyText(), change.valueText()))
                    .toList()
                    .toString();
        } catch (BraidException refusal) {
            return refusal.code().name();
        }
    }

    private String readHttp(Mark mark, AuditLogin login) throws IOException, InterruptedException {
        List<String> changes = new ArrayList<>();
        for (String from = mark.cursor; ; ) {
            String path = "/v1/feeds/%s/changes?until_now=true&from=%s".formatted(mark.table, from)
                    + (mark.stream == Event.UNKNOWN ? "" : "&stream=" + mark.stream);
            JsonNode answer = send(login.request(cluster.httpAddress(node), path), login);
            for (JsonNode change : answer.path("changes")) {
                changes.add(describe(
                        change.path("key").asText(), change.path("value").textValue()));
            }
            if (answer.path("finished").asBoolean() || answer.path("changes").isEmpty()) {
                return answer.at("/error/code").asText(changes.toString());
            }
            from = answer.required("cursor").asText();
        }
    }

    private String readKafka(Mark mark, AuditLogin login) {
        try (var consumer = kafkaConsumer(login)) {
            TopicPartition partition = new TopicPartition(mark.table, 0);
            consumer.assign(List.of(partition));
            consumer.seek(partition, mark.offset);
            List<String> changes = new ArrayList<>();
            boolean more = true;
            while (more) {
                var records = consumer.poll(Duration.ofSeconds(5));
                records.forEach(record -> changes.add(describe(record.key(), record.value())));
                more = !records.isEmpty() && consumer.currentLag(partition).orElse(0) > 0;
            }
            return changes.toString();
        } catch (TopicAuthorizationException refused) {
            return Event.KAFKA_REFUSAL;
        } catch (AuthenticationException refused) {
            return codeOf(refused);
        }
    }

    private KafkaConsumer<String, String> kafkaConsumer(AuditLogin login) {
        return KafkaClients.consumer(KafkaClients.settings(login, cluster.kafkaAddress(node), toString()));
    }

    private String writeNative(String table, String key, String value, AuditLogin login) {
        try (BraidClient client = login.connect(cluster.address(node), TIMEOUT)) {
            client.await(client.writer().put(table, key, value));
            return SAVED;
        } catch (BraidException refusal) {
            return refusal.code().name();
        }
    }

    private String writeHttp(String table, String key, String value, AuditLogin login)
            throws IOException, InterruptedException {
        String line = HttpClients.JSON
                .createObjectNode()
                .put("key", key)
                .put("value", value)
                .toString();
        HttpRequest.Builder request = login.request(cluster.httpAddress(node), "/v1/tables/" + table + "/changes");
        JsonNode answer = send(request.POST(HttpRequest.BodyPublishers.ofString(line)), login);
        return answer.at("/error/code").asText(SAVED);
    }

    private String writeKafka(String table, String key, String value, AuditLogin login) throws InterruptedException {
        Map<String, Object> settings = KafkaClients.settings(login, cluster.kafkaAddress(node), toString());
        settings.put("max.request.size", 4 << 20);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(table, key, value)).get();
            return SAVED;
        } catch (ExecutionException failure) {
            return codeOf(failure.getCause());
        }
    }

    private static String codeOf(@Nullable Throwable kafkaError) {
        if (kafkaError instanceof AuthenticationException) {
            return "UNAUTHENTICATED";
        }
        if (kafkaError instanceof AuthorizationException) {
            return "FORBIDDEN";
        }
        return kafkaError instanceof RecordTooLargeException ? "TOO_LARGE" : String.valueOf(kafkaError);
    }

    private static JsonNode send(HttpRequest.Builder request, AuditLogin login)
            throws IOException, InterruptedException {
        return HttpClients.JSON.readTree(login.httpClient()
                .send(request.build(), HttpResponse.BodyHandlers.ofString())
                .body());
    }

    @Override
    public String toString() {
        return frontend + "-" + node;
    }
}
