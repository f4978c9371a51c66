package braid.audit.drive;

import static java.util.Objects.requireNonNull;

import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Recorder;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Saved;
import braid.client.Start;
import braid.local.LocalCluster;
import braid.model.Cursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Builds copies from snapshots of a table whose first changes are past its own retention. A copy reads a few rows at a time, while keys
 * change and are compacted, the feed is resized, each node in turn loses its disk, and at last replicas move to new nodes.
 * It must equal a plain map at the mark, and again at the end.
 */
final class SnapshotCopies {
    private static final String TABLE = "kept";
    private static final String NEIGHBOUR = "lasting";
    private static final int KEYS = 20_000;
    private static final int ROWS_A_READER = 1_500;

    private final Recorder recorder;
    private final LocalCluster cluster;
    private final Random random;
    private final Map<String, String> model = new HashMap<>();

    SnapshotCopies(Recorder recorder, LocalCluster cluster, Random random) {
        this.recorder = recorder;
        this.cluster = cluster;
        this.random = random;
    }

    void run() {
        try (BraidClient client = AuditLogin.to(cluster).connect(cluster.servers(), AuditRun.PATIENCE)) {
            client.await(client.admin().createTable(TABLE, 240));
            client.await(client.admin().keepLatest(TABLE));
            client.await(client.admin().createTable(NEIGHBOUR, 240));
            client.await(client.writer().put(NEIGHBOUR, "first", "value"));
            change(client, 3 * KEYS);
            trim(client, "the first changes");
            for (int node = 0; node < cluster.size(); node++) {
                copyWhileLosing(node, client);
            }
            copy(client, "across a move", step -> {
                if (step == 2) {
                    grow(client);
                }
            });
            trim(client, "the changes around the move");
            copyWhileLosing(cluster.size() - 1, client);
            int lasting =
                    FrontendProbe.readAll(client, ReadOptions.feed(NEIGHBOUR)).size();
            recorder.add(new Probed(
                    Subject.SNAPSHOTS, "the changes of a table that lives longer", "1", String.valueOf(lasting)));
        }
    }

    private void trim(BraidClient client, String what) {
        setRetention(client, RetentionScenario.TIME);
        boolean trimmed = Scene.await(
                AuditRun.PATIENCE,
                () -> FrontendProbe.readAll(client, ReadOptions.feed(TABLE)).isEmpty());
        recorder.add(new Probed(Subject.SNAPSHOTS, what + " are trimmed", "true", String.valueOf(trimmed)));
        setRetention(client, Duration.ofHours(1)); // A snapshot lasts only as long as the retention.
    }

    private static void setRetention(BraidClient client, Duration retention) {
        client.await(client.admin()
                .previewRetention(TABLE, retention.toMillis(), null)
                .thenCompose(client.admin()::changeRetention));
    }

    /** Adds nodes, and changes keys until they have taken over some replicas. */
    private void grow(BraidClient client) {
        int firstNew = cluster.size();
        cluster.add(3);
        boolean moved = Scene.await(AuditRun.PATIENCE, () -> {
            change(client, 20);
            return client.await(client.admin().status()).shards().stream()
                    .anyMatch(shard -> shard.replicas().stream().anyMatch(node -> node >= firstNew));
        });
        recorder.add(new Probed(Subject.SNAPSHOTS, "partitions move to new nodes", "true", String.valueOf(moved)));
    }

    private void copyWhileLosing(int node, BraidClient client) {
        copy(client, "without node " + node, step -> {
            if (step == 0) {
                cluster.kill(node);
                cluster.wipeDisk(node);
                client.await(client.admin().resize(TABLE, 5 + node));
            } else if (step == 4) {
                cluster.start(node);
            }
        });
    }

    private void copy(BraidClient client, String when, IntConsumer beforeStep) {
        Map<String, String> copy = new HashMap<>();
        Map<String, String> atStart = Map.copyOf(model);
        Cursor cursor = readSome(client, Start.snapshot(), copy);
        for (int step = 0; cursor.isInSnapshot(); step++) {
            beforeStep.accept(step);
            change(client, KEYS / 10);
            client.reader(ReadOptions.feed(TABLE).from(Start.snapshot()))
                    .close(); // Another team's start compacts the table.
            cursor = readSome(client, Start.after(cursor), copy);
        }
        expect("the rows, " + when, atStart, copy);
        FrontendProbe.readAll(client, ReadOptions.feed(TABLE).from(Start.after(cursor)))
                .forEach(change -> copy.compute(change.keyText(), (key, old) -> change.valueText()));
        expect("the later changes, " + when, model, copy);
        cluster.awaitReady();
    }

    /** Stops in the midst of a batch, or at the mark. */
    private static Cursor readSome(BraidClient client, Start start, Map<String, String> copy) {
        try (Reader reader = client.reader(ReadOptions.feed(TABLE).from(start))) {
            int rows = 0;
            while (true) {
                Batch batch = requireNonNull(reader.poll(AuditRun.PATIENCE), "A snapshot has stalled");
                for (Change row : batch) {
                    copy.merge(row.keyText(), String.valueOf(row.valueText()), (first, again) -> "two rows");
                    if (++rows == ROWS_A_READER) {
                        return row.cursor();
                    }
                }
                if (batch.endsSnapshot()) {
                    return batch.cursor();
                }
            }
        }
    }

    private void change(BraidClient client, int count) {
        List<CompletableFuture<Saved>> saves = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            String key = "key" + random.nextInt(KEYS);
            String value = random.nextInt(5) == 0 ? null : Long.toHexString(random.nextLong());
            saves.add(
                    value == null
                            ? client.writer().delete(TABLE, key)
                            : client.writer().put(TABLE, key, value));
            model.compute(key, (same, old) -> value);
        }
        saves.forEach(client::await);
    }

    /** Records only the first key in which the maps differ. */
    private void expect(String request, Map<String, String> due, Map<String, String> found) {
        String key = Stream.concat(due.keySet().stream(), found.keySet().stream())
                .filter(each -> !Objects.equals(due.get(each), found.get(each)))
                .findFirst()
                .orElse("key0");
        recorder.add(new Probed(
                Subject.SNAPSHOTS,
                request + ", at " + key,
                String.valueOf(due.get(key)),
                found.containsKey(key) && !due.containsKey(key) ? "a row" : String.valueOf(found.get(key))));
    }
}
