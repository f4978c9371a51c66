package braid.audit.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Clocks;
import braid.audit.record.Event.Content;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Reached;
import braid.audit.record.Event.Refused;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Selection;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Step;
import braid.audit.record.Event.Stream;
import braid.audit.record.Event.Trouble;
import braid.audit.record.Recorder;
import braid.client.BraidClient;
import braid.model.BraidException;
import braid.protocol.AdminProtocol.NodeStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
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

    /** A write to send. The value is null for a delete. */
    record Write(int id, String table, String key, @Nullable String value) {}

    /** A cursor that some reader was given. */
    record Bookmark(Stream stream, String cursor) {}

    /** Where a short read starts: at a cursor, an offset, a time in milliseconds, earliest or latest. */
    record Origin(Role role, String from) {
        Instant time() {
            return Instant.ofEpochMilli(Long.parseLong(from));
        }
    }

    interface Task {
        void run(Random random) throws Exception;
    }

    final Recorder recorder;
    final Login login;
    /** The members. It is replaced when one comes or goes. */
    volatile List<NodeStatus> nodes;

    final String feed;
    final List<String> tables;
    /** The highest number of streams that the feed has had. */
    final AtomicInteger streamsEver = new AtomicInteger(FIRST_STREAMS);

    /** The latest time that any delivered change has had. */
    final AtomicLong latestTime = new AtomicLong();

    volatile boolean writing = true;
    volatile boolean reading = true;
    volatile boolean faulty;

    private final long seed;
    private final long startMillis = System.currentTimeMillis();
    private final AtomicInteger writes = new AtomicInteger();
    private final AtomicInteger acknowledged = new AtomicInteger();
    private final AtomicInteger readers = new AtomicInteger();
    private final Map<String, Set<Integer>> delivered = new ConcurrentHashMap<>();
    private final List<Bookmark> bookmarks = new ArrayList<>();

    Scene(Recorder recorder, long seed, Login login, List<NodeStatus> nodes) {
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
        return login.connect(nodes.stream().map(NodeStatus::address).collect(Collectors.joining(",")), TIMEOUT);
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
        Write write = new Write(writes.getAndIncrement(), table, key, value);
        recorder.add(new Sent(now(), writer, content(Integer.toString(write.id()), table, key, value)));
        return write;
    }

    void acknowledged(Write write, int partition, long sequence) {
        recorder.add(new Acknowledged(now(), write.id(), partition, sequence));
        acknowledged.incrementAndGet();
    }

    boolean isAllAcknowledged() {
        return acknowledged.get() == writes.get();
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

    /** Records a follower of a part of the feed. The run does not wait for it, beyond its quiet spell. */
    String openPart(String reader, Selection selection) {
        recorder.add(selection);
        recorder.add(new Opened(now(), now(), reader, Role.FOLLOWER, ""));
        return reader;
    }

    /** Records a short read whose start has just been fixed, and returns a name for it. */
    String openShort(String how, long askedAt, Origin origin) {
        String reader = how + "#" + readers.incrementAndGet();
        recorder.add(new Opened(now(), askedAt, reader, origin.role(), origin.from()));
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
        return delivered.values().stream().allMatch(ids -> ids.size() >= acknowledged.get());
    }

    void reached(String reader, Stream stream, String cursor) {
        recorder.add(new Reached(reader, stream, cursor));
    }

    /** Offers a recorded cursor to those who resume, through any door. */
    synchronized void keep(Stream stream, String cursor) {
        bookmarks.add(new Bookmark(stream, cursor));
    }

    /** Returns one of the newest cursors, or one of any age. */
    Bookmark anyBookmark(Random random) {
        await(Duration.ofDays(1), this::hasBookmarks);
        synchronized (this) {
            int span = random.nextInt(3) == 0 ? bookmarks.size() : Math.min(bookmarks.size(), 200);
            return bookmarks.get(bookmarks.size() - 1 - random.nextInt(span));
        }
    }

    private synchronized boolean hasBookmarks() {
        return !bookmarks.isEmpty();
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
