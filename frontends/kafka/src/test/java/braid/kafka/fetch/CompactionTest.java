package braid.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.kafka.ClusterFixture;
import braid.kafka.Finished;
import braid.kafka.Programs;
import braid.kafka.StockClient;
import braid.kafka.TestCluster;
import braid.model.TableRetention;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compacted topics and their settings, as stock clients see them. */
class CompactionTest extends ClusterFixture {
    private static final Map<String, String> COMPACTED_SOON =
            Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1000");

    @Test
    void everyClientReadsEachKeysLastRecordAtItsOffsetAndThenTheHistory(@TempDir Path folder) throws Exception {
        create("prices", COMPACTED_SOON);
        // More than a page of them is left, with a gap before each.
        send("prices", 0, 30_000, i -> "k" + i / 3);
        awaitTrim("prices", 30_000);
        alter("prices", OpType.DELETE, "max.compaction.lag.ms", "");
        send("prices", 30_000, 30_002, i -> "new");
        List<String> expected = Stream.concat(
                        IntStream.range(0, 10_000).mapToObj(key -> "0 %d k%d %1$d".formatted(3 * key + 2, key)),
                        Stream.of("0 30000 new 30000", "0 30001 new 30001"))
                .toList();

        for (StockClient.Kind kind : StockClient.Kind.values()) {
            Path output = folder.resolve(kind.name());
            Process consumer = new ProcessBuilder(kind.command("consume", cluster.servers(), "prices"))
                    .redirectOutput(output.toFile())
                    .start();
            try {
                TestCluster.await(
                        "the records of " + kind,
                        () -> Assertions.contentOf(output.toFile()).contains("new 30001\n"));
            } finally {
                consumer.destroyForcibly().waitFor();
            }
            assertThat(Files.readAllLines(output)).as(kind.name()).isEqualTo(expected);
            try (var admin = cluster.admin()) {
                admin.removeMembersFromConsumerGroup("prices", new RemoveMembersFromConsumerGroupOptions())
                        .all()
                        .get();
                admin.deleteConsumerGroups(List.of("prices")).all().get();
            }
        }
    }

    @Test
    void aGroupThatWasAwayHasALagAndNoErrorAndATimeIsFoundAmongTheValues() throws Exception {
        var partition = new TopicPartition("stock", 0);
        create("stock", COMPACTED_SOON);
        send("stock", 0, 100, i -> "k" + i / 10);
        try (var consumer = cluster.consumer("group.id", "away", "auto.offset.reset", "none")) {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(75)));
            awaitTrim("stock", 100);
            alter("stock", OpType.DELETE, "max.compaction.lag.ms", "");
            send("stock", 100, 103, i -> "new");

            assertThat(cluster.braid
                            .await(cluster.braid.groups().show("away"))
                            .streams()
                            .get(0)
                            .lag()
                            .changes())
                    .isEqualTo(28);
            consumer.assign(List.of(partition));
            assertThat(TestCluster.take(consumer, 6))
                    .map(ConsumerRecord::offset)
                    .containsExactly(79L, 89L, 99L, 100L, 101L, 102L);
            assertThat(consumer.beginningOffsets(List.of(partition))).containsEntry(partition, 0L);
            assertThat(consumer.offsetsForTimes(Map.of(partition, 1_042L))
                            .get(partition)
                            .offset())
                    .isEqualTo(49);
            assertThat(consumer.offsetsForTimes(Map.of(partition, 1_101L))
                            .get(partition)
                            .offset())
                    .isEqualTo(101);
        }
    }

    @Test
    void aTopicThatHasLostRecordsCanBeCompactedFromThereOnAndLaterBeEmptied() throws Exception {
        var partition = new TopicPartition("late", 0);
        create("late", Map.of("retention.ms", "1000", "max.compaction.lag.ms", "1000"));
        send("late", 0, 10, i -> "old" + i);
        awaitTrim("late", 10);
        alter("late", OpType.SET, "cleanup.policy", "compact");
        send("late", 10, 20, i -> "k");
        awaitTrim("late", 20);

        try (var consumer = cluster.consumer()) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            assertThat(consumer.position(partition)).isEqualTo(10);
            assertThat(TestCluster.take(consumer, 1))
                    .map(ConsumerRecord::offset)
                    .containsExactly(19L);
            consumer.seek(partition, 9);
            assertThatThrownBy(() -> TestCluster.take(consumer, 1)).isInstanceOf(KafkaException.class);

            alter("late", OpType.SET, "cleanup.policy", "delete", "retention.ms", "-1");
            consumer.seekToBeginning(List.of(partition));
            assertThat(TestCluster.take(consumer, 1))
                    .map(ConsumerRecord::offset)
                    .containsExactly(19L);
            alter("late", OpType.SET, "retention.ms", "1000");
            TestCluster.await(
                    "the new start",
                    () -> consumer.beginningOffsets(List.of(partition)).get(partition) == 20);
        }
    }

    @Test
    void aCompactedTopicRefusesARecordWithoutAKeyAndTheDeletionOfRecords() throws Exception {
        create("keyed", Map.of("cleanup.policy", "compact"));
        send("keyed", 0, 1, i -> "k");
        var first = Map.of(new TopicPartition("keyed", 0), RecordsToDelete.beforeOffset(1));
        try (var producer = cluster.producer();
                var admin = cluster.admin()) {
            assertThatThrownBy(producer.send(new ProducerRecord<>("keyed", "v"))::get)
                    .hasCauseInstanceOf(InvalidRecordException.class)
                    .hasMessageContaining("needs a key");
            assertThatThrownBy(admin.deleteRecords(first).all()::get)
                    .hasCauseInstanceOf(PolicyViolationException.class);
            alter("keyed", OpType.APPEND, "cleanup.policy", "delete");
            admin.deleteRecords(first).all().get();
        }
        assertThat(ownSettings("keyed")).isEqualTo(Map.of("cleanup.policy", "compact,delete"));
    }

    @Test
    void settingsAreTheTablesRetentionAndLeaveWhatAnOperatorHasSet() throws Exception {
        create("sized", Map.of("retention.bytes", "1000000", "segment.ms", "5"));
        var operator = cluster.braid.admin();
        cluster.braid.await(operator.previewRetention("sized", 7_000L, null).thenCompose(operator::changeRetention));
        alter("sized", OpType.DELETE, "retention.ms", "", "segment.ms", "", "remote.storage.enable", "");
        try (var admin = cluster.admin()) {
            admin.createPartitions(Map.of("sized", NewPartitions.increaseTo(3)))
                    .all()
                    .get();
        }
        assertThat(ownSettings("sized")).isEqualTo(Map.of("retention.bytes", "1000000"));
        assertThat(cluster.braid.await(operator.retentionsOf(List.of("sized"))))
                .containsExactly(new TableRetention(7_000, 3_000_000));

        String replaceAll = """
                import sys
                from confluent_kafka.admin import AdminClient, ConfigResource
                admin = AdminClient({"bootstrap.servers": sys.argv[1]})
                topic = ConfigResource("topic", "sized", {"retention.ms": "-1"})
                admin.alter_configs([topic])[topic].result()""";
        assertThat(Finished.run(Programs.python("-c", replaceAll, cluster.servers()))
                        .status())
                .isZero();
        assertThat(ownSettings("sized")).isEqualTo(Map.of("retention.ms", "-1"));
        assertThat(cluster.braid.await(operator.retentionsOf(List.of("sized"))))
                .containsExactly(new TableRetention(TableRetention.MAX_MILLIS, 0));
    }

    @Test
    void aHashedTableCannotBeCompactedAndItsClientsAreToldHowToGetItsState() throws Exception {
        cluster.createTable("hashed", 1);
        assertThatThrownBy(() -> alter("hashed", OpType.SET, "cleanup.policy", "compact"))
                .hasCauseInstanceOf(InvalidConfigurationException.class)
                .hasMessageContainingAll("--keep latest", "from snapshot");
    }

    private void create(String topic, Map<String, String> settings) throws Exception {
        try (var admin = cluster.admin()) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3).configs(settings)))
                    .all()
                    .get();
        }
    }

    private void alter(String topic, OpType type, String... namesAndValues) throws Exception {
        List<AlterConfigOp> operations = IntStream.range(0, namesAndValues.length / 2)
                .mapToObj(i ->
                        new AlterConfigOp(new ConfigEntry(namesAndValues[2 * i], namesAndValues[2 * i + 1]), type))
                .toList();
        try (var admin = cluster.admin()) {
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), operations))
                    .all()
                    .get();
        }
    }

    private Map<String, String> ownSettings(String topic) throws Exception {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (var admin = cluster.admin()) {
            return admin.describeConfigs(List.of(resource)).all().get().get(resource).entries().stream()
                    .filter(entry -> !entry.isDefault())
                    .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
        }
    }

    /** Each record has its number as its value, and 1,000 more as its timestamp. */
    private void send(String topic, int first, int end, IntFunction<String> keys) {
        try (var producer = cluster.producer()) {
            for (int i = first; i < end; i++) {
                var unused = producer.send(new ProducerRecord<>(topic, 0, 1_000L + i, keys.apply(i), "" + i));
            }
        }
    }

    private void awaitTrim(String topic, int records) {
        var last = new FindOffset(
                cluster.braid.await(cluster.braid.describe(topic)).id(), 0, Goal.OFFSET, records - 1);
        TestCluster.await(
                "the trim",
                () -> cluster.braid
                        .call(last)
                        .handle((found, refusal) -> found == null)
                        .join());
    }
}
