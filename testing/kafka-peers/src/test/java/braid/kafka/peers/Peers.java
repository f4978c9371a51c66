package braid.kafka.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.local.Ports;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three node processes for each test. */
abstract class Peers {
    private static final int SHARDS = 12;

    static final Duration PATIENCE = Duration.ofMinutes(3);

    @TempDir
    Path folder;

    LocalCluster nodes;
    BraidClient braid;

    private final List<Program> programs = new ArrayList<>();

    /** A process that runs beside the test, and is killed after it. */
    record Program(Process process, Path log) {
        String output() throws IOException {
            return new String(Files.readAllBytes(log), UTF_8);
        }

        /** Fails the test if the process has ended, or if it runs Kafka Connect and a task of that has. */
        void requireUp() throws IOException {
            assertThat(process.isAlive() && !output().contains("Task is being killed"))
                    .as(output())
                    .isTrue();
        }

        void kill() throws InterruptedException {
            process.destroyForcibly().waitFor();
        }
    }

    record Broker(String address, Program program) {}

    @BeforeEach
    void startCluster() {
        nodes = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3));
        braid = BraidClient.builder().servers(nodes.servers()).timeout(PATIENCE).build();
        braid.await(braid.admin().awaitReady());
    }

    @AfterEach
    void stopCluster() {
        programs.forEach(program -> program.process().destroyForcibly().onExit().join());
        braid.abort();
        nodes.close();
    }

    String kafkaServers() {
        return IntStream.range(0, 3).mapToObj(nodes::kafkaAddress).collect(Collectors.joining(","));
    }

    /** Prepares a JVM with this one's class path. */
    ProcessBuilder java(String... arguments) {
        return javaWith(System.getProperty("java.class.path"), arguments);
    }

    ProcessBuilder javaWith(String classPath, String... arguments) {
        ProcessBuilder java = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xmx512m",
                "-cp",
                classPath);
        java.command().addAll(List.of(arguments));
        return java.directory(folder.toFile()).redirectErrorStream(true);
    }

    Program start(ProcessBuilder command) throws IOException {
        Path log = folder.resolve("program" + programs.size() + ".log");
        Program program = new Program(
                command.directory(folder.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(log.toFile())
                        .start(),
                log);
        programs.add(program);
        return program;
    }

    /** Starts a broker of Apache Kafka. */
    Broker startKafka(String... lines) throws IOException, InterruptedException {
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
        return new Broker(broker, start(java("kafka.Kafka", settings.toString())));
    }

    /** Reads a topic from its beginning to its present end, and returns each key's value. */
    static Map<String, String> stateOf(String servers, String topic) throws Exception {
        Map<String, String> state = new TreeMap<>();
        try (var consumer = consumerOf(servers, topic)) {
            Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
            await("the end of " + topic, () -> {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> state.compute(record.key(), (key, earlier) -> record.value()));
                return ends.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
        }
        return state;
    }

    static void createTopic(String servers, String name, int partitions, Map<String, String> settings)
            throws Exception {
        try (Admin admin = adminOf(servers)) {
            admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1).configs(settings)))
                    .all()
                    .get();
        }
    }

    static Admin adminOf(String servers) {
        return Admin.create(Map.of("bootstrap.servers", servers));
    }

    /** A Kafka broker that is still making a partition can refuse a first batch, take the second, and then never the first. */
    static KafkaProducer<String, String> producerOf(String servers) {
        return new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", servers, "max.in.flight.requests.per.connection", 1),
                new StringSerializer(),
                new StringSerializer());
    }

    /** Returns a consumer at the beginning of each partition of a topic. */
    static KafkaConsumer<String, String> consumerOf(String servers, String topic) {
        var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        servers,
                        "auto.offset.reset",
                        "earliest",
                        "allow.auto.create.topics",
                        false),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(consumer.partitionsFor(topic).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList());
        return consumer;
    }

    void createTopics(int partitions, String... names) throws Exception {
        try (Admin admin = adminOf(kafkaServers())) {
            for (String name : names) {
                admin.createTopics(List.of(new NewTopic(name, partitions, (short) 3)))
                        .all()
                        .get();
            }
        }
    }

    KafkaProducer<String, String> producer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", kafkaServers()), new StringSerializer(), new StringSerializer());
    }

    static int freePort() throws IOException {
        return Ports.reserveOne();
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            assertThat(deadline - System.nanoTime()).as("time left for " + what).isPositive();
            Thread.sleep(50);
        }
    }

    /** Checks the promise that an open bug breaks. That is expected to fail. */
    static void expectToFail(Runnable promise) {
        assertThrows(AssertionError.class, promise::run, "The bug seems to be fixed. Remove it from the README.");
    }

    /** Shortens the retention until every shard has trimmed a table that was written last. */
    void expireEverything() throws Exception {
        Feed last = braid.await(braid.admin().createTable("last", 200, "", SHARDS));
        for (int i = 0; i < 200; i++) {
            var unused = braid.writer().put("last", "k" + i, "v");
        }
        braid.await(braid.writer().flush());
        setRetention(Duration.ofSeconds(2));
        for (int stream = 0; stream < SHARDS; stream++) {
            var first = new FindOffset(last.id(), stream, Goal.OFFSET, 0);
            await(
                    "the trim",
                    () -> braid.call(first)
                            .handle((found, refusal) -> found == null)
                            .join());
        }
        setRetention(Duration.ofDays(1));
    }

    void setRetention(Duration retention) {
        braid.await(braid.admin().changeSettings(braid.await(braid.admin().previewSettings(retention, null, null))));
    }
}
