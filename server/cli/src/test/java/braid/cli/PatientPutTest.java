package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.nio.file.Path;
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
}
