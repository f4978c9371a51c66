package braid.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Start;
import braid.kafka.ClusterFixture;
import braid.kafka.Finished;
import braid.kafka.Programs;
import braid.kafka.TestCluster;
import braid.protocol.GroupProtocol.StreamStatus;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock consumers start where an operator has said, whatever their {@code auto.offset.reset}. Each group is named after its topic. */
class DeclaredGroupsTest extends ClusterFixture {
    private static final String PYTHON_READS_ONE = """
            import sys
            from confluent_kafka import Consumer
            consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": sys.argv[2], "auto.offset.reset": sys.argv[3]})
            consumer.subscribe([sys.argv[2]])
            print(consumer.poll(60).offset())
            consumer.close()
            """;

    private static final String KAFKAJS_READS_ONE = """
            const [servers, topic, reset] = process.argv.slice(1);
            const consumer = new (require("kafkajs").Kafka)({ brokers: servers.split(","), logLevel: 0 }).consumer({ groupId: topic });
            consumer.subscribe({ topic, fromBeginning: reset == "earliest" }).then(() => consumer.run({
              eachMessage: async ({ message }) => { console.log(message.offset); process.exit(); },
            }));
            """;

    @ParameterizedTest
    @ValueSource(strings = {"earliest", "latest"})
    void consumersOfEachKindGetWhatCameAfterTheDeclaration(String reset) throws Exception {
        try (var java = member(declaredAfterTenOfTwentyRecords("java-" + reset), reset)) {
            assertThat(TestCluster.take(java, 1).get(0).offset()).isEqualTo(10);
        }
        String python = declaredAfterTenOfTwentyRecords("python-" + reset);
        assertThat(Finished.run(Programs.python("-c", PYTHON_READS_ONE, cluster.servers(), python, reset))
                        .output())
                .isEqualTo("10\n");
        String node = declaredAfterTenOfTwentyRecords("node-" + reset);
        assertThat(Finished.run(Programs.node("-e", KAFKAJS_READS_ONE, cluster.servers(), node, reset))
                        .output())
                .isEqualTo("10\n");
    }

    @Test
    void dashboardThatNeverCommitsGetsOnlyWhatIsNew() {
        cluster.createTable("dashboard", 1);
        cluster.braid.await(cluster.braid.groups().declareClientStart("dashboard"));
        for (int end : List.of(0, 10)) {
            try (var consumer = member("dashboard", "latest")) {
                TestCluster.await("its partition", () -> {
                    assertThat(consumer.poll(Duration.ofMillis(20))).isEmpty();
                    return !consumer.assignment().isEmpty();
                });
                assertThat(consumer.position(new TopicPartition("dashboard", 0)))
                        .isEqualTo(end);
            }
            cluster.write("dashboard", end, end + 10);
        }
    }

    @Test
    void moveOfKafkaJsBeyondTheEndHappensAndSkipsNothing() throws Exception {
        cluster.createTable("moved", 1);
        cluster.write("moved", 0, 10);
        String move = """
                const admin = new (require("kafkajs").Kafka)({ brokers: process.argv[1].split(",") }).admin();
                admin.setOffsets({ groupId: "moved", topic: "moved", partitions: [{ partition: 0, offset: "13" }] })
                  .then(() => process.exit());
                """;

        assertThat(Finished.run(Programs.node("-e", move, cluster.servers())).status())
                .isZero();

        assertThat(cluster.braid.await(cluster.braid.groups().show("moved")).streams())
                .extracting(StreamStatus::offset)
                .containsExactly(13L);
        try (var early = member("moved", "latest")) {
            assertThatThrownBy(() -> TestCluster.take(early, 1)).isInstanceOf(TopicAuthorizationException.class);
        }
        cluster.write("moved", 10, 20);
        try (var late = member("moved", "latest")) {
            assertThat(TestCluster.take(late, 10)).map(ConsumerRecord::offset).startsWith(10L);
        }
    }

    private String declaredAfterTenOfTwentyRecords(String topic) {
        cluster.createTable(topic, 1);
        cluster.write(topic, 0, 10);
        cluster.braid.await(cluster.braid.groups().declare(topic, topic, Start.latest()));
        cluster.write(topic, 10, 20);
        return topic;
    }

    private KafkaConsumer<String, String> member(String topic, String reset) {
        var consumer = cluster.consumer("group.id", topic, "enable.auto.commit", false, "auto.offset.reset", reset);
        consumer.subscribe(List.of(topic));
        return consumer;
    }
}
