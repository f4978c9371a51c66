package braid.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.TestCluster;
import braid.kafka.Wire;
import braid.local.ClusterPlan;
import braid.protocol.AdminProtocol.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskProducersTest {
    @Test
    void nothingIsAcknowledgedUntilThereIsRoomAndRetriesAreSavedOnce(@TempDir Path folder) throws Exception {
        ClusterPlan plan = ClusterPlan.of(1).withSettings(Map.of("testing.fault.switch", "true"));
        try (TestCluster cluster = new TestCluster(folder, plan);
                var idempotent = cluster.producer("request.timeout.ms", 1_000);
                var plain = cluster.producer("request.timeout.ms", 1_000, "enable.idempotence", false)) {
            cluster.createTable("orders", 1);
            cluster.nodes.setDiskFull(0, true);
            TestCluster.await(
                    "a full disk",
                    () -> cluster.braid.await(cluster.braid.admin().status()).nodes().stream()
                            .allMatch(NodeStatus::diskFull));

            List<Future<?>> sent = List.of(
                    idempotent.send(new ProducerRecord<>("orders", "a", "idempotent")),
                    plain.send(new ProducerRecord<>("orders", "b", "plain")));
            for (var producer : List.of(idempotent, plain)) {
                TestCluster.await(
                        "a retry",
                        () -> producer.metrics().entrySet().stream()
                                .anyMatch(metric -> metric.getKey().name().equals("record-retry-total")
                                        && (double) metric.getValue().metricValue() > 0));
            }
            assertThat(sent).noneMatch(Future::isDone);

            try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
                var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1], new byte[1]));
                assertThat(wire.produce("orders", records)).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
            }
            assertThat(cluster.hasLogged(0, "cannot write to orders: Shard")).isTrue();

            cluster.nodes.setDiskFull(0, false);
            for (Future<?> record : sent) {
                record.get();
            }
            assertThat(cluster.readAll("orders"))
                    .extracting(ConsumerRecord::value)
                    .containsExactlyInAnyOrder("idempotent", "plain");
        }
    }
}
