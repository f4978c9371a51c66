package braid.audit.drive;

import braid.audit.drive.Bookmarks.Bookmark;
import braid.audit.drive.Scene.Origin;
import braid.audit.record.Event;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import braid.client.BraidClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** The clients of one run, from their start to a quiet spell and the reference reads. */
final class AuditRun {
    /** Long enough for writes to count towards the 1-second promise. */
    static final long HEALTHY_MILLIS = 13_000;

    static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final long QUIET_MILLIS = 3_000;
    private static final long EDGE_MILLIS = 400;
    private static final int IDLE_PARTITIONS = 1_000_000;

    private interface Writing {
        void run(String writer, Random random) throws Exception;
    }

    private interface Sampler {
        void sample(Stream stream, Origin origin, Random random) throws IOException, InterruptedException;
    }

    private final Scene scene;
    private final AuditOperator operator;
    private final NativeClients natives;
    private final HttpClients http;
    private final KafkaClients kafka;
    private final Librdkafka librdkafka;
    /** The threads that end when writing does. */
    private final List<Thread> active = new ArrayList<>();

    private final List<Flood> floods = new ArrayList<>();
    private boolean hasReferences;

    AuditRun(Scene scene) {
        this.scene = scene;
        this.operator = new AuditOperator(scene);
        this.natives = new NativeClients(scene);
        this.http = new HttpClients(scene);
        this.kafka = new KafkaClients(scene);
        this.librdkafka = new Librdkafka(scene);
    }

    /** Makes the tables and feeds through HTTP, which every release speaks. */
    void define() throws IOException, InterruptedException {
        List<String> tables = List.of(scene.tables.get(0), scene.tables.get(1), scene.feed + "-idle");
        http.post("/v1/tables", Map.of("name", tables.get(0), "partitions", Scene.PARTITIONS));
        createWithTopic(
                "/v1/tables",
                Map.of(
                        "name",
                        tables.get(1),
                        "partitions",
                        Scene.PARTITIONS,
                        "partition_by",
                        "prefix:" + Scene.DELIMITER));
        http.post("/v1/tables", Map.of("name", tables.get(2), "partitions", IDLE_PARTITIONS));
        http.post(
                "/v1/feeds",
                Map.of(
                        "name",
                        scene.prefixFeed(),
                        "tables",
                        List.of(tables.get(1)),
                        "prefixes",
                        NativeClients.PREFIXES,
                        "streams",
                        2));
        createWithTopic("/v1/feeds", Map.of("name", scene.feed, "tables", tables, "streams", Scene.FIRST_STREAMS));
        kafka.warmUp();
        scene.step("writing to " + scene.feed + " on " + scene.nodes.size() + " nodes");
    }

    /** No client here joins topics. The last release, which the upgrade begins with, withholds none. */
    private void createWithTopic(String path, Map<String, ?> body) throws IOException, InterruptedException {
        if (!http.post(path, body).path("kafka_topic").asBoolean(true)) {
            http.post("/v1/feeds/" + body.get("name") + "/set", Map.of("unaligned", true));
        }
    }

    void resize(int streams) throws IOException, InterruptedException {
        http.post("/v1/feeds/" + scene.feed + "/resize", Map.of("streams", streams));
        scene.streamsEver.accumulateAndGet(streams, Math::max);
    }

    /** Starts the clients that need nothing of Braid's. */
    void startStockClients(Role ofHttpGroup) {
        for (int i = 0; i < 2; i++) {
            String table = scene.tables.get(i);
            startWriters("http-" + i, (writer, random) -> http.write(writer, table, random));
            startWriters(Event.KAFKA + "-" + i, kafka::write);
            startSampler("http-sample-" + i, scene.cursors, http::sample);
        }
        startWriters("librd" + Event.KAFKA, librdkafka::write);
        startSampler("kafka-sample", scene.offsets, kafka::sample);
        startStockReaders("", Role.FOLLOWER, ofHttpGroup);
    }

    /** Starts the library's clients and the operator. The role is that of its followers. */
    void startLibraryClients(Role role) {
        for (int i = 0; i < 2; i++) {
            startWriters(Event.LIBRARY + "-" + i, natives::write);
            startSampler("native-sample-" + i, scene.cursors, nativeSampler());
        }
        startLibraryReaders("", role);
        scene.spawn("native-prefixes", random -> natives.followPrefixFeed(role));
        scene.spawn("native-partition", random -> natives.followPartition(role));
        active.add(scene.spawn("reshape", operator::reshape));
        scene.spawn("health", random -> operator.watchHealth());
        scene.nodes.forEach(node -> scene.spawn("counters", random -> operator.watchCounters(node.address())));
    }

    void startShardMoves() {
        active.add(scene.spawn("shard-moves", new ShardMoves(scene)::keepMoving));
    }

    /** Starts every follower and group anew, as their teams would after a loss. They are not timed, being behind. */
    void startReadersAgain() {
        startStockReaders("-again", Role.EXACT, Role.EXACT);
        startLibraryReaders("-again", Role.EXACT);
    }

    /** Resumes from many cursors and offsets near a time, since a random one seldom lies at the very edge of a loss. */
    void resumeAround(long time) {
        startSweep("native-sweep", scene.cursors, time, 300, nativeSampler());
        startSweep("http-sweep", scene.cursors, time, 100, http::sample);
        startSweep("kafka-sweep", scene.offsets, time, 60, kafka::sample);
    }

    void startSteadyFlood(int perSecond) {
        floods.add(Flood.steady(scene, scene.feed + "-steady", perSecond));
    }

    void startHeavyFlood() {
        floods.add(Flood.heavy(scene, scene.feed + "-heavy"));
    }

    void startBroadFlood() {
        floods.add(Flood.broad(scene, scene.feed + "-broad"));
    }

    /** Their checks allow for no loss, and the last release has neither kind. */
    void startHttpTeams() {
        HttpWorkers.start(scene, http);
        scene.spawnReader(
                "http-whole-group", Role.EXACT, 1, (reader, thread, random) -> http.work(reader, Stream.WHOLE, random));
    }

    /** Reads the references during the run. All streams must exist by now. */
    void startReferences() {
        hasReferences = true;
        references().forEach(stream -> scene.spawn("reference", random -> natives.followReference(stream)));
    }

    private void startStockReaders(String suffix, Role role, Role ofHttpGroup) {
        scene.spawnReader("http-whole" + suffix, role, 1, (reader, thread, random) -> http.follow(reader, random));
        for (HttpTail.Format format : HttpTail.Format.values()) {
            scene.spawnReader(
                    "http-" + format + suffix,
                    role,
                    1,
                    (reader, thread, random) -> HttpTail.follow(scene, reader, format, random));
        }
        scene.spawnReader("http-group" + suffix, ofHttpGroup, Scene.MOST_STREAMS, http::work);
        scene.spawnReader("kafka" + suffix, role, 1, (reader, thread, random) -> kafka.follow(reader));
        scene.spawnReader(
                "kafka-group" + suffix, Role.GROUP, 2, (reader, thread, random) -> kafka.work(reader, random));
        scene.spawnReader("librdkafka" + suffix, role, 1, (reader, thread, random) -> librdkafka.follow(reader));
        scene.spawnReader(
                "librdkafka-group" + suffix, Role.GROUP, 2, (reader, thread, random) -> librdkafka.work(reader));
    }

    private void startLibraryReaders(String suffix, Role role) {
        scene.spawnReader(
                "native-whole" + suffix, role, 1, (reader, thread, random) -> natives.follow(reader, Stream.WHOLE));
        scene.spawnReader(
                "native-streams" + suffix, role, 1, (reader, thread, random) -> natives.followStreams(reader));
        NativeGroup.start(scene, "checkpoints" + suffix, false);
        NativeGroup.start(scene, "own-cursors" + suffix, true);
    }

    private Sampler nativeSampler() {
        BraidClient client = scene.connect();
        return (stream, origin, random) -> natives.sample(client, stream, origin, random);
    }

    private void startSampler(String name, Bookmarks bookmarks, Sampler sampler) {
        active.add(scene.spawn(name, random -> {
            while (scene.writing) {
                Bookmark mark = bookmarks.any(random);
                sampler.sample(mark.stream(), scene.anyOrigin(random, mark.cursor()), random);
                Scene.sleep(100);
            }
        }));
    }

    private void startSweep(String name, Bookmarks bookmarks, long time, int count, Sampler sampler) {
        active.add(scene.spawn(name, random -> {
            for (Bookmark mark : bookmarks.between(time - EDGE_MILLIS, time + EDGE_MILLIS, count, random)) {
                if (scene.writing) {
                    sampler.sample(mark.stream(), new Origin(Role.RESUMED, mark.cursor()), random);
                }
            }
        }));
    }

    /** Runs one writer after another. One ends early only at a final error, which the checks judge. */
    private void startWriters(String name, Writing writing) {
        active.add(scene.spawn(name, random -> {
            for (int number = 1; scene.writing; number++) {
                writing.run(name + "." + number, random);
                Scene.sleep(100);
            }
        }));
    }

    void finish(long healthyMillis) {
        try (BraidClient client = scene.connect(PATIENCE)) {
            awaitEnd(
                    scene.spawn("healing", random -> client.await(client.admin().awaitReady())), 2);
            scene.step("no more faults");
            Scene.sleep(healthyMillis);
            scene.writing = false;
            // The checks report whatever is still missing after these waits.
            Scene.await(PATIENCE, () -> scene.isAllAnswered() && active.stream().noneMatch(Thread::isAlive));
            active.forEach(thread -> awaitEnd(thread, 0));
            awaitEnd(scene.spawn("describe", random -> operator.describe(client)), 1);
            Scene.await(PATIENCE, scene::isAllDelivered);
            floods.forEach(Flood::awaitRead);
            Scene.await(PATIENCE, () -> scene.now() - scene.httpGroupsBehindAt > QUIET_MILLIS);
            scene.step("quiet");
            Scene.sleep(QUIET_MILLIS);
            operator.quiet = true;
            Scene.sleep(QUIET_MILLIS);
            scene.reading = false;
            Scene.sleep(1_000);
            if (!hasReferences) {
                awaitEnd(
                        scene.spawn(
                                "reference",
                                random -> references().forEach(stream -> natives.readReference(client, stream))),
                        3);
            }
        }
    }

    private List<Stream> references() {
        List<Stream> streams = new ArrayList<>(List.of(Stream.WHOLE));
        IntStream.range(0, scene.streamsEver.get()).forEach(number -> streams.add(Stream.ofFeed(number)));
        IntStream.range(0, Scene.FIRST_STREAMS).forEach(number -> streams.add(Stream.ofTopic(number)));
        return streams;
    }

    /** Runs a task to its end. Its failure goes into the record, and the run goes on. */
    void perform(String name, Scene.Task task) {
        awaitEnd(scene.spawn(name, task), 10);
    }

    private void awaitEnd(Thread thread, int minutes) {
        if (!Scene.await(Duration.ofMinutes(minutes), () -> !thread.isAlive())) {
            scene.trouble(thread.getName(), "is stuck at " + List.of(thread.getStackTrace()));
        }
    }
}
