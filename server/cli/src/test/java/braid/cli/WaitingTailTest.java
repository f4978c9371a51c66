package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class WaitingTailTest {
    /** The first reader opens and then waits. The second cannot even open. */
    @ParameterizedTest
    @ValueSource(strings = {"1h", "earliest"})
    void tailSaysWhichShardItWaitsForAndThenGoesOn(String start, @TempDir Path folder) throws Exception {
        ClusterPlan plan = ClusterPlan.of(3).withSettings(Map.of("cluster.shards", "1"));
        try (LocalCluster cluster = LocalCluster.up(folder, plan)) {
            Shell shell = new Shell(cluster.address(0));
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            shell.run("put", "orders", "key", "before").succeeded();
            cluster.kill(1);
            cluster.kill(2);
            assertThat(shell.run("put", "orders", "key", "perhaps", "--timeout", "2s")
                            .exitCode())
                    .isNotZero();

            ByteArrayOutputStream out = new ByteArrayOutputStream();
            ByteArrayOutputStream err = new ByteArrayOutputStream();
            Terminal terminal = new Terminal(
                    InputStream.nullInputStream(),
                    new PrintStream(out, true, UTF_8),
                    new PrintStream(err, true, UTF_8),
                    Map.of("BRAID_SERVER", cluster.servers()));
            CompletableFuture<Integer> tail = CompletableFuture.supplyAsync(
                    () -> Braid.run(terminal, "tail", "orders", "--from", start, "--limit", "1"));
            while (!err.toString(UTF_8).toLowerCase(Locale.ROOT).contains("shard 0")) {
                assertThat(tail).as(err.toString(UTF_8)).isNotDone();
                Thread.sleep(50);
            }
            cluster.start(1);
            cluster.start(2);

            assertThat(tail.get()).isZero();
            assertThat(out.toString(UTF_8)).contains("before").hasLineCount(1);
            assertThat(err.toString(UTF_8)).contains("Trying again.");
        }
    }

    @Test
    void tailSaysWhatItWaitsForInAHealthyCluster(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1));
                BraidClient client = BraidClient.connect(cluster.servers())) {
            Shell shell = new Shell(cluster.address(0));
            shell.run("table", "create", "orders", "--partitions", 4, "--streams", 2)
                    .succeeded();
            client.await(client.admin().resize("orders", 1));
            assertThat(shell.run("tail", "orders", "--stream", 1).err()).contains("Stream 1 ends here");

            try (GroupWorker worker = client.join(GroupOptions.of("team", "orders")
                    .startingAt(Start.earliest())
                    .streams(0))) {
                while (worker.obstacle() == null) {
                    worker.poll(Duration.ofMillis(50));
                }
                assertThat(worker.obstacle()).hasMessageContaining("has processed streams [1]");
            }
        }
    }
}
