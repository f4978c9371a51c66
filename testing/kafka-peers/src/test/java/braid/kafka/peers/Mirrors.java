package braid.kafka.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.local.Program;
import braid.protocol.KafkaProtocol.Broker;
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
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** MirrorMaker 2 between Braid and a real Kafka broker. By default it runs a worker on the source too, for heartbeats. */
abstract class Mirrors extends Peers {
    static final Path MANUAL = Path.of("../../docs/kafka.md");

    static final String NO_WORKER_ON_BRAID = "kafka->braid.emit.heartbeats.enabled = false";

    private final List<Program> running = new ArrayList<>();

    /** Starts a broker that must stay up, and returns its address. */
    String startOtherSide(String... lines) throws IOException, InterruptedException {
        Broker broker = startKafka(lines);
        running.add(broker.program());
        return broker.address();
    }

    /** Returns one of the blocks in the manual's section, counted from 1. */
    static String settingsInManual(int block) throws IOException {
        return Files.readString(MANUAL).split("### MirrorMaker 2", -1)[1].split("```(properties)?", -1)[2 * block - 1];
    }

    /** Waits for its task to fail, stops it, and returns its log. */
    String failureOf(Program mirror) throws Exception {
        await("the task's failure", () -> mirror.output().contains("Task is being killed"));
        stop(mirror);
        return mirror.output();
    }

    /** Only the manual's lines differ from the defaults, the replication factors, since the broker is alone, and what spares the test a wait. */
    Program startMirror(String kafka, String flow, String... lines) throws IOException {
        String manual = settingsInManual(1);
        Path settings = Files.writeString(
                folder.resolve("mm2.properties"),
                """
                clusters = braid, kafka
                braid.bootstrap.servers = %s
                kafka.bootstrap.servers = %s
                %s.enabled = true
                replication.factor = 1
                plugin.discovery = service_load
                scheduled.rebalance.max.delay.ms = 0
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

    void awaitEnd(Program mirror) throws Exception {
        running.remove(mirror);
        await("the mirror's end", () -> !mirror.process().isAlive());
    }

    void kill(Program mirror) throws InterruptedException {
        running.remove(mirror);
        mirror.kill();
    }

    /** It saves its progress as it stops. */
    void stop(Program mirror) throws InterruptedException {
        running.remove(mirror);
        mirror.process().destroy();
        mirror.process().waitFor();
    }

    /** Returns how many records a topic has ever had. */
    long countIn(String topic) {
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

    void write(int first, int end) {
        try (var producer = producer()) {
            for (int i = first; i < end; i++) {
                var record = new ProducerRecord<>("orders", "k" + i % 50, i % 10 == 9 ? null : "v" + i);
                record.headers().add("number", Integer.toString(i).getBytes(UTF_8));
                var unused = producer.send(record);
            }
        }
    }

    void awaitTopic(String servers, String topic) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            await(topic, () -> isAllUp() && admin.listTopics().names().get().contains(topic));
        }
    }

    /** Returns a line for each record, by partition and offset. */
    List<String> read(String servers, String topic, int atLeast) throws Exception {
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
                .map(Mirrors::describe)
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

    boolean isAllUp() throws IOException {
        for (Program program : running) {
            program.requireUp();
        }
        return true;
    }
}
