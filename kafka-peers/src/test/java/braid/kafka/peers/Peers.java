package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three node processes for each test. */
abstract class Peers {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    @TempDir
    Path folder;

    LocalCluster nodes;
    BraidClient braid;

    @BeforeEach
    void startCluster() {
        nodes = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3));
        braid = BraidClient.builder().servers(nodes.servers()).timeout(PATIENCE).build();
        braid.await(braid.admin().awaitReady());
    }

    @AfterEach
    void stopCluster() {
        braid.abort();
        nodes.close();
    }

    String kafkaServers() {
        return IntStream.range(0, 3).mapToObj(nodes::kafkaAddress).collect(Collectors.joining(","));
    }

    /** Prepares a JVM with this one's class path. */
    ProcessBuilder java(String... arguments) {
        ProcessBuilder java = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"));
        java.command().addAll(List.of(arguments));
        return java.directory(folder.toFile()).redirectErrorStream(true);
    }

    static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            assertThat(deadline - System.nanoTime()).as("time left for " + what).isPositive();
            Thread.sleep(50);
        }
    }
}
