package braid.kafka;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic that a Kafka client creates keeps its producers' partitions and order. */
class PinnedTopicsTest extends ClusterFixture {
    /** Each key goes to every partition, with falling timestamps, as in the copy of a topic that has gained partitions. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsAreReadInTheirPartitionInTheOrderSentAtTheAcknowledgedOffset(boolean idempotent) throws Exception {
        String topic = create("sent-" + idempotent, 5);
        List<ProducerRecord<String, String>> sent = IntStream.range(0, 5_000)
                .mapToObj(i -> new ProducerRecord<>(topic, i % 5, 1_000_000L - i, "key" + i % 7, "" + i))
                .toList();
        List<String> reported = new ArrayList<>();
        try (var producer = cluster.producer("enable.idempotence", idempotent, "batch.size", 300)) {
            for (Future<RecordMetadata> report :
                    sent.stream().map(producer::send).toList()) {
                reported.add(reported.size() + " at " + report.get().partition() + "/"
                        + report.get().offset());
            }
        }

        List<ConsumerRecord<String, String>> read = cluster.readAll(topic);

        assertThat(read.stream()
                        .collect(groupingBy(ConsumerRecord::partition, mapping(ConsumerRecord::value, toList()))))
                .isEqualTo(sent.stream()
                        .collect(groupingBy(ProducerRecord::partition, mapping(ProducerRecord::value, toList()))));
        assertThat(read.stream()
                        .map(each -> each.value() + " at " + each.partition() + "/" + each.offset())
                        .sorted()
                        .toList())
                .isEqualTo(reported.stream().sorted().toList());
    }

    @Test
    void putIsRefusedWithTheRemedyAndTheWriterGoesOn() throws Exception {
        String topic = create("for-kafka", 2);
        cluster.createTable("for-all", 2);

        for (int put = 0; put < 2; put++) { // The writer looks the table up during the first.
            assertThatThrownBy(() -> cluster.braid.await(cluster.braid.writer().put(topic, "key", "value")))
                    .hasMessageContainingAll("partitioned by its producers", "braid table create");
        }
        cluster.braid.await(cluster.braid.writer().put("for-all", "key", "value"));

        assertThatThrownBy(() -> cluster.braid.await(cluster.braid.writer().flush()))
                .hasMessageContaining(topic);
        assertThat(cluster.readAll(topic)).isEmpty();
        assertThat(cluster.readAll("for-all")).hasSize(1);
    }

    /** This is what kafka-go's default writer does. It has reported each record as sent, and would hear no refusal. */
    @Test
    void hashedTableKeepsTheRecordsOfAProducerWithoutAcksThatSpreadsAKey() throws Exception {
        cluster.createTable("spread", 4);
        try (var producer = cluster.producer("enable.idempotence", false, "acks", "0")) {
            for (int i = 0; i < 400; i++) {
                producer.send(new ProducerRecord<>("spread", i % 4, 1_000L, "key" + i % 7, "" + i))
                        .get();
            }
            TestCluster.await("every record", () -> cluster.readAll("spread").size() == 400);
        }
    }

    private String create(String topic, int partitions) throws Exception {
        try (var admin = cluster.admin()) {
            admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 3)))
                    .all()
                    .get();
        }
        return topic;
    }
}
