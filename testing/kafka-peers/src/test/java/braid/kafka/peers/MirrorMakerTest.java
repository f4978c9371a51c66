package braid.kafka.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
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

    private static final String NO_WORKER_ON_BRAID = "kafka->braid.emit.heartbeats.enabled = false";

    private final List<Program> running = new ArrayList<>();

    @Test
    void copiesEveryRecordToItsPartitionWithItsTimeAndHeaders() throws Exception {
        String kafka = startKafka();
        braid.await(braid.admin().createTable("orders", 200, "", 4));
        write(0, 500);

        String workerOnBraid = NO_WORKER_ON_BRAID.replace("false", "true");
        Program mirror = startMirror(kafka, "braid->kafka", workerOnBraid);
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
        startMirror(kafka, "braid->kafka", workerOnBraid);
        assertThat(read(kafka, "braid.orders", 1200)).containsExactlyInAnyOrderElementsOf(copied);
        await("the worker on Braid", () -> isAllUp() && countIn("heartbeats") > heartbeats);
    }

    /** Its topics in Braid are then named just like those of a mirror from Braid. */
    @Test
    void intoBraidItAlsoStopsIfItKeepsNamesAndHasItsOffsetSyncsThere() throws Exception {
        String[] settings = {
            "replication.policy.class = org.apache.kafka.connect.mirror.IdentityReplicationPolicy",
            "offset-syncs.topic.location = target",
            "braid->kafka.emit.heartbeats.enabled = false",
            "emit.checkpoints.enabled = false"
        };
        String kafka = startKafka();
        try (var producer = producerOf(kafka)) {
            producer.send(new ProducerRecord<>("orders", "key", "value")).get();
        }
        Program mirror = startMirror(kafka, "kafka->braid", settings);
        awaitTopic(kafkaServers(), "orders");
        read(kafkaServers(), "orders", 1);
        stop(mirror);
        expireEverything();

        assertStopsForLackOfProgress(startMirror(kafka, "kafka->braid", settings));
        assertThat(countIn("orders")).isEqualTo(1);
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
        List<String> source = read(kafka, "orders", 2000);
        startMirror(kafka, "kafka->braid");
        awaitTopic(kafkaServers(), "kafka.orders");

        assertThat(read(kafkaServers(), "kafka.orders", 2000))
                .map(line -> line.replaceAll("braid\\.[^\\]]*", ""))
                .isEqualTo(source);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void intoBraidItStopsRatherThanCopyAgainOnceRetentionHasTakenItsProgress(boolean checkpoints) throws Exception {
        String setting = "emit.checkpoints.enabled = " + checkpoints;
        String kafka = startKafka();
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", kafka), new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("orders", "key", "value")).get();
        }
        Program mirror = startMirror(kafka, "kafka->braid", setting);
        awaitTopic(kafkaServers(), "kafka.orders");
        if (checkpoints) {
            awaitTopic(kafkaServers(), "kafka.checkpoints.internal");
        }
        read(kafkaServers(), "kafka.orders", 1);
        stop(mirror);
        assertThat(countIn("mm2-offsets.kafka.internal")).isPositive();
        expireEverything();

        Program again = startMirror(kafka, "kafka->braid", setting);
        await("an end or a second copy", () -> !again.process().isAlive() || countIn("kafka.orders") > 1);
        assertThat(countIn("kafka.orders")).isEqualTo(1);
        assertThat(again.output()).contains("Not authorized to access topics: [mm2-offsets.kafka.internal]");
    }

    @Test
    void aTopicsOwnSettingsStopNoCopyIntoBraidAndALaterMirrorFromBraidCarriesTheLargestValue() throws Exception {
        String kafka = startKafka("message.max.bytes = 2097152");
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka));
                var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", kafka),
                        new StringSerializer(),
                        new StringSerializer())) {
            admin.createTopics(
                            List.of(new NewTopic("audit", 1, (short) 1).configs(Map.of("retention.ms", "604800000"))))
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
        assertThat(Files.readString(MANUAL)).contains(NO_WORKER_ON_BRAID);
        startMirror(kafka, "braid->kafka", NO_WORKER_ON_BRAID);
        awaitTopic(kafka, "braid.documents");
        assertThat(read(kafka, "braid.documents", 1).get(0)).hasSizeGreaterThan(1 << 20);
    }

    @Test
    void withTheManualsLoginItSavesItsTokenNowhere() throws Exception {
        String kafka = startKafka();
        try (var producer = producerOf(kafka)) {
            producer.send(new ProducerRecord<>("orders", "key", "copied")).get();
        }
        try (LocalCluster secured = LocalCluster.up(
                        folder.resolve("secured"), ClusterPlan.of(1).withSecurity(true));
                BraidClient admin = BraidClient.builder()
                        .servers(secured.servers())
                        .credentials(secured.credentials())
                        .timeout(PATIENCE)
                        .build()) {
            String token = Files.readString(secured.authority().firstToken()).strip();
            Files.writeString(folder.resolve("mirror.secrets"), "token=" + token);
            startMirror(
                    kafka,
                    "kafka->braid",
                    settingsInManual(2),
                    "braid.bootstrap.servers = " + secured.kafkaAddress(0),
                    "braid.security.protocol = SASL_SSL",
                    "braid.sasl.mechanism = PLAIN",
                    "braid.ssl.truststore.type = PEM",
                    "braid.ssl.truststore.location = " + secured.authority().ca());
            await("the copy", () -> isAllUp() && valuesIn(admin, "kafka.orders").contains("copied"));

            assertThat(valuesIn(admin, "mm2-configs.kafka.internal"))
                    .contains("PlainLoginModule")
                    .doesNotContain(token);
            assertThat(valuesIn(admin, "mm2-status.kafka.internal")).doesNotContain(token);
            assertThat(read(kafka, "mm2-configs.braid.internal", 3).toString())
                    .contains("PlainLoginModule")
                    .doesNotContain(token);
        }
    }

    private static String valuesIn(BraidClient client, String table) {
        StringBuilder values = new StringBuilder();
        if (client.describe(table).handle((feed, missing) -> feed != null).join()) {
            try (Reader reader =
                    client.reader(ReadOptions.feed(table).from(Start.earliest()).untilNow())) {
                while (!reader.isFinished()) {
                    Batch batch = reader.poll(Duration.ofSeconds(1));
                    if (batch != null) {
                        batch.forEach(change -> values.append(change.valueText()));
                    }
                }
            }
        }
        return values.toString();
    }

    /** Returns one of the blocks in the manual's section, counted from 1. */
    private static String settingsInManual(int block) throws IOException {
        return Files.readString(MANUAL).split("### MirrorMaker 2", -1)[1].split("```(properties)?", -1)[2 * block - 1];
    }

    @Test
    void fromBraidItFailsAtAnExpiredOffsetUntilThatIsDeleted() throws Exception {
        String kafka = startKafka();
        braid.await(braid.admin().createTable("orders", 1));
        write(0, 1);
        Program mirror = startMirror(kafka, "braid->kafka");
        awaitTopic(kafka, "braid.orders");
        read(kafka, "braid.orders", 1);
        stop(mirror);
        write(1, 2);
        expireEverything();
        write(2, 3);

        assertThat(failureOf(startMirror(kafka, "braid->kafka"))).contains("Unexpected error code 99", "orders-0");

        String key = "[\"MirrorSourceConnector\",{\"cluster\":\"braid\",\"partition\":0,\"topic\":\"orders\"}]";
        assertThat(Files.readString(MANUAL)).contains(key);
        try (var producer = producerOf(kafka)) {
            producer.send(new ProducerRecord<>("mm2-offsets.braid.internal", key, null))
                    .get();
        }
        startMirror(kafka, "braid->kafka");
        assertThat(read(kafka, "braid.orders", 2).get(1)).contains("k2 v2");
    }

    @Test
    void intoBraidItFailsAtAPartitionThatTheTableLacks() throws Exception {
        String kafka = startKafka("num.partitions = 2");
        createTopics(1, "kafka.orders");
        try (var producer = producerOf(kafka)) {
            producer.send(new ProducerRecord<>("orders", 1, "key", "value")).get();
        }
        String limit = "braid.producer.max.block.ms = ";
        assertThat(Files.readString(MANUAL)).contains(limit);

        assertThat(failureOf(startMirror(kafka, "kafka->braid", limit + 10_000)))
                .contains("Partition 1 of topic kafka.orders with partition count 1");
    }

    /** Waits for its task to fail, stops it, and returns its log. */
    private String failureOf(Program mirror) throws Exception {
        await("the task's failure", () -> mirror.output().contains("Task is being killed"));
        stop(mirror);
        return mirror.output();
    }

    /** Only the manual's lines differ from the defaults, and the replication factors, since the broker is alone. */
    private Program startMirror(String kafka, String flow, String... lines) throws IOException {
        String manual = settingsInManual(1);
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

    private void assertStopsForLackOfProgress(Program mirror) throws Exception {
        running.remove(mirror);
        await("the mirror's end", () -> !mirror.process().isAlive());
        assertThat(mirror.output()).contains("Not authorized to access topics: [mm2-offsets.kafka.internal]");
    }

    /** A Kafka broker that is still making a partition can refuse a first batch, take the second, and then never the first. */
    private static KafkaProducer<String, String> producerOf(String servers) {
        return new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", servers, "max.in.flight.requests.per.connection", 1),
                new StringSerializer(),
                new StringSerializer());
    }

    /** It saves its progress as it stops. */
    private void stop(Program mirror) throws InterruptedException {
        running.remove(mirror);
        mirror.process().destroy();
        mirror.process().waitFor();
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

    private String startKafka(String... lines) throws IOException, InterruptedException {
        String broker = "127.0.0.1:" + freePort();
        String controller = "127.0.0.1:" + freePort();
        Path settings = Files.writeString(
                folder.resolve("kafka.properties"),
                """
                node.id = 0
                process.roles = broker,controller
                listeners = PLAINTEXT://%s,CONTROLLER://%s
                controller.listener.names = CONTROLLER
                controller.quorum.voters = 0@%s
                log.dirs = kafka
                log.cleaner.dedupe.buffer.size = 2000000
                offsets.topic.num.partitions = 1
                offsets.topic.replication.factor = 1
                group.initial.rebalance.delay.ms = 0
                """.formatted(broker, controller, controller) + String.join("\n", lines));
        Program format = start(
                java("kafka.tools.StorageTool", "format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + settings));
        assertThat(format.process().waitFor()).as(format.output()).isZero();
        running.add(start(java("kafka.Kafka", settings.toString())));
        return broker;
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
        } catch (AssertionError failure) {
            for (Program program : running) {
                System.err.println(program.output());
            }
            throw new AssertionError("Only " + records.size() + " records came", failure);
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
