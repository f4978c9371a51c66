package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.Position;
import braid.model.View;
import braid.wire.Bytes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The smallest node serves as many subscriptions as it admits, even if each is of a view of its own. */
final class SubscriptionLimitTest {
    private static final int LIMIT = 8192;
    private static final int CLIENTS = 4;

    @Test
    @Timeout(120)
    void everySubscriptionUpToTheLimitGetsItsChanges(@TempDir Path folder) throws Exception {
        ClusterPlan plan =
                ClusterPlan.of(1).withJavaOptions(List.of("-Xms224m", "-Xmx256m", "-XX:ActiveProcessorCount=2"));
        List<BraidClient> clients = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.up(folder, plan);
                BraidClient writer = BraidClient.connect(cluster.servers())) {
            Feed table = writer.await(writer.admin().createTable("orders", LIMIT));
            List<Reader> readers = new ArrayList<>();
            for (int i = 0; i < CLIENTS; i++) {
                clients.add(BraidClient.connect(cluster.servers()));
                List<Cursor> starts = IntStream.range(i * LIMIT / CLIENTS, (i + 1) * LIMIT / CLIENTS)
                        .mapToObj(
                                partition -> new Cursor(table.identity(), View.partition(partition), Position.START, 0))
                        .toList();
                readers.add(clients.get(i).reader(ReadOptions.feed("orders").from(Start.after(starts))));
            }

            for (String value : List.of("while they open", "once they are open")) {
                writeToEveryPartition(writer, table, value);
                expectEverywhere(readers, value);
            }
            Reader oneMore = writer.reader(ReadOptions.feed("orders").partition(0));
            while (oneMore.obstacle() == null) {
                assertThat(oneMore.poll(Duration.ofMillis(100))).isNull();
            }
            assertThat(oneMore.obstacle()).hasMessageContaining("limit of " + LIMIT + " subscriptions");
            assertThat(cluster.running()).as(Files.readString(cluster.log(0))).containsExactly(0);
        } finally {
            clients.forEach(BraidClient::abort);
        }
    }

    @Test
    @Timeout(120)
    void aReaderBeyondItsConnectionsLimitWaitsAndFailsNoOther(@TempDir Path folder) {
        ClusterPlan plan = ClusterPlan.of(1).withJavaOptions(List.of("-Xms224m", "-Xmx1g"));
        try (LocalCluster cluster = LocalCluster.up(folder, plan);
                BraidClient client = BraidClient.connect(cluster.servers())) {
            Feed table = client.await(client.admin().createTable("orders", LIMIT));
            List<Cursor> starts = IntStream.range(0, LIMIT)
                    .mapToObj(partition -> new Cursor(table.identity(), View.partition(partition), Position.START, 0))
                    .toList();
            Reader first = client.reader(ReadOptions.feed("orders").from(Start.after(starts)));
            Reader second = client.reader(ReadOptions.feed("orders").from(Start.after(starts)));

            Reader oneMore = client.reader(ReadOptions.feed("orders").from(Start.after(starts.get(0))));
            while (oneMore.obstacle() == null) {
                assertThat(oneMore.poll(Duration.ofMillis(100))).isNull();
            }

            client.await(client.writer().put("orders", "key", "value"));
            while (first.poll() != null) {}
            second.close();
            assertThat(oneMore.poll(Duration.ofSeconds(60))).isNotNull();
        }
    }

    private static void writeToEveryPartition(BraidClient client, Feed table, String value) {
        BitSet written = new BitSet();
        for (int key = 0, left = LIMIT; left > 0; key++) {
            int partition = table.tables().get(0).partitionOf(Bytes.utf8("key" + key));
            if (!written.get(partition)) {
                written.set(partition);
                left--;
                var unused = client.writer().put("orders", "key" + key, value);
            }
        }
        client.await(client.writer().flush());
    }

    private static void expectEverywhere(List<Reader> readers, String value) {
        BitSet seen = new BitSet();
        for (Reader reader : readers) {
            for (int count = 0; count < LIMIT / CLIENTS; ) {
                Batch batch = reader.poll(Duration.ofSeconds(60));
                assertThat(batch).as("%s", reader.obstacle()).isNotNull();
                for (Change change : batch) {
                    assertThat(change.valueText()).isEqualTo(value);
                    seen.set(change.partition());
                    count++;
                }
            }
        }
        assertThat(seen.cardinality()).isEqualTo(LIMIT);
    }
}
