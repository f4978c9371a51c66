package braid.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.kafka.StockProducer;
import braid.kafka.StockProducer.Library;
import braid.kafka.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of running producers when a cluster goes back in time. */
class ProducerRecoveryTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void producersFailForGoodAfterLostWritesAndNewOnesGoOn(boolean byForce, @TempDir Path folder) throws Exception {
        try (TestCluster cluster = new TestCluster(folder, Map.of("cluster.shards", "1"))) {
            cluster.createTable("orders", 1);
            try (StockProducer java = Library.JAVA.open(cluster, "orders", true);
                    StockProducer librdkafka = Library.LIBRDKAFKA.open(cluster, "orders", true)) {
                List<StockProducer> producers = List.of(java, librdkafka);
                cluster.nodes.kill(2); // So node 0 has the first writes, which it may be alone to keep.
                writeOneEach(producers);
                List.of(0, 1).forEach(cluster.nodes::kill);
                NODES.forEach(cluster.nodes::copyDisk);
                NODES.forEach(cluster.nodes::start);
                writeOneEach(producers);
                goBack(cluster, byForce);

                for (int attempt = 0; attempt < 6; attempt++) {
                    writeOneEach(producers);
                }

                assertThat(java.endedBy).hasMessageContaining("make a new producer");
                for (StockProducer producer : producers) {
                    assertThat(producer.failed).containsExactlyInAnyOrder(2, 3, 4, 5, 6, 7);
                    assertThat(producer.saved).containsExactlyInAnyOrder(0, 1);
                }
            }
            for (Library library : Library.values()) {
                try (StockProducer fresh = library.open(cluster, "orders", true)) {
                    fresh.send("new-" + library, null);
                    fresh.awaitReports();
                    assertThat(fresh.saved).containsExactly(0);
                }
            }
            assertThat(StockProducer.valuesInOrder(cluster, "orders")).containsExactly(0, 0, 0, 0);
        }
    }

    private static void writeOneEach(List<StockProducer> producers) {
        producers.forEach(producer -> producer.send("k" + producers.indexOf(producer), null));
        producers.forEach(StockProducer::awaitReports);
    }

    private static void goBack(TestCluster cluster, boolean byForce) {
        NODES.forEach(cluster.nodes::kill);
        NODES.forEach(cluster.nodes::restoreDisk);
        String history = UUID.randomUUID().toString();
        NODES.forEach(node -> cluster.nodes.nameRestore(node, history));
        if (byForce) {
            cluster.nodes.wipeDisk(1);
            cluster.nodes.wipeDisk(2);
        }
        NODES.forEach(cluster.nodes::start);
        if (byForce) {
            Admin admin = cluster.braid.admin();
            cluster.braid.await(admin.previewRecovery(-1).thenCompose(admin::recover));
            cluster.braid.await(admin.previewRecovery(0).thenCompose(admin::recover));
        }
        cluster.braid.await(cluster.braid.admin().awaitReady());
    }
}
