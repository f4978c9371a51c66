package braid.kafka.group;

import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.kafka.ClusterFixture;
import braid.kafka.Finished;
import braid.kafka.Programs;
import braid.kafka.TestCluster;
import braid.kafka.Wire;
import braid.protocol.KafkaProtocol.FindBrokers;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Wherever a consumer starts or resumes, it passes over no record in silence. Each has Kafka's default of "latest". */
class ResumingTest extends ClusterFixture {
    @Test
    void commitBeyondTheEndIsRefusedAndTheGroupMissesNothing() throws Exception {
        TopicPartition partition = tableWithTenRecords("ahead");
        try (var consumer = cluster.consumer("group.id", "ahead");
                var admin = cluster.admin()) {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(10)));
            for (long offset : List.of(11L, 25L, Long.MAX_VALUE)) {
                var beyond = Map.of(partition, new OffsetAndMetadata(offset));
                assertThatThrownBy(() -> consumer.commitSync(beyond)).hasMessageContaining("not within the range");
                assertThatThrownBy(
                                admin.alterConsumerGroupOffsets("ahead", beyond).all()::get)
                        .hasCauseInstanceOf(OffsetOutOfRangeException.class);
            }
        }
        cluster.write("ahead", 10, 30);
        try (var consumer = member("ahead", "ahead")) {
            assertThat(offsets(consumer, 20)).isEqualTo(range(10, 30));
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(25)));
        }
    }

    @Test
    void seekBeyondTheEndStaysAnErrorWhenTheTopicGrowsPastIt() throws IOException {
        tableWithTenRecords("sought");
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(wire.fetch("sought", 25, 1).errorCode()).isNotZero();
            cluster.write("sought", 10, 30);
            assertThat(Errors.forCode(wire.fetch("sought", 25, 1).errorCode()))
                    .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

            assertThat(wire.fetch("sought", 10, 1).records().sizeInBytes()).isPositive();
            assertThat(wire.fetch("sought", 25, 1).records().sizeInBytes()).isPositive();
        }
    }

    @Test
    void seekBeyondTheEndStaysAnErrorForAClientThatConnectsAgain() throws IOException {
        tableWithTenRecords("retried");
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(wire.fetch("retried", 25, 1).errorCode()).isNotZero();
        }
        cluster.write("retried", 10, 30);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(Errors.forCode(wire.fetch("retried", 25, 1).errorCode()))
                    .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThat(wire.fetch("retried", 10, 1).records().sizeInBytes()).isPositive();
            assertThat(wire.fetch("retried", 25, 1).records().sizeInBytes()).isPositive();
        }
    }

    @Test
    void seekBeyondTheEndStaysAnErrorOnAnotherNode() throws IOException {
        tableWithTenRecords("moved");
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(wire.fetch("moved", 25, 1).errorCode()).isNotZero();
        }
        cluster.write("moved", 10, 30);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(1))) {
            assertThat(Errors.forCode(wire.fetch("moved", 25, 1).errorCode()))
                    .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThat(wire.fetch("moved", 10, 1).records().sizeInBytes()).isPositive();
        }
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(2))) {
            assertThat(wire.fetch("moved", 25, 1).records().sizeInBytes()).isPositive();
        }
    }

    @Test
    void seekBeyondTheEndStaysAnErrorThoughAnotherClientOfTheSameNameReads() throws IOException {
        tableWithTenRecords("shared");
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(errorOf(wire, "shared", 25)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        }
        cluster.write("shared", 10, 30);
        try (Wire neighbour = new Wire(cluster.nodes.kafkaAddress(0));
                Wire restarted = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(errorOf(neighbour, "shared", 0)).isEqualTo(Errors.NONE);
            assertThat(errorOf(restarted, "shared", 25)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        }
    }

    @Test
    void andThoughThatClientIsRefusedAnotherOffsetAndSeeksAway() throws IOException {
        tableWithTenRecords("crowded");
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0));
                Wire neighbour = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(errorOf(wire, "crowded", 25)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThat(errorOf(neighbour, "crowded", 9999)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThat(errorOf(neighbour, "crowded", 0)).isEqualTo(Errors.NONE);
        }
        cluster.write("crowded", 10, 30);
        try (Wire restarted = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(errorOf(restarted, "crowded", 25)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        }
    }

    @Test
    void connectionThatOnceReadADroppedFeedTakesASoundOffsetOfTheNewOne() throws IOException {
        tableWithTenRecords("beneath");
        createFeed("passed", "beneath", 1);
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(errorOf(wire, "passed", 5)).isEqualTo(Errors.NONE);
            replaceFeed("passed", "beneath", 1);
            assertThat(errorOf(wire, "passed", LEAST_JUMP + 5)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void groupThatKafkajsResetsToTheEarliestStartsThere() throws Exception {
        tableWithTenRecords("rewound");
        resetWithKafkajs("rewound", true);
        try (var consumer = member("rewound", "rewound")) {
            assertThat(offsets(consumer, 10)).isEqualTo(range(0, 10));
        }
    }

    @Test
    void groupThatKafkajsResetsToTheLatestGetsWhatComesAfterTheReset() throws Exception {
        tableWithTenRecords("forwarded");
        resetWithKafkajs("forwarded", false);
        cluster.write("forwarded", 10, 30);
        try (var consumer = member("forwarded", "forwarded")) {
            assertThat(offsets(consumer, 20)).isEqualTo(range(10, 30));
        }
    }

    @Test
    void offsetOfADroppedFeedCannotBeCommittedToANewOneWithItsName() {
        TopicPartition partition = new TopicPartition("remade", 0);
        tableWithTenRecords("first");
        cluster.createTable("second", 1);
        cluster.write("second", 0, 30);
        createFeed("remade", "first", 1);
        try (var consumer = cluster.consumer("group.id", "remade", "enable.auto.commit", false)) {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(5)));
            replaceFeed("remade", "second", 1);
            var stale = Map.of(partition, new OffsetAndMetadata(10));
            TestCluster.await(
                    "a refusal", () -> catchThrowable(() -> consumer.commitSync(stale)) instanceof KafkaException);
        }
        try (var consumer = member("remade", "remade")) {
            assertThat(offsets(consumer, 30)).isEqualTo(range(LEAST_JUMP, LEAST_JUMP + 30));
            consumer.commitSync();
            assertThat(consumer.committed(Set.of(partition)).get(partition).offset())
                    .isEqualTo(LEAST_JUMP + 30);
        }
    }

    @Test
    void offsetThatAProgramKeptIsRefusedInEveryLaterFeedOfTheName() throws IOException {
        tableWithTenRecords("base");
        createFeed("kept", "base", 1);
        for (int era = 1; era <= 2; era++) {
            replaceFeed("kept", "base", 1);
            try (Wire wire = new Wire(cluster.nodes.kafkaAddress(era))) {
                assertThat(errorOf(wire, "kept", era * LEAST_JUMP + 5)).isEqualTo(Errors.NONE);
                assertThat(errorOf(wire, "kept", (era - 1) * LEAST_JUMP + 5))
                        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            }
        }
    }

    @Test
    void offsetsOfAReusedNameAreDenseFromItsBeginningToItsEnd() {
        tableWithTenRecords("source");
        createFeed("dense", "source", 1);
        replaceFeed("dense", "source", 1);
        TopicPartition partition = new TopicPartition("dense", 0);
        try (var consumer = cluster.consumer()) {
            assertThat(consumer.beginningOffsets(List.of(partition))).containsEntry(partition, LEAST_JUMP);
            assertThat(consumer.endOffsets(List.of(partition))).containsEntry(partition, LEAST_JUMP + 10);
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            assertThat(TestCluster.take(consumer, 10))
                    .map(record -> record.offset() - LEAST_JUMP)
                    .isEqualTo(range(0, 10));
        }
    }

    @Test
    void refusedCommitLeavesTheGroupWhereItIsInTheNewFeed() {
        TopicPartition partition = new TopicPartition("renewed", 0);
        tableWithTenRecords("under");
        createFeed("renewed", "under", 1);
        try (var tool = cluster.consumer("group.id", "renewed", "enable.auto.commit", false)) {
            var stale = Map.of(partition, new OffsetAndMetadata(5));
            tool.commitSync(stale);
            replaceFeed("renewed", "under", 1);
            try (var consumer = member("renewed", "renewed")) {
                TestCluster.take(consumer, 10);
                consumer.commitSync();
            }
            assertThatThrownBy(() -> tool.commitSync(stale)).hasMessageContaining("not within the range");
            try (var reconnected = cluster.consumer("group.id", "renewed", "enable.auto.commit", false)) {
                assertThatThrownBy(() -> reconnected.commitSync(stale)).hasMessageContaining("not within the range");
            }
            assertThat(tool.committed(Set.of(partition)).get(partition).offset())
                    .isEqualTo(LEAST_JUMP + 10);
        }
    }

    @Test
    void memberThatOutlivesItsFeedAndItsConnectionsStartsTheNewFeedFromItsBeginning() throws IOException {
        tableWithTenRecords("old");
        cluster.createTable("new", 1);
        cluster.write("new", 0, 30);
        createFeed("outlived", "old", 1);
        var coordinator = CoordinatorLocator.coordinatorOf(
                cluster.braid.await(cluster.braid.call(new FindBrokers())), "outlived");
        try (var consumer = member("outlived", "outlived", "auto.offset.reset", "earliest");
                Wire reconnected = new Wire(coordinator.address())) {
            TestCluster.take(consumer, 10);
            consumer.commitSync();
            replaceFeed("outlived", "new", 1);
            Errors answer;
            do {
                answer = reconnected.commit(consumer.groupMetadata(), "outlived", 10);
            } while (answer == Errors.UNKNOWN_TOPIC_OR_PARTITION);
            assertThat(answer).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        }
        try (var consumer = member("outlived", "outlived")) {
            assertThat(offsets(consumer, 30)).isEqualTo(range(LEAST_JUMP, LEAST_JUMP + 30));
        }
    }

    @Test
    void groupReadsEveryPartitionOfAFeedThatWasMadeAnewWithMore() {
        cluster.createTable("narrow", 1);
        cluster.write("narrow", 0, 200);
        createFeed("widened", "narrow", 1);
        try (var consumer = cluster.consumer("group.id", "widened")) {
            consumer.commitSync(Map.of(new TopicPartition("widened", 0), new OffsetAndMetadata(200)));
        }
        replaceFeed("widened", "narrow", 4);
        try (var consumer = member("widened", "widened")) {
            assertThat(values(consumer, 200)).containsExactlyInAnyOrderElementsOf(range(0, 200));
        }
    }

    @Test
    void groupGetsWhatWasWrittenToANewTopicBeforeItNoticedTheTopic() {
        tableWithTenRecords("present");
        try (var consumer = member("patient", "present", "metadata.max.age.ms", 200)) {
            consumer.subscribe(List.of("present", "coming"));
            awaitPositions(consumer, 1);
            cluster.createTable("coming", 4);
            cluster.write("coming", 100, 300);
            assertThat(values(consumer, 200)).containsExactlyInAnyOrderElementsOf(range(100, 300));
        }
    }

    /** A consumer that is told "no offset" asks for the end a moment later, and passes over what came in between. */
    @Test
    void groupIsGivenAnOffsetInAnEmptyPartitionAndKeepsIt() throws Exception {
        cluster.createTable("fresh", 4);
        try (var consumer = member("fresh", "fresh");
                var admin = cluster.admin()) {
            awaitPositions(consumer, 4);
            assertThat(consumer.committed(consumer.assignment()).values())
                    .hasSize(4)
                    .containsOnly(new OffsetAndMetadata(0));
            assertThat(admin.listConsumerGroupOffsets("fresh")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .hasSize(4);
        }
    }

    @Test
    void groupThatHasCommittedIsGivenAnOffsetInEveryQuietPartitionOfAllItsTopics() {
        TopicPartition read = tableWithTenRecords("read");
        TopicPartition unread = tableWithTenRecords("unread");
        try (var consumer = member("both", "read")) {
            consumer.subscribe(List.of("read", "unread"));
            awaitPositions(consumer, 2);
            assertThat(consumer.position(unread)).isEqualTo(10);
            consumer.commitSync(Map.of(read, new OffsetAndMetadata(10)));
        }
        try (var consumer = member("both", "unread")) {
            awaitPositions(consumer, 1);
            assertThat(consumer.committed(Set.of(unread)).get(unread)).isEqualTo(new OffsetAndMetadata(0));
        }
    }

    @Test
    void staticMemberThatRestartsGetsWhatCameMeanwhileToATopicWithoutACommit() {
        TopicPartition busy = tableWithTenRecords("busy");
        tableWithTenRecords("idle");
        int generation;
        try (var consumer = member("static", "busy", "group.instance.id", "only")) {
            consumer.subscribe(List.of("busy", "idle"));
            awaitPositions(consumer, 2);
            consumer.commitSync(Map.of(busy, new OffsetAndMetadata(10)));
            generation = consumer.groupMetadata().generationId();
        }
        cluster.write("idle", 10, 30);
        try (var restarted = member("static", "busy", "group.instance.id", "only")) {
            restarted.subscribe(List.of("busy", "idle"));
            assertThat(offsets(restarted, 30)).isEqualTo(range(0, 30));
            assertThat(restarted.groupMetadata().generationId()).isEqualTo(generation);
        }
    }

    /** librdkafka and kafkajs commit nothing for a partition that gave them no record. */
    @Test
    void groupGetsWhatWasWrittenWhileItWasAwayToPartitionsWithoutACommit() {
        cluster.createTable("quiet", 4);
        try (var consumer = member("quiet", "quiet")) {
            awaitPositions(consumer, 4);
        }
        cluster.write("quiet", 0, 200);
        try (var consumer = member("quiet", "quiet")) {
            assertThat(values(consumer, 200)).containsExactlyInAnyOrderElementsOf(range(0, 200));
        }
    }

    @Test
    void librdkafkaIsRefusedACommitBeyondTheEndAndMissesNothingInQuietPartitions() throws Exception {
        cluster.createTable("calm", 4);
        String program = """
                import sys
                from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
                servers = {"bootstrap.servers": sys.argv[1]}
                def member():
                    consumer = Consumer({**servers, "group.id": "calm"})
                    consumer.subscribe(["calm"])
                    return consumer
                first = member()
                while not first.assignment():
                    first.poll(0.05)
                try:
                    first.commit(offsets=[TopicPartition("calm", 0, 25)], asynchronous=False)
                except KafkaException as refusal:
                    print(refusal.args[0].name())
                first.close()
                producer = Producer(servers)
                for key in range(100):
                    producer.produce("calm", key=str(key), value="v")
                producer.flush()
                second = member()
                print(len({message.key() for message in second.consume(100, 60) if not message.error()}), "keys")
                second.close()
                """;
        assertThat(Finished.run(Programs.python("-c", program, cluster.servers()))
                        .output())
                .contains("OFFSET_OUT_OF_RANGE\n", "100 keys\n");
    }

    @Test
    void groupThatCommittedOnlySomePartitionsMissesNothingInTheOthers() {
        cluster.createTable("partly", 4);
        cluster.write("partly", 0, 200);
        TopicPartition first = new TopicPartition("partly", 0);
        try (var consumer = member("partly", "partly")) {
            awaitPositions(consumer, 4);
            assertThat(consumer.assignment().stream()
                            .mapToLong(consumer::position)
                            .sum())
                    .as("a new group starts at the end")
                    .isEqualTo(200);
            consumer.commitSync(Map.of(first, new OffsetAndMetadata(consumer.position(first))));
        }
        cluster.write("partly", 200, 400);
        try (var consumer = member("partly", "partly")) {
            Set<Long> seen = new HashSet<>();
            TestCluster.await("the later records", () -> {
                consumer.poll(Duration.ofMillis(50)).forEach(record -> seen.add(Long.valueOf(record.value())));
                return seen.containsAll(range(200, 400));
            });
        }
    }

    @Test
    void groupWhoseOffsetsWereDeletedStartsWhereItsConsumersSay() throws Exception {
        cluster.createTable("forgotten", 1);
        TopicPartition partition = new TopicPartition("forgotten", 0);
        try (var consumer = member("forgotten", "forgotten")) {
            awaitPositions(consumer, 1);
            consumer.commitSync();
        }
        cluster.write("forgotten", 0, 10);
        try (var admin = cluster.admin()) {
            admin.deleteConsumerGroupOffsets("forgotten", Set.of(partition))
                    .all()
                    .get();
        }
        try (var consumer = member("forgotten", "forgotten")) {
            awaitPositions(consumer, 1);
            assertThat(consumer.committed(Set.of(partition)).get(partition)).isNull();
        }
    }

    @Test
    void topicThatIsCreatedAfterAStaticLeaderRestartedIsAssigned() {
        cluster.createTable("early", 1);
        Object[] settings = {"group.instance.id", "leader", "metadata.max.age.ms", 200};
        int generation;
        try (var leader = member("restarting", "early", settings)) {
            leader.subscribe(List.of("early", "late"));
            awaitPositions(leader, 1);
            generation = leader.groupMetadata().generationId();
        }
        try (var restarted = member("restarting", "early", settings)) {
            restarted.subscribe(List.of("early", "late"));
            awaitPositions(restarted, 1);
            assertThat(restarted.groupMetadata().generationId()).isEqualTo(generation);
            cluster.createTable("late", 2);
            awaitPositions(restarted, 3);
        }
    }

    @Test
    void staticMemberThatRestartsWithAnotherTopicGetsIt() {
        cluster.createTable("led", 1);
        cluster.createTable("before", 1);
        cluster.createTable("after", 1);
        try (var leader = member("changing", "led")) {
            awaitPositions(leader, 1);
            for (List<String> topics : List.of(List.of("before"), List.of("before", "after"))) {
                try (var follower = member("changing", "before", "group.instance.id", "follower")) {
                    follower.subscribe(topics);
                    TestCluster.await("a share of " + topics, () -> {
                        leader.poll(Duration.ofMillis(20));
                        follower.poll(Duration.ofMillis(20));
                        return follower.assignment().size() == topics.size();
                    });
                }
            }
        }
    }

    /** A node may take a moment to learn of a new feed. */
    private static Errors errorOf(Wire wire, String topic, long offset) throws IOException {
        Errors error;
        do {
            error = Errors.forCode(wire.fetch(topic, offset, 1).errorCode());
        } while (error == Errors.UNKNOWN_TOPIC_OR_PARTITION);
        return error;
    }

    private void resetWithKafkajs(String groupAndTopic, boolean earliest) throws Exception {
        String reset = """
                const admin = new (require("kafkajs").Kafka)({ brokers: process.argv[1].split(",") }).admin();
                admin.resetOffsets({ groupId: "%1$s", topic: "%1$s", earliest: %2$b }).then(() => process.exit());
                """.formatted(groupAndTopic, earliest);
        assertThat(Finished.run(Programs.node("-e", reset, cluster.servers())).status())
                .isZero();
    }

    private TopicPartition tableWithTenRecords(String name) {
        cluster.createTable(name, 1);
        cluster.write(name, 0, 10);
        return new TopicPartition(name, 0);
    }

    private void createFeed(String name, String table, int streams) {
        cluster.braid.await(cluster.braid.admin().unaligned().createFeed(name, List.of(table), streams));
    }

    private void replaceFeed(String name, String table, int streams) {
        cluster.braid.await(cluster.braid.admin().dropFeed(name));
        createFeed(name, table, streams);
    }

    private KafkaConsumer<String, String> member(String group, String topic, Object... more) {
        Stream<Object> usual = Stream.of("group.id", group, "enable.auto.commit", false, "heartbeat.interval.ms", 200);
        var consumer = cluster.consumer(Stream.concat(usual, Stream.of(more)).toArray());
        consumer.subscribe(List.of(topic));
        return consumer;
    }

    private static void awaitPositions(KafkaConsumer<String, String> consumer, int partitions) {
        TestCluster.await(partitions + " partitions", () -> {
            consumer.poll(Duration.ofMillis(20));
            return consumer.assignment().size() == partitions;
        });
        consumer.assignment().forEach(consumer::position);
    }

    private static List<Long> offsets(KafkaConsumer<String, String> consumer, int count) {
        return TestCluster.take(consumer, count).stream()
                .map(ConsumerRecord::offset)
                .toList();
    }

    private static List<Long> values(KafkaConsumer<String, String> consumer, int count) {
        return TestCluster.take(consumer, count).stream()
                .map(record -> Long.valueOf(record.value()))
                .toList();
    }

    private static List<Long> range(long first, long end) {
        return LongStream.range(first, end).boxed().toList();
    }
}
