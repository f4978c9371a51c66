package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Clients that run on while their topic is deleted, and made again. */
class RemadeTopicTest extends ClusterFixture {
    @Test
    void aProducerGoesOnCountingInTheNewTopic() throws Exception {
        cluster.createTable("written", 1);
        try (var producer = cluster.producer()) {
            producer.send(new ProducerRecord<>("written", "key", "old")).get();
            remake("written");

            producer.send(new ProducerRecord<>("written", "key", "new")).get();
        }

        try (var consumer = cluster.consumer("auto.offset.reset", "earliest")) {
            consumer.assign(List.of(new TopicPartition("written", 0)));
            assertThat(TestCluster.take(consumer, 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("new");
        }
    }

    @Test
    void aBatchFromBeforeAProducersFirstInTheNewTopicIsNotAcknowledged() throws Exception {
        cluster.createTable("overtaken", 1);
        remake("overtaken");
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            wire.call(
                    new ApiVersionsRequestData()
                            .setClientSoftwareName("apache-kafka-java")
                            .setClientSoftwareVersion("1"),
                    3);
            long producer = wire.newProducer();
            for (int sequence = 100; sequence < 300; sequence += 20) {
                assertThat(send(wire, producer, sequence)).isEqualTo(Errors.NONE);
            }

            assertThat(send(wire, producer, 100)).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
            assertThat(send(wire, producer, 0)).isEqualTo(Errors.INVALID_RECORD);
        }
    }

    @Test
    void aConnectionThatHasCommittedInTheOldTopicCommitsInTheNewOne() throws Exception {
        TopicPartition partition = new TopicPartition("committed", 0);
        cluster.createTable("committed", 1);
        cluster.write("committed", 0, 1);
        try (var admin = cluster.admin()) {
            admin.alterConsumerGroupOffsets("movers", Map.of(partition, new OffsetAndMetadata(1)))
                    .all()
                    .get();
            remake("committed");
            try (var producer = cluster.producer()) {
                producer.send(new ProducerRecord<>("committed", "key", "new")).get();
            }
            long end = admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                    .partitionResult(partition)
                    .get()
                    .offset();

            admin.alterConsumerGroupOffsets("movers", Map.of(partition, new OffsetAndMetadata(end)))
                    .all()
                    .get();

            assertThat(admin.listConsumerGroupOffsets("movers")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .containsEntry(partition, new OffsetAndMetadata(end));
        }
    }

    @Test
    void aGroupsOffsetsAreListedWithoutThoseOfDeletedTopics() throws Exception {
        TopicPartition kept = new TopicPartition("kept", 0);
        cluster.createTable("kept", 1);
        cluster.createTable("deleted", 1);
        try (var admin = cluster.admin()) {
            var start = new OffsetAndMetadata(0);
            admin.alterConsumerGroupOffsets("billing", Map.of(kept, start, new TopicPartition("deleted", 0), start))
                    .all()
                    .get();

            drop("deleted");

            assertThat(admin.listConsumerGroupOffsets("billing")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .containsOnlyKeys(kept);
        }
    }

    private static Errors send(Wire wire, long producer, int sequence) throws IOException {
        Errors answer;
        do {
            answer = wire.produce("overtaken", Wire.batch(producer, 0, sequence, "at " + sequence));
        } while (answer.exception() instanceof RetriableException);
        return answer;
    }

    private void remake(String table) {
        drop(table);
        cluster.createTable(table, 1);
        awaitOnEachNode(table, Errors.NONE);
    }

    private void drop(String table) {
        var tables = cluster.braid.admin();
        cluster.braid.await(tables.previewDropTable(table).thenCompose(tables::dropTable));
        awaitOnEachNode(table, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }

    private void awaitOnEachNode(String topic, Errors wanted) {
        var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic)));
        TestCluster.await(
                "the news of " + topic,
                () -> IntStream.range(0, cluster.nodes.size()).allMatch(node -> {
                    try (Wire wire = new Wire(cluster.nodes.kafkaAddress(node))) {
                        return ((MetadataResponseData) wire.call(request, 9))
                                        .topics()
                                        .find(topic)
                                        .errorCode()
                                == wanted.code();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }));
    }
}
