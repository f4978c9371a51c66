package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * One kind of client, as two processes: one writes to a table, and one reads a feed over it, in a group. The producer
 * takes lines of {@code KEY VALUE}, and the consumer prints {@code PARTITION OFFSET KEY VALUE}.
 */
final class StockClient implements AutoCloseable {
    private static final int KEYS = 50;

    enum Kind {
        JAVA,
        JAVA_CONSUMER_PROTOCOL,
        KCAT,
        PYTHON,
        KAFKAJS;

        List<String> command(String role, String servers, String topic) {
            return switch (this) {
                case JAVA -> Programs.java(JavaClient.class.getName(), role, servers, topic);
                case JAVA_CONSUMER_PROTOCOL ->
                    Programs.java(JavaClient.class.getName(), role, servers, topic, "consumer");
                case PYTHON -> Programs.python("src/test/clients/client.py", role, servers, topic);
                case KAFKAJS -> Programs.node("src/test/clients/client.js", role, servers, topic);
                // Without -E, kcat gives up whenever it has no connection for a moment.
                case KCAT ->
                    role.equals("produce")
                            ? Programs.kcat("-PE", "-b", servers, "-t", topic, "-K ", "-Xenable.idempotence=true")
                            : Programs.kcat(
                                    "-Eu",
                                    "-b",
                                    servers,
                                    "-Xauto.offset.reset=earliest",
                                    "-f%p %o %k %s\n",
                                    "-G",
                                    topic,
                                    topic);
            };
        }
    }

    final String feed;

    private final Kind kind;
    private final TestCluster cluster;
    private final Path log;
    private final Process producer;
    private final Process consumer;
    private final Queue<String> lines = new ConcurrentLinkedQueue<>();
    private final AtomicInteger sent = new AtomicInteger();
    private final Map<String, String> byOffset = new HashMap<>();
    private final Map<Integer, Long> nextOffsets = new HashMap<>();
    private final Map<String, Integer> lastValues = new HashMap<>();
    private volatile boolean writing = true;

    StockClient(Kind kind, TestCluster cluster, Path folder) throws IOException {
        this.kind = kind;
        this.cluster = cluster;
        this.feed = "feed-" + kind;
        this.log = folder.resolve(kind + ".log");
        String table = "table-" + kind;
        cluster.createTable(table, 8);
        cluster.braid.await(cluster.braid.admin().createFeed(feed, List.of(table), 8));
        producer = start(kind.command("produce", cluster.servers(), table));
        consumer = start(kind.command("consume", cluster.servers(), feed));
        new Thread(this::write).start();
        new Thread(() -> consumer.inputReader(UTF_8).lines().forEach(lines::add)).start();
    }

    /** Waits until something is read that has not been written yet. */
    void awaitProgress() {
        awaitRead(sent.get() + 100);
    }

    /** Stops writing, and checks that every write was acknowledged, saved once and read. */
    void finish() throws InterruptedException {
        writing = false;
        assertThat(producer.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                .as(this::toString)
                .isTrue();
        assertThat(producer.exitValue()).as(this::toString).isZero();
        awaitRead(sent.get());
        assertThat(cluster.readAll(feed).size()).as(this::toString).isEqualTo(sent.get());
    }

    @Override
    public void close() {
        writing = false;
        producer.toHandle().destroyForcibly();
        consumer.toHandle().destroyForcibly();
    }

    @Override
    public String toString() {
        try {
            return kind + ", which said:\n" + Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Process start(List<String> command) throws IOException {
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
    }

    /** Never pauses for long, so that the kill finds batches in flight. */
    private void write() {
        try (PrintStream out = new PrintStream(producer.getOutputStream(), true, UTF_8)) {
            while (writing) {
                int value = sent.getAndIncrement();
                out.println("k" + value % KEYS + " " + value);
                LockSupport.parkNanos(2_000_000);
            }
        }
    }

    private void awaitRead(int count) {
        TestCluster.await(count + " records of " + kind, () -> {
            for (String line = lines.poll(); line != null; line = lines.poll()) {
                check(line);
            }
            assertThat(consumer.isAlive() && (producer.isAlive() || !writing))
                    .as(this::toString)
                    .isTrue();
            return byOffset.size() >= count;
        });
    }

    private void check(String line) {
        String[] fields = line.split(" ", -1);
        String earlier = byOffset.put(fields[0] + " " + fields[1], line);
        if (earlier != null && kind == Kind.KAFKAJS) {
            // After any error its consumer joins again, and goes back to its last commit.
            assertThat(line).isEqualTo(earlier);
            return;
        }
        long offset = nextOffsets.merge(Integer.valueOf(fields[0]), 1L, Long::sum) - 1;
        assertThat(Long.parseLong(fields[1]))
                .as("the offset in '%s' of %s", line, kind)
                .isEqualTo(offset);
        int value = Integer.parseInt(fields[3]);
        Integer last = lastValues.put(fields[2], value);
        assertThat(value)
                .as("the value in '%s' of %s", line, kind)
                .isEqualTo(last == null ? value % KEYS : last + KEYS);
    }
}
