package braid.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.BraidClient;
import braid.client.Saved;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client's close, which waits and so cannot be simulated, returns only if all that it waited for is saved. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClosingTest {
    @Test
    void closeThrowsIfAWriteFailsWhileItWaits(@TempDir Path folder) throws InterruptedException {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            BraidClient client = BraidClient.builder()
                    .servers(cluster.servers())
                    .timeout(Duration.ofMinutes(1))
                    .build();
            cluster.pause(0);
            CompletableFuture<Saved> write = client.writer().put("missing", "key", "value");
            CompletableFuture<Void> closing = CompletableFuture.runAsync(client::close);
            while (takesWrites(client)) {
                Thread.sleep(1);
            }
            cluster.resume(0);

            assertThatThrownBy(closing::join).hasMessageContaining("writes that have failed");
            assertThat(write).isCompletedExceptionally();
        }
    }

    @Test
    void everyWriteThatWasTakenDuringACloseIsSaved(@TempDir Path folder) throws InterruptedException {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1))) {
            try (BraidClient admin = BraidClient.connect(cluster.servers())) {
                admin.admin().createTable("orders", 16).join();
            }
            for (int round = 0; round < 5; round++) {
                BraidClient client = BraidClient.builder()
                        .servers(cluster.servers())
                        .writeBufferBytes(1 << 20)
                        .timeout(Duration.ofMinutes(1))
                        .build();
                client.writer().put("orders", "first", "").join();
                CountDownLatch writing = new CountDownLatch(1);
                CompletableFuture<List<CompletableFuture<Saved>>> taken =
                        CompletableFuture.supplyAsync(() -> writeUntilRefused(client, writing));
                writing.await();
                client.close();

                assertThat(taken.join().stream().filter(write -> !write.isDone() || write.isCompletedExceptionally()))
                        .isEmpty();
            }
        }
    }

    private static boolean takesWrites(BraidClient client) {
        try {
            var unused = client.writer().put("missing", "key", "value");
            return true;
        } catch (BraidException closed) {
            return false;
        }
    }

    private static List<CompletableFuture<Saved>> writeUntilRefused(BraidClient client, CountDownLatch writing) {
        List<CompletableFuture<Saved>> taken = new ArrayList<>();
        try {
            while (true) {
                taken.add(client.writer().put("orders", "key" + taken.size(), ""));
                writing.countDown();
            }
        } catch (BraidException closed) {
            return taken;
        }
    }
}
