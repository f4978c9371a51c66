package braid.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Partitioner;
import braid.model.TopicPolicy;
import braid.protocol.CompactedProtocol.ReadPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreatePartitionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's own admin client deletes topics and records, and adds partitions. */
class TopicAdminTest extends ClusterFixture {
    @Test
    void aDeletedTopicIsGoneAtOnceAndItsNameCanBeUsedAgain() throws Exception {
        try (Admin admin = cluster.admin()) {
            create(admin, "short", 2);
            send("short", 1, 3);
            cluster.braid.await(cluster.braid.admin().createFeed("view", List.of("short"), 1));
            assertThatThrownBy(() -> admin.deleteTopics(List.of("short")).all().get())
                    .hasCauseInstanceOf(PolicyViolationException.class)
                    .hasMessageContaining("1 other feed");

            admin.deleteTopics(List.of("view")).all().get();
            admin.deleteTopics(List.of("short")).all().get();

            assertThat(admin.listTopics().names().get()).doesNotContain("short", "view");
            assertThatThrownBy(() -> admin.deleteTopics(List.of("short")).all().get())
                    .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
            create(admin, "short", 2);
            assertThat(offset(admin, new TopicPartition("short", 1), OffsetSpec.latest()))
                    .isZero();
        }
    }

    @Test
    void addedPartitionsReachEveryRunningReader() throws Exception {
        try (Admin admin = cluster.admin();
                var group = cluster.consumer("group.id", "growing", "metadata.max.age.ms", 200)) {
            create(admin, "growing", 3);
            cluster.braid.await(cluster.braid.admin().setPartitioner("growing", Partitioner.ANY));
            cluster.braid.await(cluster.braid.admin().createFeed("over-growing", List.of("growing"), 2));
            group.subscribe(List.of("growing"));
            TestCluster.await(
                    "an assignment",
                    () -> group.poll(Duration.ofMillis(50)).isEmpty()
                            && !group.assignment().isEmpty());
            try (Reader whole = cluster.braid.reader(ReadOptions.feed("growing").from(Start.earliest()))) {
                send("growing", 2, 5);
                assertThat(TestCluster.take(group, 5)).hasSize(5);
                assertThat(cluster.readAll("over-growing")).hasSize(5);

                admin.createPartitions(
                                Map.of("growing", NewPartitions.increaseTo(99)),
                                new CreatePartitionsOptions().validateOnly(true))
                        .all()
                        .get();
                admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(14)))
                        .all()
                        .get();
                for (int partition = 0; partition < 14; partition++) {
                    assertThat(send("growing", partition, 2)).isEqualTo(partition == 2 ? 6 : 1);
                }

                assertThat(TestCluster.take(group, 28))
                        .hasSize(28)
                        .allMatch(record -> record.value().equals("for " + record.partition()));
                assertThat(cluster.readAll("over-growing")).hasSize(33);
                List<Change> changes = new ArrayList<>();
                TestCluster.await("all changes", () -> {
                    Optional.ofNullable(whole.poll()).ifPresent(batch -> batch.forEach(changes::add));
                    return changes.size() == 33;
                });
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aTopicWhoseKeysWouldMoveGrowsOnlyIfItsOwnerAcceptsThat(int partitions) throws Exception {
        String keyed = "keyed" + partitions;
        try (Admin admin = cluster.admin();
                var producer = cluster.producer()) {
            create(admin, keyed, partitions);
            for (int key = 0; key < 5; key++) {
                producer.send(new ProducerRecord<>(keyed, "key" + key, "")).get();
            }
            assertThatThrownBy(() -> grow(admin, keyed, 5))
                    .hasCauseInstanceOf(InvalidPartitionsException.class)
                    .hasMessageContaining("--partitioner any");

            cluster.braid.await(cluster.braid.admin().setPartitioner(keyed, Partitioner.ANY));
            grow(admin, keyed, 5);
            assertThat(send(keyed, 4, 1)).isZero();
        }
    }

    @Test
    void aTopicGrowsWhileItIsEmptyOrHasNoKeysAndThenHoldsKeysToItsNewSize() throws Exception {
        try (Admin admin = cluster.admin();
                var producer = cluster.producer()) {
            create(admin, "keyless", 1);
            grow(admin, "keyless", 2);
            producer.send(new ProducerRecord<>("keyless", "")).get();
            grow(admin, "keyless", 7);
        }
        try (var producer = cluster.producer()) {
            for (int key = 0; key < 100; key++) {
                producer.send(new ProducerRecord<>("keyless", "key" + key, "")).get();
            }
            assertThatThrownBy(() -> send("keyless", 6, 1)).hasMessageContaining("places keys by murmur2");
        }
    }

    @Test
    void aNameMayBeAsLongAsOnKafka() throws Exception {
        String name = "n".repeat(249);
        try (Admin admin = cluster.admin();
                var group = cluster.consumer("group.id", "long", "auto.offset.reset", "earliest")) {
            create(admin, name, 1);
            send(name, 0, 1);
            group.subscribe(List.of(name));
            assertThat(TestCluster.take(group, 1)).hasSize(1);
            group.commitSync();
            assertThatThrownBy(() -> create(admin, name + "n", 1)).hasCauseInstanceOf(InvalidTopicException.class);
        }
    }

    @Test
    void aShareGroupIsRefusedInSoManyWords() {
        Map<String, Object> settings = Map.of("bootstrap.servers", cluster.servers(), "group.id", "shared");
        try (var consumer = new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of("any"));
            assertThatThrownBy(() -> TestCluster.await(
                            "an error",
                            () -> !consumer.poll(Duration.ofMillis(100)).isEmpty()))
                    .hasMessageContaining("share group");
        }
    }

    @Test
    void aTopicCannotShrinkNorCanAHashedOneGrow() throws Exception {
        try (Admin admin = cluster.admin()) {
            create(admin, "fixed", 3);
            cluster.createTable("hashed", 2);
            for (var asked : List.of(Map.entry("fixed", 3), Map.entry("fixed", 4097), Map.entry("hashed", 4))) {
                assertThatThrownBy(() -> admin.createPartitions(
                                        Map.of(asked.getKey(), NewPartitions.increaseTo(asked.getValue())))
                                .all()
                                .get())
                        .hasCauseInstanceOf(InvalidPartitionsException.class);
            }
        }
    }

    @Test
    void deletedRecordsAreNotServedAndNoConsumerSkipsThemSilently() throws Exception {
        TopicPartition cut = new TopicPartition("cut", 0);
        TopicPartition spared = new TopicPartition("cut", 1);
        try (Admin admin = cluster.admin()) {
            create(admin, "cut", 2);
            send("cut", 0, 10);
            send("cut", 1, 10);
            assertThat(cluster.readAll("cut")).hasSize(20);

            assertThat(deleteBefore(admin, cut, 7)).isEqualTo(7);
            assertThat(deleteBefore(admin, cut, 3)).isEqualTo(7);
            assertThatThrownBy(() -> deleteBefore(admin, cut, 11))
                    .hasCauseInstanceOf(org.apache.kafka.common.errors.OffsetOutOfRangeException.class);

            assertThat(offset(admin, cut, OffsetSpec.earliest())).isEqualTo(7);
            assertThat(offset(admin, spared, OffsetSpec.earliest())).isZero();
            try (var consumer = cluster.consumer("auto.offset.reset", "earliest")) {
                consumer.assign(List.of(cut));
                assertThat(TestCluster.take(consumer, 3))
                        .extracting(ConsumerRecord::offset)
                        .containsExactly(7L, 8L, 9L);
                consumer.seek(cut, 6);
                assertThatThrownBy(() -> TestCluster.take(consumer, 1)).isInstanceOf(RuntimeException.class);
            }
            assertThat(deleteBefore(admin, spared, -1)).isEqualTo(10);
            assertThat(send("cut", 1, 1)).isEqualTo(10);
        }
    }

    @Test
    void anIdNamesOneTopicAndNeverALaterOneOfItsName() throws Exception {
        try (Admin admin = cluster.admin()) {
            Uuid id = admin.createTopics(List.of(new NewTopic("named", 1, (short) 3)))
                    .topicId("named")
                    .get();
            var byId = TopicCollection.ofTopicIds(List.of(id));
            assertThat(admin.describeTopics(byId).allTopicIds().get().values())
                    .extracting(TopicDescription::name)
                    .containsExactly("named");

            admin.deleteTopics(byId).all().get();
            create(admin, "named", 1);

            assertThatThrownBy(() -> admin.deleteTopics(byId).all().get())
                    .hasCauseInstanceOf(UnknownTopicIdException.class);
            assertThatThrownBy(() -> admin.describeTopics(byId).allTopicIds().get())
                    .hasCauseInstanceOf(UnknownTopicIdException.class);
            try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
                var fetch = Wire.fetchOf("", 0, 1000);
                fetch.topics().get(0).setTopicId(id);
                assertThat(((FetchResponseData) wire.call(fetch, 18))
                                .responses()
                                .get(0)
                                .partitions()
                                .get(0)
                                .errorCode())
                        .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
            }
        }
    }

    @Test
    void theGreatestTimestampIsFoundAmongTheRecordsThatAreLeft() throws Exception {
        TopicPartition dated = new TopicPartition("dated", 0);
        try (Admin admin = cluster.admin();
                var producer = cluster.producer()) {
            create(admin, "dated", 1);
            assertThat(offset(admin, dated, OffsetSpec.maxTimestamp())).isEqualTo(-1);
            for (long millis : new long[] {5, Long.MAX_VALUE - 1, 1000, 7001, 7001, 7000}) {
                var unused = producer.send(new ProducerRecord<>("dated", 0, millis, "key", ""));
            }
            producer.flush();
            assertThat(offset(admin, dated, OffsetSpec.maxTimestamp())).isEqualTo(1);

            deleteBefore(admin, dated, 2);

            assertThat(offset(admin, dated, OffsetSpec.maxTimestamp())).isEqualTo(3);
        }
    }

    @Test
    void aNodeTellsItsSettings() throws Exception {
        try (Admin admin = cluster.admin()) {
            var node = new ConfigResource(ConfigResource.Type.BROKER, "1");
            var settings = requireNonNull(
                    admin.describeConfigs(List.of(node)).all().get().get(node));
            assertThat(settings.get("log.retention.ms").value()).isEqualTo("86400000");
            assertThat(settings.get("auto.create.topics.enable").value()).isEqualTo("false");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "compact", "compact,delete"})
    void aRetentionThatAnOperatorHasSetAlsoHoldsForCompactedValues(String firstPolicy) throws Exception {
        String topic = "kept-" + firstPolicy.replace(',', '-');
        long month = Duration.ofDays(30).toMillis();
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = cluster.admin()) {
            admin.createTopics(
                            List.of(new NewTopic(topic, 1, (short) 3).configs(Map.of("cleanup.policy", firstPolicy))))
                    .all()
                    .get();
            var operator = cluster.braid.admin();
            cluster.braid.await(operator.previewRetention(topic, month, null).thenCompose(operator::changeRetention));

            var both = new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact,delete"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(resource, firstPolicy.contains(",") ? List.of() : List.of(both)))
                    .all()
                    .get();

            int table = cluster.braid.await(cluster.braid.describe(topic)).id();
            TopicPolicy policy = cluster.braid
                    .await(cluster.braid.call(new ReadPolicy(table)))
                    .policy();
            assertThat(requireNonNull(policy.compaction()).valueMillis()).isEqualTo(month);
            assertThat(policy.valueOf("retention.ms")).contains(Long.toString(month));
        }
    }

    @Test
    void aNameThatKafkaForbidsIsInvalidAndNotMerelyUnknown() {
        try (var producer = cluster.producer()) {
            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>("no such!", "")).get())
                    .hasCauseInstanceOf(InvalidTopicException.class);
        }
    }

    private static void create(Admin admin, String topic, int partitions) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 3)))
                .all()
                .get();
    }

    private static void grow(Admin admin, String topic, int partitions) throws Exception {
        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions)))
                .all()
                .get();
    }

    private static long deleteBefore(Admin admin, TopicPartition partition, long offset) throws Exception {
        return requireNonNull(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                        .lowWatermarks()
                        .get(partition))
                .get()
                .lowWatermark();
    }

    private static long offset(Admin admin, TopicPartition partition, OffsetSpec which) throws Exception {
        return admin.listOffsets(Map.of(partition, which))
                .partitionResult(partition)
                .get()
                .offset();
    }

    /** Returns the offset of the last record. Odd partitions get a producer that is not idempotent. */
    private long send(String topic, int partition, int records) throws Exception {
        try (var producer = cluster.producer("enable.idempotence", partition % 2 == 0)) {
            long last = -1;
            for (int i = 0; i < records; i++) {
                last = producer.send(new ProducerRecord<>(topic, partition, "key", "for " + partition))
                        .get()
                        .offset();
            }
            return last;
        }
    }
}
