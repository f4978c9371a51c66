package braid.audit.drive;

import static braid.audit.drive.HttpClients.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import braid.audit.record.Event;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** librdkafka, in processes of Python's confluent-kafka. Its timeouts are changed as the Java client's are. */
final class Librdkafka {
    /** Debian's, which sees the package python3-confluent-kafka. */
    private static final String PYTHON = "/usr/bin/python3";

    private final Scene scene;

    Librdkafka(Scene scene) {
        this.scene = scene;
    }

    /** Writes as one idempotent producer, until a write fails. After a loss, all its later ones would too. */
    void write(String name, Random random) throws IOException {
        Map<String, Object> settings = settings(name);
        settings.putAll(Map.of(
                "enable.idempotence", true, "message.timeout.ms", 0, "request.timeout.ms", Scene.TIMEOUT.toMillis()));
        Process process = start(Map.of("settings", settings, "header", Scene.ID_HEADER));
        Set<Integer> unanswered = ConcurrentHashMap.newKeySet();
        AtomicBoolean fatal = new AtomicBoolean();
        scene.spawn(name + "-reports", unused -> readReports(process, unanswered, fatal));
        try {
            while (scene.writing && !fatal.get()) {
                for (int i = random.nextInt(6); i > 0; i--) {
                    Scene.Write write = scene.newWrite(name, scene.tables.get(random.nextInt(2)), random);
                    unanswered.add(write.id());
                    send(process, write);
                }
                Scene.sleep(15);
            }
            Scene.await(Duration.ofMinutes(1), unanswered::isEmpty);
        } finally {
            process.destroy();
        }
    }

    private void readReports(Process process, Set<Integer> unanswered, AtomicBoolean fatal) throws IOException {
        BufferedReader output = process.inputReader(UTF_8);
        for (String line = output.readLine(); line != null; line = output.readLine()) {
            JsonNode report = JSON.readTree(line);
            fatal.compareAndSet(false, report.has("fatal"));
            if (report.has("id")) {
                int id = report.get("id").asInt();
                if (report.hasNonNull("error")) {
                    scene.failed(id, report.get("error").asText());
                    fatal.set(true);
                } else {
                    scene.acknowledged(id, Event.UNKNOWN, Event.UNKNOWN);
                }
                unanswered.remove(id);
            }
        }
    }

    /** Reads every partition, outside a group's care. */
    void follow(String name) throws IOException {
        consume(name, Scene.FIRST_STREAMS, Map.of("enable.auto.commit", false));
    }

    /** Runs one member of a group. */
    void work(String name) throws IOException {
        consume(name, 0, KafkaClients.GROUP_SETTINGS);
    }

    private void consume(String name, int assigned, Map<String, ?> more) throws IOException {
        Map<String, Object> settings = settings(name);
        settings.put("group.id", scene.feed + "-" + name);
        settings.putAll(more);
        Process process = start(Map.of("settings", settings, "topic", scene.feed, "partitions", assigned));
        scene.spawn(name + "-end", unused -> {
            Scene.await(Duration.ofDays(1), () -> !scene.isReading(name));
            process.getOutputStream().close();
        });
        try {
            BufferedReader output = process.inputReader(UTF_8);
            // A process that is told to end may do so in the middle of a line.
            for (String line = output.readLine(); line != null && scene.isReading(name); line = output.readLine()) {
                JsonNode message = JSON.readTree(line);
                if (message.has("error")) {
                    String code = message.get("error").asText();
                    boolean ofJoin = code.equals(Event.KAFKA_REFUSAL)
                            && message.path("message").asText().startsWith("JoinGroup failed");
                    throw new FinalError(ofJoin ? Event.JOIN_REFUSAL : code, line);
                }
                scene.got(JSON.treeToValue(message, KafkaRecord.class).gotBy(name, scene.now()));
            }
            if (scene.isReading(name)) {
                throw new IOException("Python has ended. Is python3-confluent-kafka installed?");
            }
        } finally {
            process.destroy();
        }
    }

    private Map<String, Object> settings(String id) {
        Map<String, Object> settings = new HashMap<>(scene.login.librdkafkaSettings());
        settings.putAll(Map.of(
                "bootstrap.servers",
                scene.kafkaServers(),
                "client.id",
                id,
                "log_level",
                0,
                "socket.timeout.ms",
                Scene.TIMEOUT.toMillis(),
                "socket.connection.setup.timeout.ms",
                Scene.TIMEOUT.toMillis(),
                "reconnect.backoff.max.ms",
                1_000));
        return settings;
    }

    private static Process start(Map<String, ?> job) throws IOException {
        try (InputStream script = requireNonNull(Librdkafka.class.getResourceAsStream("librdkafka.py"))) {
            Process process = new ProcessBuilder(PYTHON, "-c", new String(script.readAllBytes(), UTF_8))
                    .redirectError(Redirect.INHERIT)
                    .start();
            send(process, job);
            return process;
        }
    }

    private static void send(Process process, Object line) throws IOException {
        BufferedWriter input = process.outputWriter(UTF_8);
        input.write(JSON.writeValueAsString(line));
        input.newLine();
        input.flush();
    }
}
