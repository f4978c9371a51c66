package braid.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.AdminProtocol.Shape;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each client writes to a table and reads a feed over it, in a group, while nodes are killed and the feed is
 * reshuffled. A producer takes lines of {@code KEY VALUE}, and a consumer prints {@code PARTITION OFFSET KEY VALUE}.
 */
class StockClientsTest {
    private static final int KEYS = 50;

    enum Client {
        JAVA,
        KCAT,
        PYTHON,
        KAFKAJS;

        List<String> command(String role, String servers, String topic) {
            return switch (this) {
                case JAVA -> Programs.java(JavaClient.class.getName(), role, servers, topic);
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

    @TempDir
    static Path folder;

    static TestCluster cluster;

    private final Queue<String> lines = new ConcurrentLinkedQueue<>();
    private final AtomicInteger sent = new AtomicInteger();
    private final Map<String, String> byOffset = new HashMap<>();
    private final Map<Integer, Long> nextOffsets = new HashMap<>();
    private final Map<String, Integer> lastValues = new HashMap<>();
    private final List<Process> processes = new ArrayList<>();
    private volatile boolean writing = true;

    @BeforeAll
    static void start() {
        cluster = new TestCluster(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void writesAndReadsEachChangeOnceThroughKilledNodesAndReshuffles(Client client) throws Exception {
        String table = "table-" + client;
        String feed = "feed-" + client;
        List<String> produce = client.command("produce", cluster.servers(), table);
        cluster.createTable(table, 8);
        cluster.braid.await(cluster.braid.admin().createFeed(feed, List.of(table), 8));
        try {
            Process producer = start(produce, client);
            Process consumer = start(client.command("consume", cluster.servers(), feed), client);
            CompletableFuture<Void> input = CompletableFuture.runAsync(() -> feed(producer), StockClientsTest::spawn);
            spawn(() -> consumer.inputReader(UTF_8).lines().forEach(lines::add));

            awaitProgress(client);
            // Each in turn, so that the client loses its broker, its coordinator and every intake.
            for (int node = 0; node < 3; node++) {
                cluster.nodes.kill(node);
                awaitProgress(client);
                Shape shape = node == 0 ? new Shape.Share(0, 50, 5) : new Shape.Resize(node == 1 ? 3 : 10);
                cluster.braid.await(cluster.braid.admin().reshape(feed, shape));
                restoreCluster();
            }
            awaitProgress(client);

            writing = false;
            input.join();
            assertThat(producer.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(producer.exitValue()).isZero();
            awaitRead(client, sent.get());
            assertThat(cluster.readAll(feed)).hasSize(sent.get());
        } catch (AssertionError failure) {
            throw new AssertionError(failure.getMessage() + "\n" + Files.readString(logOf(client)), failure);
        } finally {
            writing = false;
            processes.forEach(Process::destroyForcibly);
            restoreCluster();
        }
    }

    private static void restoreCluster() {
        IntStream.range(0, 3).forEach(cluster.nodes::start);
        cluster.braid.await(cluster.braid.admin().awaitReady());
    }

    private static void spawn(Runnable task) {
        new Thread(task).start();
    }

    private static Path logOf(Client client) {
        return folder.resolve(client + ".log");
    }

    private Process start(List<String> command, Client client) throws IOException {
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(logOf(client).toFile()))
                .start();
        processes.add(process);
        return process;
    }

    /** Never pauses for long, so that the kill finds batches in flight. */
    private void feed(Process producer) {
        try (PrintStream out = new PrintStream(producer.getOutputStream(), true, UTF_8)) {
            while (writing) {
                int value = sent.getAndIncrement();
                out.println("k" + value % KEYS + " " + value);
                LockSupport.parkNanos(500_000);
            }
        }
    }

    private void awaitProgress(Client client) {
        awaitRead(client, sent.get() + 500);
    }

    private void awaitRead(Client client, int count) {
        TestCluster.await(count + " records", () -> {
            for (String line = lines.poll(); line != null; line = lines.poll()) {
                check(client, line);
            }
            return byOffset.size() >= count;
        });
    }

    private void check(Client client, String line) {
        String[] fields = line.split(" ", -1);
        String earlier = byOffset.put(fields[0] + " " + fields[1], line);
        if (earlier != null && client == Client.KAFKAJS) {
            // After any error its consumer joins again, and goes back to its last commit.
            assertThat(line).isEqualTo(earlier);
            return;
        }
        long offset = nextOffsets.merge(Integer.valueOf(fields[0]), 1L, Long::sum) - 1;
        assertThat(Long.parseLong(fields[1])).as("the offset in '%s'", line).isEqualTo(offset);
        int value = Integer.parseInt(fields[3]);
        Integer last = lastValues.put(fields[2], value);
        assertThat(value).as("the value in '%s'", line).isEqualTo(last == null ? value % KEYS : last + KEYS);
    }
}
