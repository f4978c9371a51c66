package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.ByteArrayOutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
final class PatientPutTest {
    @Test
    void putWaitsForItsOwnTimeoutAndNotTheLibrarys(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            Shell shell = new Shell(cluster.address(0));
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            cluster.pause(0);
            CompletableFuture<Shell.Result> put =
                    CompletableFuture.supplyAsync(() -> shell.run("put", "orders", "key", "value", "--timeout", "2m"));
            assertThatThrownBy(() -> put.get(20, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            cluster.resume(0);

            assertThat(put.get().succeeded()).contains("Saved in orders");
        }
    }

    @Test
    void putTimesOutThoughItsPipeStaysOpen(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1));
                PipedOutputStream pipe = new PipedOutputStream()) {
            Shell shell = new Shell(cluster.address(0));
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            ByteArrayOutputStream said = new ByteArrayOutputStream();
            PrintStream out = new PrintStream(said, true, UTF_8);
            Terminal terminal =
                    new Terminal(new PipedInputStream(pipe), out, out, Map.of("BRAID_SERVER", cluster.servers()));
            CompletableFuture<Integer> put = CompletableFuture.supplyAsync(
                    () -> Braid.run(terminal, "put", "orders", "--file", "-", "--timeout", "5s"));
            byte[] line = "{\"key\": \"a\", \"value\": \"b\"}\n".getBytes(UTF_8);
            pipe.write(line);
            shell.run("tail", "orders", "--from", "earliest", "--limit", 1).succeeded();

            cluster.kill(0);
            pipe.write(line);

            assertThat(put.get(30, TimeUnit.SECONDS)).isEqualTo(1);
            assertThat(said.toString(UTF_8)).contains("TIMED_OUT");
        }
    }
}
