package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.SkipOptions;
import braid.client.Start;
import braid.link.Futures;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.testing.SimHost;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One group of a {@link BadChanges} run, whose workers cannot process a bad change, and its operator. */
final class FailingTeam {
    enum Kind {
        /** Saves a whole batch or nothing of it. */
        BATCHES,
        /** Calls each change done, and never an empty batch. */
        CHANGES,
        OWN_CURSORS,
        HTTP,
        /** Reads and writes the group's record as the Kafka frontend does. */
        KAFKA
    }

    private static final int KEYS = 10;
    private static final long RETRY_MICROS = 300_000;

    final String name;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Kind kind;
    private final Feed feed;
    private final List<String> values;
    private final Consumer<String> log;
    private final List<SimHost> workers = new ArrayList<>();
    private final BitSet processed = new BitSet();

    /** The bad changes for which a command is under way. */
    private final BitSet skipping = new BitSet();

    /** The bad changes whose skip an operator has been told of. */
    private final BitSet skipped = new BitSet();

    private final Map<Integer, Cursor> ownCursors = new HashMap<>();
    private final Map<Integer, Long> epochs = new HashMap<>();

    FailingTeam(SimCluster cluster, Kind kind, Feed feed, List<String> values, Consumer<String> log) {
        this.name = "team-" + kind.name();
        this.cluster = cluster;
        this.random = cluster.random();
        this.kind = kind;
        this.feed = feed;
        this.values = values;
        this.log = log;
        for (int i = kind == Kind.KAFKA ? 1 : random.nextInt(1, 3); i > 0; i--) {
            hire();
        }
    }

    static String keyOf(int number) {
        return "key" + number % KEYS;
    }

    static boolean isBad(String value) {
        return value.startsWith("bad");
    }

    void replaceAWorker() {
        replace(cluster.pick(workers));
    }

    boolean isFinished() {
        return unprocessed().findAny().isEmpty();
    }

    @Override
    public String toString() {
        return name + " lacks " + unprocessed().boxed().toList() + ", and has skipped " + skipped;
    }

    private IntStream unprocessed() {
        return IntStream.range(0, values.size()).filter(i -> !processed.get(i) && !isBad(values.get(i)));
    }

    private void replace(SimHost worker) {
        workers.remove(worker);
        cluster.world.schedule(0, worker::crash);
        hire();
    }

    private void hire() {
        if (kind == Kind.HTTP) {
            SimHttp http = new SimHttp(cluster, name);
            workers.add(http.host);
            http.later(() -> joinOverHttp(http));
            return;
        }
        SimHost host = cluster.newHost(name);
        workers.add(host);
        if (kind == Kind.KAFKA) {
            consumeAsKafka(host);
        } else {
            joinInJava(host);
        }
    }

    private void process(String value) {
        int number = Integer.parseInt(value);
        for (int earlier = number % KEYS; earlier < number; earlier += KEYS) {
            check(
                    processed.get(earlier) || isBad(values.get(earlier)),
                    "A group has skipped a good change, or got it late",
                    name,
                    earlier,
                    number);
        }
        processed.set(number);
    }

    /**
     * Has an operator skip a change. The command may crash, and is repeated only if a worker fails on the change again.
     *
     * @param skippedBefore the skips that were confirmed before the worker asked for its streams
     */
    private void onFailure(String value, SkipOptions options, BitSet skippedBefore) {
        int number = Integer.parseInt(value.substring("bad".length()));
        check(!skippedBefore.get(number), "A group got a change that it had skipped", name, value);
        if (skipping.get(number)) {
            return;
        }
        log.accept(name + " skips " + value);
        skipping.set(number);
        SimHost host = cluster.newHost("operator");
        Runnable end = () -> {
            if (host.isUp()) {
                host.crash();
                skipping.clear(number);
            }
        };
        if (random.nextInt(3) == 0) {
            cluster.world.schedule(random.nextLong(200_000), end);
        }
        Futures.whenDone(
                host.loop(),
                cluster.client(host).groups().skip(name, options.deadLetters(BadChanges.DEAD_LETTERS)),
                outcome -> {
                    check(value.equals(outcome.change().valueText()), "A skip found another change", value, outcome);
                    skipped.set(number, skipped.get(number) || !outcome.passed());
                    cluster.world.schedule(0, end);
                },
                refusal -> {
                    check(refusal.isRetryable(), "A skip was refused for good", name, refusal);
                    cluster.world.schedule(0, end);
                });
    }

    private void joinInJava(SimHost host) {
        GroupOptions options =
                GroupOptions.of(name, feed.name()).startingAt(Start.earliest()).sessionTimeout(Duration.ofSeconds(2));
        if (kind == Kind.OWN_CURSORS) {
            options.ownCursors((stream, epoch) -> {
                epochs.merge(stream, epoch, Math::max);
                return ownCursors.get(stream);
            });
        } else if (kind == Kind.CHANGES) {
            options.manualProgress();
        }
        BitSet skippedBefore = (BitSet) skipped.clone();
        BraidClient client = cluster.client(host);
        persist(host, () -> client.joinAsync(options), worker -> poll(host, worker, skippedBefore));
    }

    private void poll(SimHost host, GroupWorker worker, BitSet skippedBefore) {
        Batch batch = worker.poll();
        if (batch == null) {
            host.loop().schedule(20_000, () -> poll(host, worker, skippedBefore));
        } else {
            work(host, worker, batch, skippedBefore);
        }
    }

    /** A worker that fails either crashes, or tries the batch in its hand again. */
    private void work(SimHost host, GroupWorker worker, Batch batch, BitSet skippedBefore) {
        List<Change> changes = batch.changes();
        List<Change> good =
                changes.stream().takeWhile(change -> !isBad(textOf(change))).toList();
        if (kind == Kind.CHANGES) {
            for (Change change : good) {
                process(textOf(change));
                worker.done(change.cursor());
            }
        }
        if (good.size() < changes.size()) {
            Change bad = changes.get(good.size());
            onFailure(textOf(bad), SkipOptions.change(bad.cursor()), skippedBefore);
            if (random.nextInt(6) == 0 && workers.contains(host)) {
                replace(host);
            } else {
                host.loop().schedule(RETRY_MICROS, () -> retry(host, worker, batch, skippedBefore));
            }
            return;
        }
        boolean isFenced = kind == Kind.OWN_CURSORS && epochs.getOrDefault(batch.stream(), 0L) != batch.epoch();
        if (kind != Kind.CHANGES && !good.isEmpty() && !isFenced) {
            good.forEach(change -> process(textOf(change)));
            ownCursors.put(batch.stream(), batch.cursor());
            worker.done(batch.cursor());
        }
        host.loop().execute(() -> poll(host, worker, skippedBefore));
    }

    /** A batch that has gone to another worker meanwhile may show its bad change again, once that worker has passed it. */
    private void retry(SimHost host, GroupWorker worker, Batch batch, BitSet skippedBefore) {
        Futures.whenDone(host.loop(), worker.commit(), saved -> work(host, worker, batch, skippedBefore), refusal -> {
            if (workers.contains(host)) {
                replace(host);
            }
        });
    }

    private void joinOverHttp(SimHttp http) {
        String body = "{\"feed\":\"%s\",\"session\":\"2s\"}".formatted(feed.name());
        http.call("POST /v1/groups/" + name + "/workers", body, joined -> readPage(http, joined));
    }

    private void readPage(SimHttp http, JsonNode last) {
        if (hasRejoined(http, last)) {
            return;
        }
        BitSet skippedBefore = (BitSet) skipped.clone();
        String request = "GET /v1/feeds/%s/changes?group=%s&wait=1s&limit=%d&worker=%s"
                .formatted(
                        feed.name(),
                        name,
                        cluster.pick(List.of(7, 1000)),
                        last.required("worker").asText());
        http.call(request, "", page -> {
            if (hasRejoined(http, page)) {
                return;
            }
            for (JsonNode change : page.required("changes")) {
                String value = change.required("value").asText();
                if (isBad(value)) {
                    onFailure(value, SkipOptions.change(SimHttp.cursorOf(change)), skippedBefore);
                    http.later(() -> readPage(http, last));
                    return;
                }
            }
            page.required("changes")
                    .forEach(change -> process(change.required("value").asText()));
            http.call(
                    "POST /v1/groups/" + name + "/checkpoints",
                    page.required("commit").toString(),
                    committed -> readPage(http, committed));
        });
    }

    private boolean hasRejoined(SimHttp http, JsonNode answer) {
        ErrorCode error = SimHttp.errorIn(answer);
        if (error != null) {
            check(error == ErrorCode.FENCED, "A worker was refused for good", answer);
            joinOverHttp(http);
        }
        return error != null;
    }

    private void consumeAsKafka(SimHost host) {
        BraidClient client = cluster.client(host);
        List<Integer> streams = IntStream.range(0, feed.streams()).boxed().toList();
        List<List<String>> records =
                streams.stream().<List<String>>map(stream -> new ArrayList<>()).toList();
        ReadOptions topic = ReadOptions.feed(feed.name()).streams(streams).firstLayout();
        persist(
                host,
                () -> client.openReader(topic),
                reader -> reader.onReady(() -> {
                    for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                        List<String> partition = records.get(batch.stream());
                        batch.forEach(change -> partition.add(textOf(change)));
                    }
                }));
        resumeAsKafka(host, client, records);
    }

    /** Starts at the committed offsets, and commits up to each partition's next bad record. */
    private void resumeAsKafka(SimHost host, BraidClient client, List<List<String>> records) {
        BitSet skippedBefore = (BitSet) skipped.clone();
        Runnable again = () -> host.loop().schedule(RETRY_MICROS, () -> resumeAsKafka(host, client, records));
        persist(host, () -> client.call(new ReadKafkaGroup(name)), stored -> {
            List<KafkaOffset> offsets = new ArrayList<>();
            for (int stream = 0; stream < records.size(); stream++) {
                List<String> partition = records.get(stream);
                boolean hasCommitted = !stored.offsets().isEmpty();
                int next = hasCommitted ? (int) stored.offsets().get(stream).offset() : 0;
                if (hasCommitted && next < partition.size() && isBad(partition.get(next))) {
                    onFailure(partition.get(next), SkipOptions.offset(stream, next), skippedBefore);
                }
                for (; next < partition.size() && !isBad(partition.get(next)); next++) {
                    process(partition.get(next));
                }
                offsets.add(new KafkaOffset(feed.name(), stream, next, "", feed.identity()));
            }
            // A frontend that is refused reads the record again, and its consumer repeats the commit.
            host.loop()
                    .schedule(
                            random.nextLong(RETRY_MICROS),
                            () -> Futures.whenDone(
                                    host.loop(),
                                    commit(client, offsets),
                                    written -> again.run(),
                                    refusal -> again.run()));
        });
    }

    private CompletableFuture<KafkaGroup> commit(BraidClient client, List<KafkaOffset> offsets) {
        return client.call(new ReadKafkaGroup(name))
                .thenCompose(stored -> client.groups()
                        .change(name, ticket -> new WriteKafkaGroup(name, stored.withOffsets(offsets), ticket)));
    }

    private <T> void persist(SimHost host, Supplier<CompletableFuture<T>> attempt, Consumer<T> next) {
        Futures.whenDone(host.loop(), attempt.get(), next, refusal -> {
            check(refusal.isRetryable(), "A worker was refused for good", name, refusal);
            host.loop().schedule(RETRY_MICROS, () -> persist(host, attempt, next));
        });
    }

    private static String textOf(Change change) {
        return requireNonNull(change.valueText());
    }
}
