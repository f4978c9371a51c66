package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;

/** Groups stand at offset 2 of a partition that has lost its first 7 records. */
class ResetOnExpiryTest extends ClusterFixture {
    @Test
    void byDefaultAConsumerFailsAndTheDoctorAndItsGroupNameTheCause() throws Exception {
        prepare("strict", "stuck");

        assertThatThrownBy(() -> firstOffset("strict", "stuck")).isInstanceOf(TopicAuthorizationException.class);

        TestCluster.await(
                "the doctor's note",
                () -> cluster.braid.await(cluster.braid.call(new Diagnose())).findings().stream()
                        .anyMatch(finding -> finding.ailment() == Ailment.KAFKA_CLIENT_REFUSED
                                && finding.cause().contains("strict-0: Offset 2 was removed by DeleteRecords")));
        assertThat(cluster.braid
                        .await(cluster.braid.groups().show("stuck"))
                        .streams()
                        .toString())
                .contains("DeleteRecords");
    }

    @Test
    void aTopicCanLetAllConsumersResetAndTakeThatBack() throws Exception {
        TopicPartition partition = prepare("lenient", "first", "second");
        cluster.braid.await(cluster.braid.admin().resetOnExpiry("lenient", "", true));

        assertThat(firstOffset("lenient", "first")).isEqualTo(7);
        try (var alone = cluster.consumer("auto.offset.reset", "none")) {
            alone.assign(List.of(partition));
            alone.seek(partition, 2);
            assertThatThrownBy(() -> TestCluster.take(alone, 1)).isInstanceOf(OffsetOutOfRangeException.class);
            assertThat(alone.offsetsForTimes(Map.of(partition, 0L)).values())
                    .extracting(OffsetAndTimestamp::offset)
                    .containsExactly(7L);
        }

        cluster.braid.await(cluster.braid.admin().resetOnExpiry("lenient", "", false));
        assertThatThrownBy(() -> firstOffset("lenient", "second")).isInstanceOf(TopicAuthorizationException.class);
    }

    @Test
    void oneGroupCanBeLetResetWhileTheOthersFail() throws Exception {
        prepare("mixed", "dashboard", "billing");
        cluster.braid.await(cluster.braid.admin().resetOnExpiry("mixed", "dashboard", true));

        assertThat(firstOffset("mixed", "dashboard")).isEqualTo(7);
        assertThatThrownBy(() -> firstOffset("mixed", "billing")).isInstanceOf(TopicAuthorizationException.class);
    }

    private TopicPartition prepare(String topic, String... groups) throws Exception {
        TopicPartition partition = new TopicPartition(topic, 0);
        cluster.createTable(topic, 1);
        cluster.write(topic, 0, 10);
        try (Admin admin = cluster.admin()) {
            for (String group : groups) {
                admin.alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(2)))
                        .all()
                        .get();
            }
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(7)))
                    .all()
                    .get();
        }
        return partition;
    }

    private long firstOffset(String topic, String group) {
        try (var consumer = cluster.consumer("group.id", group, "auto.offset.reset", "earliest")) {
            consumer.subscribe(List.of(topic));
            return TestCluster.take(consumer, 1).get(0).offset();
        }
    }
}
