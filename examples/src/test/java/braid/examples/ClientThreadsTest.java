package braid.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The calls that wait, which no simulation can make. A lost wake-up shows as a timeout. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientThreadsTest {
    private static final int THREADS = 4;
    private static final int WRITES = 5000;

    @Test
    void threadsWriteAndReadThroughSmallBuffersAndClosingWakesThem(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(1));
                BraidClient writing = BraidClient.builder()
                        .servers(cluster.servers())
                        .writeBufferBytes(100_000)
                        .build()) {
            writing.admin().createTable("orders", 16).join();
            BraidClient reading = BraidClient.connect(cluster.servers());
            Reader reader = reading.reader(ReadOptions.feed("orders").bufferBytes(2000));
            for (int thread = 0; thread < THREADS; thread++) {
                String key = "thread" + thread;
                new Thread(() -> write(writing, key)).start();
            }

            Map<String, Integer> counts = new TreeMap<>();
            while (counts.values().stream().mapToInt(count -> count).sum() < THREADS * WRITES) {
                Batch batch = reader.poll(Duration.ofDays(1));
                batch.forEach(change ->
                        assertThat(change.valueText()).isEqualTo("" + counts.merge(change.keyText(), 1, Integer::sum)));
            }

            CompletableFuture<Void> polling = CompletableFuture.runAsync(() -> {
                while (true) {
                    assertThat(reader.poll(Duration.ofDays(1))).isEmpty();
                }
            });
            reading.close();
            assertThatThrownBy(polling::join).hasMessageContaining("client was closed");
        }
    }

    private static void write(BraidClient client, String key) {
        for (int i = 1; i <= WRITES; i++) {
            var unused = client.writer().put("orders", key, "" + i);
        }
    }
}
