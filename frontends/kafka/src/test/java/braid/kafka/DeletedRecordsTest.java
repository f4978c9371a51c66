package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.TableRetention;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedRecordsTest {
    /** The cluster's short retention only makes files end soon. The table keeps its changes for a day. */
    @Test
    void deletedRecordsAreTrimmedAndOthersAreNot(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = new TestCluster(folder, Map.of("retention", "8s"));
                Admin admin = cluster.admin();
                var producer = cluster.producer()) {
            for (String topic : List.of("partly", "wholly")) {
                cluster.braid.await(
                        cluster.braid.admin().createPinnedTable(topic, 30, TableRetention.of(Duration.ofDays(1))));
                producer.send(new ProducerRecord<>(topic, 1, "first", "")).get();
                producer.send(new ProducerRecord<>(topic, 0, "second", "")).get();
            }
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

    private static long keptIn(TestCluster cluster, String table) {
        var counted = cluster.braid.await(cluster.braid.admin().previewDropTable(table));
        return counted.uncountedShards().isEmpty() ? counted.changes() : -1;
    }
}
