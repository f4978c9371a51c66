package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.local.Ports;
import braid.protocol.AdminProtocol.NodeStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs nodes as an orchestrator does: with no file, each only once the one before is ready, and at changing addresses. */
final class OrchestratedTest {
    private static final int NODES = 3;
    private static final int KEYS = 100;

    @TempDir
    Path folder;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final HttpClient http = HttpClient.newHttpClient();
    private final List<Process> processes = new ArrayList<>();
    private final Process[] running = new Process[NODES];
    private final String[] addresses = new String[NODES];

    @AfterEach
    void stopNodes() {
        threads.shutdownNow();
        processes.forEach(node -> node.destroyForcibly().onExit().join());
    }

    @Test
    @Timeout(180)
    void aClusterFormsAndServesOnWhileEveryNodeChangesItsAddress() throws Exception {
        for (int node = 0; node < NODES; node++) {
            addresses[node] = freeAddress();
        }
        String[] probes = {start(0), start(1), start(2)};
        for (int node = 0; node < NODES; node++) {
            assertThat(awaitReady(node, probes[node])).contains("\"forming\":true", "braid cluster init");
        }
        try (BraidClient operator = BraidClient.connect(addresses[0])) {
            operator.await(operator.admin().initCluster());
        }
        awaitHealthy();

        // These clients are given only the first addresses, and must learn the others.
        try (BraidClient writing = BraidClient.connect(String.join(",", addresses));
                BraidClient reading = BraidClient.connect(String.join(",", addresses))) {
            writing.await(writing.admin().createTable("orders", 64));
            Reader reader = reading.reader(ReadOptions.feed("orders"));
            AtomicBoolean moving = new AtomicBoolean(true);
            CompletableFuture<Integer> written = CompletableFuture.supplyAsync(() -> write(writing, moving), threads);
            CompletableFuture<Void> checked = CompletableFuture.runAsync(() -> check(reader, written), threads);
            for (int node = 0; node < NODES; node++) {
                (node == 1 ? running[node].destroyForcibly() : terminate(running[node])).waitFor();
                addresses[node] = freeAddress();
                awaitReady(node, start(node));
                awaitHealthy();
            }
            moving.set(false);
            checked.get();
            assertThat(writing.await(writing.admin().status()).nodes())
                    .extracting(NodeStatus::address)
                    .containsExactly(addresses);
        }
    }

    /** Writes 0, 1, 2 and so on to the keys in turn, and returns how many. */
    private static int write(BraidClient client, AtomicBoolean goesOn) {
        int count = 0;
        do {
            for (int key = 0; key < KEYS; key++) {
                var unused = client.writer().put("orders", "key" + key, Integer.toString(count++));
            }
            client.await(client.writer().flush());
        } while (goesOn.get());
        return count;
    }

    private static void check(Reader reader, CompletableFuture<Integer> written) {
        int[] rounds = new int[KEYS];
        for (int read = 0; !written.isDone() || read < written.join(); ) {
            Batch batch = reader.poll(Duration.ofMillis(100));
            for (Change change : batch == null ? List.<Change>of() : batch.changes()) {
                int key = Integer.parseInt(change.keyText().substring("key".length()));
                assertThat(change.valueText()).isEqualTo(Integer.toString(rounds[key]++ * KEYS + key));
                read++;
            }
        }
    }

    private static Process terminate(Process node) {
        node.destroy();
        return node;
    }

    /** Returns the first answer of {@code /ready} that says yes. */
    /** Returns the address of the node's probes. */
    private String start(int node) throws IOException {
        String probes = freeAddress();
        Path log = folder.resolve(processes.size() + ".log");
        ProcessBuilder builder = new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "braid.cli.Braid",
                "node",
                "run",
                "--set",
                "id=" + node,
                "--set",
                "data=data" + node);
        builder.environment()
                .putAll(Map.of(
                        "CLASSPATH",
                        System.getProperty("java.class.path"),
                        "BRAID_CONF_LISTEN",
                        addresses[node],
                        "BRAID_CONF_HTTP_LISTEN",
                        probes,
                        "BRAID_CONF_KAFKA_LISTEN",
                        "off",
                        "BRAID_CONF_CLUSTER_FOUNDERS",
                        String.join(",", addresses)));
        running[node] = builder.directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        processes.add(running[node]);
        return probes;
    }

    private String awaitReady(int node, String probes) throws IOException, InterruptedException {
        Path log = folder.resolve(processes.indexOf(running[node]) + ".log");
        HttpRequest ready = HttpRequest.newBuilder(URI.create("http://" + probes + "/ready"))
                .build();
        while (true) {
            assertThat(running[node].isAlive()).as(Files.readString(log)).isTrue();
            HttpResponse<String> answer = http.sendAsync(ready, BodyHandlers.ofString())
                    .exceptionally(closed -> null)
                    .join();
            if (answer != null && answer.statusCode() == 200) {
                return answer.body();
            }
            Thread.sleep(100);
        }
    }

    private void awaitHealthy() {
        try (BraidClient client = BraidClient.connect(String.join(",", addresses))) {
            client.await(client.admin().awaitReady());
        }
    }

    private static String freeAddress() throws IOException {
        return "127.0.0.1:" + Ports.reserveOne();
    }
}
