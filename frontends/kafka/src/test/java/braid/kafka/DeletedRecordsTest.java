package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import braid.model.Partitioner;
import braid.model.TableRetention;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedRecordsTest {
    /** The tables keep their changes for a day. A neighbour with the cluster's short retention makes their file end soon. */
    @Test
    void deletedRecordsAreTrimmedAndOthersAreNot(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = new TestCluster(folder, Map.of("retention", "8s"));
                Admin admin = cluster.admin();
                var producer = cluster.producer()) {
            for (String topic : List.of("partly", "wholly")) {
                cluster.braid.await(cluster.braid
                        .admin()
                        .keeping(TableRetention.of(Duration.ofDays(1)))
                        .createPinnedTable(topic, 30, Partitioner.ANY));
                producer.send(new ProducerRecord<>(topic, 1, "first", "")).get();
                producer.send(new ProducerRecord<>(topic, 0, "second", "")).get();
            }
            cluster.braid.await(cluster.braid.admin().createPinnedTable("brief", 30));
            producer.send(new ProducerRecord<>("brief", 0, null, "")).get();
            RecordsToDelete all = RecordsToDelete.beforeOffset(-1);
            admin.deleteRecords(Map.of(new TopicPartition("partly", 0), all, new TopicPartition("wholly", 0), all))
                    .all()
                    .get();
            admin.deleteRecords(Map.of(new TopicPartition("wholly", 1), all))
                    .all()
                    .get();

            TestCluster.await("the trim", () -> keptIn(cluster, "wholly") == 0);
            assertThat(keptIn(cluster, "partly")).isEqualTo(2);
            assertThat(producer.send(new ProducerRecord<>("wholly", 0, "third", ""))
                            .get()
                            .offset())
                    .isEqualTo(1);
        }
    }

    @Test
    void aWriteSaysWhereItsPartitionBeginsAndCreatesItsTopicIfTheClusterAllowsThat(@TempDir Path folder)
            throws Exception {
        try (TestCluster cluster = new TestCluster(folder, Map.of("cluster.create.topics", "true"));
                Admin admin = cluster.admin();
                var producer = cluster.producer();
                var careful = cluster.consumer("allow.auto.create.topics", false);
                Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(careful.partitionsFor("misspelt")).isEmpty();
            producer.send(new ProducerRecord<>("named", 0, null, "first")).get();
            assertThat(admin.listTopics().names().get()).containsExactly("named");

            var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
            var batch = new PartitionProduceData()
                    .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
            request.topicData().add(new TopicProduceData().setName("named").setPartitionData(List.of(batch)));
            LongSupplier start = () -> ((ProduceResponseData) assertDoesNotThrow(() -> wire.call(request, 9)))
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .get(0)
                    .logStartOffset();
            TestCluster.await("the start", () -> start.getAsLong() == 0);
            admin.deleteRecords(Map.of(new TopicPartition("named", 0), RecordsToDelete.beforeOffset(2)))
                    .all()
                    .get();
            TestCluster.await("the new start", () -> start.getAsLong() == 2);
        }
    }

    private static long keptIn(TestCluster cluster, String table) {
        var counted = cluster.braid.await(cluster.braid.admin().previewDropTable(table));
        return counted.uncountedShards().isEmpty() ? counted.changes() : -1;
    }
}
