package braid.audit.drive;

import static java.util.Objects.requireNonNull;

import braid.audit.record.Event.Flooded;
import braid.audit.record.Event.Tallied;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Overloads the cluster with writes to a table of their own. One reader follows, and more come late, close together. */
final class Flood {
    private static final int CHANGES = 400_000;
    private static final int KEYS = 10_000;
    private static final int WRITERS = 3;
    private static final int LATE_READERS = 5;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Scene scene;
    private final String table;
    private final AtomicInteger saved = new AtomicInteger();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    private Flood(Scene scene, String table) {
        this.scene = scene;
        this.table = table;
    }

    /** Returns once a quarter has been saved. */
    static Flood start(Scene scene, String table) {
        try (BraidClient client = scene.connect()) {
            client.await(client.admin().createTable(table, Scene.PARTITIONS));
        }
        Flood flood = new Flood(scene, table);
        flood.spawnReader("live", false);
        flood.threads.add(scene.spawn(table, random -> {
            flood.write(random);
            for (int i = 0; i < LATE_READERS; i++) {
                flood.spawnReader("late-" + i, true);
                Scene.sleep(200);
            }
        }));
        flood.awaitSaved(CHANGES / 4);
        scene.step("  %,d of %,d flooding writes are saved".formatted(flood.saved.get(), CHANGES));
        return flood;
    }

    void awaitSaved() {
        awaitSaved(CHANGES);
    }

    void awaitRead() {
        if (!Scene.await(PATIENCE, () -> threads.stream().noneMatch(Thread::isAlive))) {
            threads.stream().filter(Thread::isAlive).forEach(thread -> scene.trouble(thread.getName(), "is stuck"));
        }
    }

    private void awaitSaved(int changes) {
        if (!Scene.await(PATIENCE, () -> saved.get() >= changes)) {
            scene.trouble(table, "only " + saved + " writes were acknowledged");
        }
    }

    private void write(Random random) {
        List<BraidClient> clients =
                Stream.generate(scene::connect).limit(WRITERS).toList();
        Tally tally = new Tally();
        byte[] bytes = new byte[120];
        for (int i = 0; i < CHANGES; i++) {
            int key = random.nextInt(KEYS);
            random.nextBytes(bytes);
            String value = Base64.getEncoder().encodeToString(bytes);
            tally.add("key-" + key, value);
            var unused = clients.get(key % WRITERS)
                    .writer()
                    .put(table, "key-" + key, value)
                    .thenRun(saved::incrementAndGet);
        }
        for (BraidClient client : clients) {
            client.writer().flush().join();
            client.close();
        }
        scene.recorder.add(new Flooded(table, tally.changes(), tally.digest()));
    }

    private void spawnReader(String name, boolean late) {
        ReadOptions options = late ? ReadOptions.feed(table).untilNow() : ReadOptions.feed(table);
        threads.add(scene.spawn(table + "-" + name, random -> {
            Tally tally = new Tally();
            try (BraidClient client = scene.connect();
                    Reader reader = scene.retrying(name, () -> client.reader(options))) {
                while (late ? !reader.isFinished() : tally.changes() < CHANGES) {
                    Batch batch = reader.poll(NativeClients.POLL);
                    if (batch != null) {
                        batch.forEach(change -> tally.add(change.keyText(), requireNonNull(change.valueText())));
                    }
                }
            }
            scene.recorder.add(new Tallied(table, name, tally.changes(), tally.digest()));
        }));
    }
}
