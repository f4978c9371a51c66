package braid.audit.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Clocks;
import braid.audit.record.Event.Content;
import braid.audit.record.Event.Failed;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Loss;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Reached;
import braid.audit.record.Event.Refused;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Step;
import braid.audit.record.Event.Stopped;
import braid.audit.record.Event.Stream;
import braid.audit.record.Event.Trouble;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.model.BraidException;
import braid.protocol.AdminProtocol.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/** What the clients of one run share: the cluster, the names, the record and the threads. */
final class Scene {
    static final String ID_HEADER = "audit";
    /** The second table is partitioned by the start of its keys, up to this. */
    static final String DELIMITER = "/";

    static final int FIRST_STREAMS = 4;
    static final int MOST_STREAMS = 9;
    static final int PARTITIONS = 2_000;
    /** How long a client waits for a node before it tries another. */
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    private static final Duration FAR_AHEAD = Duration.ofDays(3_650);

    /** A write to send. The value is null for a delete. Only a Kafka producer sends the timestamp. */
    record Write(int id, String table, String key, @Nullable String value, long timestamp) {}

    /** Where a short read starts: at a cursor, an offset, a time in milliseconds, earliest or latest. */
    record Origin(Role role, String from) {
        Instant time() {
            return Instant.ofEpochMilli(Long.parseLong(from));
        }
    }

    interface Task {
        void run(Random random) throws Exception;
    }

    interface Reading {
        void run() throws IOException, InterruptedException;
    }

    interface ReaderTask {
        void run(String reader, int thread, Random random) throws IOException, InterruptedException;
    }

    final Recorder recorder;
    final AuditLogin login;
    /** The members. It is replaced when one comes or goes. */
    volatile List<NodeStatus> nodes;

    final String feed;
    final List<String> tables;
    /** The highest number of streams that the feed has had. */
    final AtomicInteger streamsEver = new AtomicInteger(FIRST_STREAMS);

    /** How many writes have met a final error. */
    final AtomicInteger failures = new AtomicInteger();

    /** The latest time that any delivered change has had. */
    final AtomicLong latestTime = new AtomicLong();

    /** Cursors and Kafka offsets that were given out, for those who resume. */
    final Bookmarks cursors = new Bookmarks();

    final Bookmarks offsets = new Bookmarks();

    /** When an HTTP group last came to a hand-off or lost a worker. It then reads on, though it has had every change. */
    volatile long httpGroupsBehindAt;

    volatile boolean writing = true;
    volatile boolean reading = true;
    volatile boolean faulty;

    private final long seed;
    private final long startMillis = System.currentTimeMillis();
    private final AtomicInteger writes = new AtomicInteger();
    private final ConcurrentSkipListSet<Integer> unanswered = new ConcurrentSkipListSet<>();
    /** The acknowledged writes that readers are waited for. */
    private final Set<Integer> owed = ConcurrentHashMap.newKeySet();

    private final Map<String, Set<Integer>> delivered = new ConcurrentHashMap<>();

    Scene(Recorder recorder, long seed, AuditLogin login, List<NodeStatus> nodes) {
        this.login = login;
        this.recorder = recorder;
        this.seed = seed;
        this.nodes = nodes;
        this.feed = "audit-" + startMillis;
        this.tables = List.of(feed + "-a", feed + "-b");
    }

    long now() {
        return recorder.now();
    }

    /** Returns the name of a feed over some keys of the second table. */
    String prefixFeed() {
        return feed + "-prefixes";
    }

    /** Picks how a short read starts. */
    Origin anyOrigin(Random random, String cursor) {
        return switch (random.nextInt(5)) {
            case 0 -> new Origin(Role.LATEST, "");
            case 1 -> new Origin(Role.TIMED, Long.toString(anyTime(random)));
            case 2 -> new Origin(Role.EARLIEST, "");
            default -> new Origin(Role.RESUMED, cursor);
        };
    }

    /** Picks a time in the last second, at any point of the run, or seldom years ahead. */
    private long anyTime(Random random) {
        long now = System.currentTimeMillis();
        if (random.nextInt(20) == 0) {
            return now + FAR_AHEAD.toMillis();
        }
        return now - random.nextLong(random.nextBoolean() ? 1_000 : now - startMillis);
    }

    /** Records how wrong the nodes' clocks may be from now on. */
    void allowClockError(Duration error) {
        recorder.add(new Clocks(now(), System.currentTimeMillis(), error.toMillis()));
    }

    NodeStatus anyNode(Random random) {
        List<NodeStatus> members = nodes;
        return members.get(random.nextInt(members.size()));
    }

    BraidClient connect() {
        return connect(TIMEOUT);
    }

    BraidClient connect(Duration timeout) {
        return login.connect(nodes.stream().map(NodeStatus::address).collect(Collectors.joining(",")), timeout);
    }

    String kafkaServers() {
        return nodes.stream().map(NodeStatus::kafka).collect(Collectors.joining(","));
    }

    /** Runs a task on its own thread, with random numbers that depend on the seed and its name. */
    Thread spawn(String name, Task task) {
        Thread thread = new Thread(
                () -> {
                    try {
                        task.run(new Random(new Random(seed).nextLong() ^ name.hashCode()));
                    } catch (Exception | AssertionError failure) {
                        trouble(name, failure.toString());
                    }
                },
                name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    void step(String what) {
        recorder.add(new Step(now(), what));
        System.out.printf("%6.1f s  %s%n", now() / 1000.0, what);
    }

    void trouble(String client, String message) {
        recorder.add(new Trouble(now(), client, message));
    }

    void refused(String client, BraidException e) {
        recorder.add(
                new Refused(now(), client, e.code().name(), e.isRetryable(), e.retryAfterMillis(), e.getMessage()));
    }

    /** Repeats a call of the client library while it is refused with a retry hint. */
    <T> T retrying(String client, Supplier<T> call) {
        while (true) {
            try {
                return call.get();
            } catch (BraidException e) {
                if (!e.isRetryable()) {
                    throw e;
                }
                refused(client, e);
                sleep(e.retryAfterMillis());
            }
        }
    }

    /** Makes up a write, and records it as sent. All writers share the keys, of which a few are hot. */
    Write newWrite(String writer, String table, Random random) {
        int number = random.nextInt(random.nextBoolean() ? 20 : 300);
        String key = "clé-" + number / 2 + DELIMITER + number % 2;
        byte[] bytes = new byte[random.nextInt(random.nextInt(500) == 0 ? 150_000 : 600)];
        random.nextBytes(bytes);
        String value = random.nextInt(20) == 0 ? null : Base64.getEncoder().encodeToString(bytes);
        Write write = new Write(writes.getAndIncrement(), table, key, value, System.currentTimeMillis());
        unanswered.add(write.id());
        recorder.add(
                new Sent(now(), writer, content(Integer.toString(write.id()), table, key, value), write.timestamp()));
        return write;
    }

    void acknowledged(int id, int partition, long sequence) {
        recorder.add(new Acknowledged(now(), id, partition, sequence));
        owed.add(id);
        unanswered.remove(id);
    }

    void failed(int id, String code) {
        recorder.add(new Failed(now(), id, code));
        failures.incrementAndGet();
        unanswered.remove(id);
    }

    boolean isAllAnswered() {
        return unanswered.isEmpty();
    }

    /** Waits until the writes that have been sent so far have their answers, and returns whether they do. */
    boolean awaitAnswers(Duration limit) {
        int sent = writes.get();
        return await(limit, () -> unanswered.lower(sent) == null);
    }

    /** Records a loss that is over now. Readers are no longer waited for to get what came before. */
    void lost(boolean restore, long complete, long from, long until, long commanded, long done) {
        recorder.add(new Loss(restore, complete, from, until, commanded, done, now()));
        owed.clear();
    }

    static Content content(String id, String table, String key, @Nullable String value) {
        if (value == null) {
            return new Content(Integer.parseInt(id), table, key, Event.UNKNOWN);
        }
        CRC32 digest = new CRC32();
        digest.update(value.getBytes(UTF_8));
        return new Content(Integer.parseInt(id), table, key, digest.getValue());
    }

    /** Records a reader that starts at the beginning. */
    String open(String reader, Role role) {
        recorder.add(new Opened(now(), now(), reader, role, ""));
        if (role != Role.REFERENCE) {
            delivered.put(reader, ConcurrentHashMap.newKeySet());
        }
        return reader;
    }

    void got(Got got) {
        recorder.add(got);
        latestTime.accumulateAndGet(got.time(), Math::max);
        Set<Integer> ids = delivered.get(got.reader());
        if (ids != null) {
            ids.add(got.content().id());
        }
    }

    boolean isAllDelivered() {
        return delivered.values().stream().allMatch(ids -> ids.containsAll(owed));
    }

    /** Runs a reader, and records the final error that ends it, if any. */
    void untilStopped(String reader, Stream stream, Reading reading) throws IOException, InterruptedException {
        try {
            reading.run();
        } catch (FinalError error) {
            stopped(reader, stream, error.code, error);
        } catch (TopicAuthorizationException error) {
            stopped(reader, stream, Event.KAFKA_REFUSAL, error);
        } catch (BraidException error) {
            stopped(reader, stream, error.code().name(), error);
        }
    }

    private void stopped(String reader, Stream stream, String code, Exception error) {
        recorder.add(new Stopped(now(), reader, stream, code, String.valueOf(error.getMessage())));
        delivered.remove(reader);
    }

    /** Returns whether a reader's threads should go on. They all end once one has met a final error. */
    boolean isReading(String reader) {
        return reading && delivered.containsKey(reader);
    }

    /** Starts threads that share one reader, which begins at the feed's beginning. */
    void spawnReader(String reader, Role role, int threads, ReaderTask task) {
        open(reader, role);
        for (int i = 0; i < threads; i++) {
            int index = i;
            spawn(
                    reader + "-" + i,
                    random -> untilStopped(reader, Stream.WHOLE, () -> task.run(reader, index, random)));
        }
    }

    void reached(String reader, Stream stream, String cursor) {
        recorder.add(new Reached(reader, stream, cursor));
    }

    static boolean await(Duration limit, BooleanSupplier condition) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            sleep(50);
        }
        return true;
    }

    static void sleep(long millis) {
        long end = System.nanoTime() + millis * 1_000_000;
        for (long left = end - System.nanoTime(); left > 0; left = end - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }
}
