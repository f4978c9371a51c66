package braid.audit.drive;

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
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** One door of one node, through which a table of one partition is read. */
record Probe(LocalCluster cluster, int node, Door door) {
    static final Duration TIMEOUT = Duration.ofSeconds(15);
    /** Kafka's one answer to a missing right and to an offset that cannot be served. */
    private static final String KAFKA_REFUSAL = "TOPIC_AUTHORIZATION_FAILED";

    enum Door {
        NATIVE,
        HTTP,
        KAFKA
    }

    /** The place after a change, as a cursor and as an offset. */
    record Mark(String table, Cursor cursor, long offset) {}

    static List<Probe> everywhereIn(LocalCluster cluster) {
        return IntStream.range(0, cluster.size())
                .boxed()
                .flatMap(node -> Arrays.stream(Door.values()).map(door -> new Probe(cluster, node, door)))
                .toList();
    }

    static void createTable(BraidClient client, String table) {
        client.await(client.admin().createTable(table, 1, "", 1));
    }

    static Mark save(BraidClient client, String table, String key) {
        client.await(client.writer().put(table, key, ""));
        List<Change> changes = readAll(client, ReadOptions.feed(table));
        Change last = changes.get(changes.size() - 1);
        return new Mark(table, last.cursor(), last.sequence());
    }

    static List<Change> readAll(BraidClient client, ReadOptions options) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader = client.reader(options.untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(NativeClients.POLL);
                if (batch != null) {
                    changes.addAll(batch.changes());
                }
            }
        }
        return changes;
    }

    /** Returns how this door words a refusal to read. */
    String refusal(String code) {
        return door == Door.KAFKA ? KAFKA_REFUSAL : code;
    }

    /** Returns the keys that follow the mark, or an error's code. */
    String readAfter(Mark mark, Login login) throws IOException, InterruptedException {
        return switch (door) {
            case NATIVE -> readNative(mark, login);
            case HTTP -> readHttp(mark, login);
            case KAFKA -> readKafka(mark, login);
        };
    }

    private String readNative(Mark mark, Login login) {
        try (BraidClient client = login.connect(cluster.address(node), TIMEOUT)) {
            ReadOptions options =
                    ReadOptions.feed(mark.table).from(Start.after(mark.cursor)).via(cluster.address(node));
            return readAll(client, options).stream()
                    .map(Change::keyText)
                    .toList()
                    .toString();
        } catch (BraidException refusal) {
            return refusal.code().name();
        }
    }

    private String readHttp(Mark mark, Login login) throws IOException, InterruptedException {
        String path = "/v1/feeds/%s/changes?until_now=true&from=%s".formatted(mark.table, mark.cursor);
        JsonNode answer = HttpClients.JSON.readTree(login.httpClient()
                .send(login.request(cluster.httpAddress(node), path).build(), HttpResponse.BodyHandlers.ofString())
                .body());
        return answer.at("/error/code").asText(answer.findValuesAsText("key").toString());
    }

    private String readKafka(Mark mark, Login login) {
        try (var consumer =
                KafkaClients.consumer(KafkaClients.settings(login, cluster.kafkaAddress(node), toString()))) {
            TopicPartition partition = new TopicPartition(mark.table, 0);
            consumer.assign(List.of(partition));
            consumer.seek(partition, mark.offset);
            List<String> keys = new ArrayList<>();
            boolean more = true;
            while (more) {
                var records = consumer.poll(Duration.ofSeconds(5));
                records.forEach(record -> keys.add(record.key()));
                more = !records.isEmpty() && consumer.currentLag(partition).orElse(0) > 0;
            }
            return keys.toString();
        } catch (TopicAuthorizationException refused) {
            return KAFKA_REFUSAL;
        } catch (SaslAuthenticationException refused) {
            return "UNAUTHENTICATED";
        }
    }

    @Override
    public String toString() {
        return door + "-" + node;
    }
}
