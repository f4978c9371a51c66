package braid.kafka.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MirrorMaker 2 between Braid and a real Kafka broker. By default it runs a worker on the source too, for heartbeats. */
@Execution(ExecutionMode.CONCURRENT)
class MirrorMakerTest extends Peers {
    private static final Path MANUAL = Path.of("../../docs/kafka.md");

    private final List<Program> running = new ArrayList<>();

    @Test
    void copiesEveryRecordToItsPartitionWithItsTimeAndHeaders() throws Exception {
        String kafka = startKafka();
        braid.await(braid.admin().createTable("orders", 200, "", 4));
        write(0, 500);

        Program mirror = startMirror(kafka, "braid->kafka");
        awaitTopic(kafka, "braid.orders");
        assertThat(read(kafka, "braid.orders", 500)).isEqualTo(read(kafkaServers(), "orders", 500));

        write(500, 1000);
        assertThat(read(kafka, "braid.orders", 1000)).isEqualTo(read(kafkaServers(), "orders", 1000));

        awaitTopic(kafkaServers(), "heartbeats");
        assertThat(read(kafkaServers(), "heartbeats", 1)).isNotEmpty();
        assertThat(read(kafkaServers(), "mm2-offset-syncs.kafka.internal", 1)).isNotEmpty();
        assertThat(mirror.output().lines().filter(line -> line.contains("ERROR")))
                .as("errors, but for the ACLs that Braid does not have")
                .allMatch(line -> line.contains("syncing topic ACLs"));

        // Its progress is in the target, so it loses nothing with its topics in Braid, whether it is running or not.
        List<String> copied = new ArrayList<>(read(kafkaServers(), "orders", 1000));
        assertThat(countIn("mm2-configs.kafka.internal")).isPositive();
        expireEverything();
        write(1000, 1100);
        read(kafka, "braid.orders", 1100);
        stop(mirror);
        write(1100, 1200);
        copied.addAll(read(kafkaServers(), "orders", 200));
        long heartbeats = countIn("heartbeats");
        startMirror(kafka, "braid->kafka");
        assertThat(read(kafka, "braid.orders", 1200)).containsExactlyInAnyOrderElementsOf(copied);
        await("the worker on Braid", () -> isAllUp() && countIn("heartbeats") > heartbeats);
    }

    /** With the identity policy its topics in Braid are named just like those of a mirror from Braid. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void intoBraidItRestartsAfterRetentionFollowsNewPartitionsAndTranslatesAGroup(boolean keepsNames) throws Exception {
        String copy = keepsNames ? "orders" : "kafka.orders";
        String[] settings = {
            keepsNames ? "replication.policy.class = org.apache.kafka.connect.mirror.IdentityReplicationPolicy" : "",
            keepsNames ? "offset-syncs.topic.location = target" : "",
            "braid->kafka.emit.heartbeats.enabled = false",
            "offset.flush.interval.ms = 200",
            "scheduled.rebalance.max.delay.ms = 0",
            "refresh.topics.interval.seconds = 1",
            "refresh.groups.interval.seconds = 1",
            "sync.topic.configs.interval.seconds = 1",
            "emit.checkpoints.interval.seconds = 1",
            "sync.group.offsets.enabled = true",
            "sync.group.offsets.interval.seconds = 1",
            "offset.lag.max = 0"
        };
        String kafka = startKafka();
        TopicPartition first = new TopicPartition("orders", 0);
        createTopic(kafka, "orders", 2, Map.of("retention.ms", "604800000"));
        try (Admin source = adminOf(kafka);
                Admin target = adminOf(kafkaServers())) {
            send(kafka, 0, 100);
            send(kafka, 1, 100);
            // The copy's offsets are then 30 lower.
            source.deleteRecords(Map.of(first, RecordsToDelete.beforeOffset(30)))
                    .all()
                    .get();
            Program mirror = startMirror(kafka, "kafka->braid", settings);
            awaitTopic(kafkaServers(), copy);
            await(
                    "its stored progress",
                    () -> isAllUp()
                            && stateOf(kafkaServers(), "mm2-offsets.kafka.internal").values().stream()
                                            .filter(position -> position.contains(":99}"))
                                            .count()
                                    == 2);
            running.remove(mirror);
            mirror.kill();
            expireEverything();
            nodes.kill(0);

            startMirror(kafka, "kafka->braid", settings);
            send(kafka, 0, 100);
            read(kafkaServers(), copy, 270);
            source.createPartitions(Map.of("orders", NewPartitions.increaseTo(5)))
                    .all()
                    .get();
            await(
                    "the source's new partitions",
                    () -> source.describeTopics(List.of("orders"))
                                    .allTopicNames()
                                    .get()
                                    .get("orders")
                                    .partitions()
                                    .size()
                            == 5);
            send(kafka, 4, 100);
            await("the new partition's records", () -> isAllUp() && countIn(copy) >= 370);

            source.alterConsumerGroupOffsets("billing", Map.of(first, new OffsetAndMetadata(200)))
                    .all()
                    .get();
            await("the group's offset", () -> {
                var translated = target.listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .get(new TopicPartition(copy, 0));
                return isAllUp() && translated != null && translated.offset() == 170;
            });
        }
        UnaryOperator<String> withoutOffset =
                line -> line.replaceFirst(" [0-9]+", "").replaceAll("braid\\.[^\\]]*", "");
        assertThat(read(kafkaServers(), copy, 370))
                .map(withoutOffset)
                .isEqualTo(
                        read(kafka, "orders", 370).stream().map(withoutOffset).toList());
        assertThat(countIn(copy)).isEqualTo(370);
    }

    /** So has a topic that has gained partitions. */
    @Test
    void intoBraidItCopiesATopicThatHasKeysInSeveralPartitions() throws Exception {
        String kafka = startKafka("num.partitions = 4");
        try (var producer = producerOf(kafka)) {
            for (int i = 0; i < 2000; i++) {
                var unused = producer.send(new ProducerRecord<>("orders", i % 4, "k" + i % 7, "v" + i));
            }
        }
        startMirror(kafka, "kafka->braid");
        awaitTopic(kafkaServers(), "kafka.orders");

        assertThat(read(kafkaServers(), "kafka.orders", 2000))
                .map(line -> line.replaceAll("braid\\.[^\\]]*", ""))
                .isEqualTo(read(kafka, "orders", 2000));
    }

    @Test
    void aTopicsOwnSettingsStopNoCopyIntoBraidAndALaterMirrorFromBraidCarriesTheLargestValue() throws Exception {
        String kafka = startKafka("message.max.bytes = 2097152");
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka));
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", kafka),
                        new StringSerializer(),
                        new StringSerializer())) {
            admin.createTopics(List.of(new NewTopic("audit", 1, (short) 1)
                            .configs(Map.of("retention.ms", "604800000", "max.message.bytes", "5000"))))
                    .all()
                    .get();
            producer.send(new ProducerRecord<>("audit", "key", "value")).get();
        }
        Program into = startMirror(kafka, "kafka->braid");
        awaitTopic(kafkaServers(), "kafka.audit");
        read(kafkaServers(), "kafka.audit", 1);
        stop(into);
        assertThat(countIn("mm2-offsets.kafka.internal")).isPositive();
        expireEverything();

        braid.await(braid.admin().createTable("documents", 1));
        braid.await(braid.writer().put("documents", "large", "x".repeat(1 << 20)));

        startMirror(kafka, "braid->kafka");
        awaitTopic(kafka, "braid.documents");
        assertThat(read(kafka, "braid.documents", 1).get(0)).hasSizeGreaterThan(1 << 20);
    }

    /** Only the manual's lines differ from the defaults, and the replication factors, since the broker is alone. */
    private Program startMirror(String kafka, String flow, String... lines) throws IOException {
        String manual =
                Files.readString(MANUAL).split("### MirrorMaker 2", -1)[1].split("```(properties)?", -1)[1];
        Path settings = Files.writeString(
                folder.resolve("mm2.properties"),
                """
                clusters = braid, kafka
                braid.bootstrap.servers = %s
                kafka.bootstrap.servers = %s
                %s.enabled = true
                replication.factor = 1
                checkpoints.topic.replication.factor = 1
                braid->kafka.heartbeats.topic.replication.factor = 1
                kafka->braid.offset-syncs.topic.replication.factor = 1
                kafka.offset.storage.replication.factor = 1
                kafka.status.storage.replication.factor = 1
                kafka.config.storage.replication.factor = 1
                """.formatted(kafkaServers(), kafka, flow) + manual + String.join("\n", lines));
        Program mirror = start(
                javaWith(mirrorMakersClassPath(), "org.apache.kafka.connect.mirror.MirrorMaker", settings.toString()));
        running.add(mirror);
        return mirror;
    }

    private static void send(String servers, int partition, int records) {
        try (var producer = producerOf(servers)) {
            for (int i = 0; i < records; i++) {
                var unused = producer.send(new ProducerRecord<>("orders", partition, "k" + i % 7, "v" + i));
            }
        }
    }

    /** It saves its progress as it stops. */
    private void stop(Program mirror) throws Exception {
        running.remove(mirror);
        mirror.stop();
    }

    /** Returns how many records a topic has ever had. */
    private long countIn(String topic) {
        try (var consumer = consumerOf(kafkaServers(), topic)) {
            return consumer.endOffsets(consumer.assignment()).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
    }

    private static String mirrorMakersClassPath() {
        Stream<String> libraries = Stream.of(
                        System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(jar -> !jar.matches(".*/(org/apache/kafka|io/debezium|org/apache/flink)/.*"));
        return Stream.concat(Stream.of(Path.of("target/mirror-maker").toAbsolutePath() + "/*"), libraries)
                .collect(Collectors.joining(File.pathSeparator));
    }

    private void write(int first, int end) {
        try (var producer = producer()) {
            for (int i = first; i < end; i++) {
                var record = new ProducerRecord<>("orders", "k" + i % 50, i % 10 == 9 ? null : "v" + i);
                record.headers().add("number", Integer.toString(i).getBytes(UTF_8));
                var unused = producer.send(record);
            }
        }
    }

    private void awaitTopic(String servers, String topic) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            await(topic, () -> isAllUp() && admin.listTopics().names().get().contains(topic));
        }
    }

    /** Returns a line for each record, by partition and offset. */
    private List<String> read(String servers, String topic, int atLeast) throws Exception {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = consumerOf(servers, topic)) {
            await(atLeast + " records of " + topic, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return isAllUp() && records.size() >= atLeast;
            });
        }
        return records.stream()
                .sorted(Comparator.comparingInt(ConsumerRecord::partition))
                .map(MirrorMakerTest::describe)
                .toList();
    }

    private static String describe(ConsumerRecord<String, String> record) {
        List<String> headers = Stream.of(record.headers().toArray())
                .map(header -> header.key() + "=" + new String(header.value(), UTF_8))
                .toList();
        return "%d %d %d %s %s %s"
                .formatted(
                        record.partition(), record.offset(), record.timestamp(), record.key(), record.value(), headers);
    }

    private boolean isAllUp() throws IOException {
        for (Program program : running) {
            program.requireUp();
        }
        return true;
    }
}
