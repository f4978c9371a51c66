package braid.audit.drive;

import braid.audit.record.Event.AfterRetention;
import braid.audit.record.Recorder;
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
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Lets two changes expire and a disk be replaced, then reads from between them and from after them. */
final class Retention {
    static final Map<String, String> SETTINGS = Map.of("retention", "10s");
    private static final String TABLE = "expiring";
    private static final String EXPIRED = "CURSOR_EXPIRED";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Recorder recorder;
    private final LocalCluster cluster;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    Retention(Recorder recorder, LocalCluster cluster) {
        this.recorder = recorder;
        this.cluster = cluster;
    }

    void run() throws IOException, InterruptedException {
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            client.await(client.admin().createTable(TABLE, 1, "", 1));
            client.await(client.writer().put(TABLE, "first", ""));
            client.await(client.writer().put(TABLE, "second", ""));
            List<Change> old = read(client, ReadOptions.feed(TABLE));
            Scene.await(PATIENCE, () -> isTrimmed(client));
            cluster.kill(0);
            cluster.wipeDisk(0);
            cluster.start(0);
            cluster.awaitReady();
            client.await(client.writer().put(TABLE, "third", ""));
            for (int node = 0; node < cluster.size(); node++) {
                for (int had = 1; had <= old.size(); had++) {
                    Cursor cursor = old.get(had - 1).cursor();
                    String expected = had < old.size() ? EXPIRED : "[third]";
                    recorder.add(new AfterRetention("native@" + node, expected, readNative(client, node, cursor)));
                    recorder.add(new AfterRetention("http@" + node, expected, readHttp(node, cursor)));
                    recorder.add(new AfterRetention("kafka@" + node, expected, readKafka(node, had)));
                }
            }
        }
    }

    private static boolean isTrimmed(BraidClient client) {
        try {
            return read(client, ReadOptions.feed(TABLE)).isEmpty();
        } catch (BraidException e) {
            if (!e.code().name().equals(EXPIRED)) {
                throw e;
            }
            return false; // The trim came in the middle of this read.
        }
    }

    private static List<Change> read(BraidClient client, ReadOptions options) {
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

    private String readNative(BraidClient client, int node, Cursor cursor) {
        try {
            ReadOptions options =
                    ReadOptions.feed(TABLE).from(Start.after(cursor)).via(cluster.address(node));
            return read(client, options).stream().map(Change::keyText).toList().toString();
        } catch (BraidException refusal) {
            return refusal.code().name();
        }
    }

    private String readHttp(int node, Cursor cursor) throws IOException, InterruptedException {
        URI uri = URI.create("http://%s/v1/feeds/%s/changes?until_now=true&from=%s"
                .formatted(cluster.httpAddress(node), TABLE, cursor));
        JsonNode answer = HttpClients.JSON.readTree(
                http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                        .body());
        return answer.at("/error/code").asText(answer.findValuesAsText("key").toString());
    }

    private String readKafka(int node, long offset) {
        try (var consumer = KafkaClients.consumer(KafkaClients.settings(cluster.kafkaAddress(node), "late" + node))) {
            TopicPartition partition = new TopicPartition(TABLE, 0);
            consumer.assign(List.of(partition));
            consumer.seek(partition, offset);
            return consumer.poll(Duration.ofSeconds(5)).records(partition).stream()
                    .map(record -> record.key())
                    .toList()
                    .toString();
        } catch (TopicAuthorizationException documentedAnswer) {
            return EXPIRED;
        }
    }
}
