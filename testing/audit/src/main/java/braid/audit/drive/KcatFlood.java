package braid.audit.drive;

import static java.util.Objects.requireNonNull;

import braid.audit.record.Event.Flooded;
import braid.audit.record.Event.Tallied;
import braid.audit.record.Event.Trouble;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.local.LocalCluster;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** A producer that is not idempotent, and far faster than the cluster. With no fault it has no reason to retry. */
record KcatFlood(Recorder recorder, LocalCluster cluster) {
    private static final String TABLE = "kcat";
    private static final int RECORDS = 1_000_000;
    private static final int KEYS = 1_000;

    void run(Random random) throws IOException, InterruptedException {
        Path file = cluster.folder().resolveSibling("kcat.txt");
        KeyOrderChecksum sent = new KeyOrderChecksum();
        try (BufferedWriter lines = Files.newBufferedWriter(file)) {
            for (int i = 0; i < RECORDS; i++) {
                String key = "key-" + random.nextInt(KEYS);
                String value = String.format(Locale.ROOT, "%0200d", i);
                sent.add(key, value);
                lines.write(key + ":" + value + "\n");
            }
        }
        try (BraidClient client = AuditLogin.to(cluster).connect(cluster.servers(), FrontendProbe.TIMEOUT)) {
            client.await(client.admin().createTable(TABLE, Scene.PARTITIONS));
            Process kcat = new ProcessBuilder(
                            "kcat",
                            "-b",
                            cluster.kafkaAddress(0),
                            "-P",
                            "-t",
                            TABLE,
                            "-K:",
                            "-z",
                            "lz4",
                            "-X",
                            "queue.buffering.max.messages=" + RECORDS,
                            "-l",
                            file.toString())
                    .inheritIO()
                    .start();
            if (!kcat.waitFor(2, TimeUnit.MINUTES) || kcat.exitValue() != 0) {
                kcat.destroy();
                recorder.add(new Trouble(recorder.now(), TABLE, "did not deliver all of its records"));
            }
            KeyOrderChecksum saved = new KeyOrderChecksum();
            for (Change change : FrontendProbe.readAll(client, ReadOptions.feed(TABLE))) {
                saved.add(change.keyText(), requireNonNull(change.valueText()));
            }
            recorder.add(new Flooded(TABLE, sent.changes(), sent.digest()));
            recorder.add(new Tallied(TABLE, "native", saved.changes(), saved.digest()));
        } finally {
            Files.delete(file);
        }
    }
}
