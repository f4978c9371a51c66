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
    private static final String EXPIRED = "CURSOR_EXPIRED";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private enum Door {
        NATIVE,
        HTTP,
        KAFKA
    }

    /** Each has its own table, so that the change that it should get is fresh however long the others took. */
    private record Probe(Door door, int node, String table, List<Cursor> cursors) {}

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
            List<Probe> probes = new ArrayList<>();
            for (int node = 0; node < cluster.size(); node++) {
                for (Door door : Door.values()) {
                    String table = door + "-" + node;
                    client.await(client.admin().createTable(table, 1, "", 1));
                    probes.add(new Probe(
                            door, node, table, List.of(save(client, table, "first"), save(client, table, "second"))));
                }
            }
            Scene.await(PATIENCE, () -> probes.stream().allMatch(probe -> isTrimmed(client, probe.table)));
            cluster.kill(0);
            cluster.wipeDisk(0);
            cluster.start(0);
            cluster.awaitReady();
            for (Probe probe : probes) {
                client.await(client.writer().put(probe.table, "third", ""));
                recorder.add(new AfterRetention(probe.table, "[third]", readAfter(client, probe, 2)));
                recorder.add(new AfterRetention(probe.table, EXPIRED, readAfter(client, probe, 1)));
            }
        }
    }

    private static Cursor save(BraidClient client, String table, String key) {
        client.await(client.writer().put(table, key, ""));
        List<Change> changes = read(client, ReadOptions.feed(table));
        return changes.get(changes.size() - 1).cursor();
    }

    private String readAfter(BraidClient client, Probe probe, int changes) throws IOException, InterruptedException {
        Cursor cursor = probe.cursors.get(changes - 1);
        return switch (probe.door) {
            case NATIVE -> readNative(client, probe, cursor);
            case HTTP -> readHttp(probe, cursor);
            case KAFKA -> readKafka(probe, changes);
        };
    }

    private static boolean isTrimmed(BraidClient client, String table) {
        try {
            return read(client, ReadOptions.feed(table)).isEmpty();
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

    private String readNative(BraidClient client, Probe probe, Cursor cursor) {
        try {
            ReadOptions options =
                    ReadOptions.feed(probe.table).from(Start.after(cursor)).via(cluster.address(probe.node));
            return read(client, options).stream().map(Change::keyText).toList().toString();
        } catch (BraidException refusal) {
            return refusal.code().name();
        }
    }

    private String readHttp(Probe probe, Cursor cursor) throws IOException, InterruptedException {
        URI uri = URI.create("http://%s/v1/feeds/%s/changes?until_now=true&from=%s"
                .formatted(cluster.httpAddress(probe.node), probe.table, cursor));
        JsonNode answer = HttpClients.JSON.readTree(
                http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                        .body());
        return answer.at("/error/code").asText(answer.findValuesAsText("key").toString());
    }

    private String readKafka(Probe probe, long offset) {
        try (var consumer =
                KafkaClients.consumer(KafkaClients.settings(cluster.kafkaAddress(probe.node), probe.table))) {
            TopicPartition partition = new TopicPartition(probe.table, 0);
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
