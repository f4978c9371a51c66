package braid.audit.drive;

import braid.audit.record.Event.Flooded;
import braid.audit.record.Event.Tallied;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * More writes than a record could hold, to a table of their own. A reader at each frontend follows them, and more come
 * late, close together.
 */
final class Flood {
    private static final int BURST_CHANGES = 400_000;
    private static final int KEYS = 10_000;
    private static final int WRITERS = 3;
    private static final int RANDOM_BYTES = 120;

    /** Makes 62 MB a second that no codec can shrink. A journal keeps its segments from 48 MiB. */
    private static final int HEAVY_RANDOM_BYTES = 48_000;

    private static final int HEAVY_WRITES_A_SECOND = 1_300;

    /** With three replicas, gives each node 12 MB a second that no codec can shrink. */
    private static final int BROAD_RANDOM_BYTES = 4_000;

    private static final int BROAD_WRITES_A_NODE = 1_000;
    private static final int TRAILING_MILLIS = 15_000;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private interface Reading {
        void into(KeyOrderChecksum tally, BooleanSupplier more, Random random) throws Exception;
    }

    private final Scene scene;
    private final String table;
    private final int randomBytes;
    private final AtomicLong saved = new AtomicLong();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    /** How many changes there are, once the last has been sent. */
    private volatile long total = Long.MAX_VALUE;

    private Flood(Scene scene, String table, int randomBytes) {
        this.scene = scene;
        this.table = table;
        this.randomBytes = randomBytes;
    }

    /** Overloads the cluster by writing as fast as it can. Returns once a quarter has been saved. */
    static Flood burst(Scene scene, String table) {
        Flood flood = new Flood(scene, table, RANDOM_BYTES);
        flood.start(sent -> sent < BURST_CHANGES, 5);
        flood.await(() -> flood.saved.get() >= BURST_CHANGES / 4);
        scene.step("  %,d of %,d flooding writes are saved".formatted(flood.saved.get(), BURST_CHANGES));
        return flood;
    }

    /** Writes at one rate for the whole run, so that every fault meets windows being sealed and histories to copy. */
    static Flood steady(Scene scene, String table, int perSecond) {
        Flood flood = new Flood(scene, table, RANDOM_BYTES);
        flood.start(paced(scene, perSecond), 2);
        return flood;
    }

    /** Writes enough for the journal to keep its segments. */
    static Flood heavy(Scene scene, String table) {
        return trailed(scene, table, HEAVY_RANDOM_BYTES, HEAVY_WRITES_A_SECOND);
    }

    /** Writes smaller values, and more of them. */
    static Flood broad(Scene scene, String table) {
        return trailed(scene, table, BROAD_RANDOM_BYTES, BROAD_WRITES_A_NODE * scene.nodes.size());
    }

    /** Retention leaves nothing for late readers, so one trails. */
    private static Flood trailed(Scene scene, String table, int randomBytes, int perSecond) {
        Flood flood = new Flood(scene, table, randomBytes);
        flood.start(paced(scene, perSecond), 0);
        long due = scene.now() + TRAILING_MILLIS;
        flood.spawnReader(
                "trailing",
                (tally, more, random) -> new NativeClients(scene).tally(ReadOptions.feed(table), tally, () -> {
                    Scene.await(
                            PATIENCE, () -> !scene.writing || scene.now() >= due + tally.changes() * 1_000 / perSecond);
                    return more.getAsBoolean();
                }));
        return flood;
    }

    /** Writes at one rate only to load the cluster, where a checksum cannot be kept since changes may be lost. */
    static void ballast(Scene scene, String table, int perSecond) {
        scene.spawn(table, random -> {
            BraidClient client = scene.connect();
            client.await(client.admin().createTable(table, Scene.PARTITIONS));
            LongPredicate another = paced(scene, perSecond);
            for (long sent = 0; another.test(sent); sent++) {
                var unused = client.writer().put(table, "key-" + random.nextInt(KEYS), anyValue(random, RANDOM_BYTES));
            }
            client.abort();
        });
    }

    private static LongPredicate paced(Scene scene, int perSecond) {
        long start = scene.now();
        return sent -> {
            Scene.sleep(start + sent * 1_000 / perSecond - scene.now());
            return scene.writing;
        };
    }

    private static String anyValue(Random random, int randomBytes) {
        byte[] bytes = new byte[randomBytes];
        random.nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    void awaitSaved() {
        await(() -> saved.get() >= total);
    }

    void awaitRead() {
        if (!Scene.await(PATIENCE, () -> threads.stream().noneMatch(Thread::isAlive))) {
            threads.stream().filter(Thread::isAlive).forEach(thread -> scene.trouble(thread.getName(), "is stuck"));
        }
    }

    private void await(BooleanSupplier enoughSaved) {
        if (!Scene.await(PATIENCE, enoughSaved)) {
            scene.trouble(table, "only " + saved + " writes were acknowledged");
        }
    }

    /** Before each write, {@code another} is given the number sent so far, and may wait. */
    private void start(LongPredicate another, int lateReaders) {
        try (BraidClient client = scene.connect()) {
            client.await(client.admin().createTable(table, Scene.PARTITIONS, "", Scene.FIRST_STREAMS));
        }
        NativeClients natives = new NativeClients(scene);
        spawnReader("native", (tally, more, random) -> natives.tally(ReadOptions.feed(table), tally, more));
        if (randomBytes < HEAVY_RANDOM_BYTES) { // One page at a time, each from another node, is too slow for that.
            spawnReader("http", (tally, more, random) -> new HttpClients(scene).tally(table, tally, more, random));
        }
        spawnReader("http-lines", (tally, more, random) -> HttpTail.tally(scene, table, tally, more, random));
        spawnReader("kafka", (tally, more, random) -> new KafkaClients(scene).tally(table, tally, more));
        threads.add(scene.spawn(table, writerRandom -> {
            write(another, writerRandom);
            for (int i = 0; i < lateReaders; i++) {
                ReadOptions untilNow = ReadOptions.feed(table).untilNow();
                spawnReader("late-" + i, (tally, more, random) -> natives.tally(untilNow, tally, () -> true));
                Scene.sleep(200);
            }
        }));
    }

    private void write(LongPredicate another, Random random) {
        List<BraidClient> clients =
                Stream.generate(scene::connect).limit(WRITERS).toList();
        KeyOrderChecksum tally = new KeyOrderChecksum();
        while (another.test(tally.changes())) {
            int key = random.nextInt(KEYS);
            String value = anyValue(random, randomBytes);
            tally.add("key-" + key, value);
            var unused = clients.get(key % WRITERS)
                    .writer()
                    .put(table, "key-" + key, value)
                    .thenRun(saved::incrementAndGet);
        }
        total = tally.changes();
        for (BraidClient client : clients) {
            client.writer().flush().join();
            client.close();
        }
        scene.recorder.add(new Flooded(table, tally.changes(), tally.digest()));
    }

    private void spawnReader(String name, Reading reading) {
        threads.add(scene.spawn(table + "-" + name, random -> {
            KeyOrderChecksum tally = new KeyOrderChecksum();
            reading.into(tally, () -> tally.changes() < total, random);
            scene.recorder.add(new Tallied(table, name, tally.changes(), tally.digest()));
        }));
    }
}
