package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.TableRetention;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What Kafka's own client sees of a table's retention, and of its drop. */
class DroppedTableTest {
    @Test
    void aProducerGoesOnAfterOneOfItsTopicsIsDroppedUnderIt(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = new TestCluster(folder);
                var admin = cluster.admin()) {
            var braid = cluster.braid.admin();
            cluster.createTable("orders", 2);
            cluster.braid.await(
                    braid.keeping(TableRetention.of(Duration.ofHours(1))).createTable("clicks", 100, "", 2));
            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "clicks");
            assertThat(admin.describeConfigs(List.of(topic))
                            .all()
                            .get()
                            .get(topic)
                            .get("retention.ms")
                            .value())
                    .isEqualTo("3600000");

            var producer = cluster.producer();
            try {
                producer.send(new ProducerRecord<>("clicks", "first", "old")).get();
                var drop = braid.previewDropTable("clicks").thenCompose(braid::dropTable);
                int orders = 0;
                while (!drop.isDone() && orders < 50_000) {
                    var unused = producer.send(new ProducerRecord<>("clicks", "key" + orders, "old"));
                    unused = producer.send(new ProducerRecord<>("orders", "key" + orders++, "during"));
                }
                drop.get();
                producer.send(new ProducerRecord<>("orders", "last", "after")).get();
                int sent = orders + 1;
                TestCluster.await("all orders", () -> cluster.readAll("orders").size() == sent);
            } finally {
                producer.close(Duration.ZERO);
            }

            TestCluster.await(
                    "the topic to go",
                    () -> admin.describeTopics(List.of("clicks"))
                            .allTopicNames()
                            .toCompletionStage()
                            .handle((found, unknown) -> found == null)
                            .toCompletableFuture()
                            .join());
            cluster.createTable("clicks", 2);
            try (var next = cluster.producer()) {
                next.send(new ProducerRecord<>("clicks", "again", "new")).get();
            }
            try (var consumer = cluster.consumer("auto.offset.reset", "earliest")) {
                consumer.assign(List.of(new TopicPartition("clicks", 0), new TopicPartition("clicks", 1)));
                assertThat(TestCluster.take(consumer, 1))
                        .extracting(ConsumerRecord::key)
                        .containsExactly("again");
            }
        }
    }

    @Test
    void aTopicThatWasOnlyReadIsFoundAnewAfterItsDrop(@TempDir Path folder) throws Exception {
        try (TestCluster cluster = new TestCluster(folder);
                var consumer = cluster.consumer("auto.offset.reset", "earliest")) {
            var braid = cluster.braid.admin();
            cluster.createTable("clicks", 2);
            assertThat(consumer.partitionsFor("clicks")).hasSize(2);

            cluster.braid.await(braid.previewDropTable("clicks").thenCompose(braid::dropTable));
            cluster.createTable("clicks", 3);

            TestCluster.await(
                    "the new topic", () -> consumer.partitionsFor("clicks").size() == 3);
        }
    }
}
