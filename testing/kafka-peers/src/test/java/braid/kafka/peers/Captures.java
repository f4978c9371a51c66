package braid.kafka.peers;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.Reader;
import braid.testing.postgres.Postgres;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.StreamCorruptedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** PostgreSQL, and stock Debezium under stock Kafka Connect, with the files that the manual shows. */
abstract class Captures extends Peers {
    static final Path EXAMPLES = Path.of("../../frontends/kafka/examples").toAbsolutePath();

    static final Duration OFTEN = Duration.ofMillis(200);
    static final Duration NEVER = Duration.ofDays(1);

    final ObjectMapper json = new ObjectMapper();
    final List<String> events = new ArrayList<>();
    Postgres postgres;
    Program connect;

    @BeforeEach
    void startPostgres() throws Exception {
        postgres = new Postgres(folder);
    }

    @AfterEach
    void stopPostgres() throws IOException {
        postgres.close();
    }

    void prepare() throws Exception {
        postgres.execute(Files.readString(EXAMPLES.resolve("prepare.sql")));
    }

    String connector(String example, String... settings) throws IOException {
        return configure(example, "database.port=" + postgres.port(), String.join("\n", settings))
                .toString();
    }

    void startWorker(Duration storeEvery, String... connectors) throws IOException {
        startWorker("ConnectStandalone", worker(freePort(), storeEvery), connectors);
    }

    Path worker(int port, Duration storeEvery) throws IOException {
        return configure(
                "worker.properties",
                "bootstrap.servers=" + kafkaServers(),
                "listeners=http://127.0.0.1:" + port,
                "plugin.discovery=service_load",
                "offset.flush.interval.ms=" + storeEvery.toMillis());
    }

    void startWorker(String mode, Path worker, String... connectors) throws IOException {
        String classPath = System.getProperty("java.class.path");
        String classes = folder.resolve("transform").toString();
        List<String> javac = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classes));
        for (String source : List.of("WholeChanges.java", "PastColumns.java", "DistinctNames.java")) {
            javac.add(EXAMPLES.resolve(source).toString());
        }
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, javac.toArray(String[]::new)))
                .isZero();
        ProcessBuilder command = javaWith(
                classPath + File.pathSeparator + classes, "org.apache.kafka.connect.cli." + mode, worker.toString());
        command.command().addAll(List.of(connectors));
        connect = start(command);
    }

    /** A last transform that fails puts a stop where an orderly one may fall by chance. */
    static String stopAtATombstone(String transforms) {
        return """
                transforms=%s,stop
                transforms.stop.type=org.apache.kafka.connect.transforms.ExtractField$Key
                transforms.stop.field=absent
                transforms.stop.predicate=tombstone
                predicates=tombstone
                predicates.tombstone.type=org.apache.kafka.connect.transforms.predicates.RecordIsTombstone""".formatted(transforms);
    }

    /** Copies an example, and adds lines that take the place of its own. */
    private Path configure(String name, String... lines) throws IOException {
        return Files.writeString(
                folder.resolve(name), Files.readString(EXAMPLES.resolve(name)) + String.join("\n", lines));
    }

    void awaitTheSlot() throws Exception {
        String slot =
                "select 1 from pg_replication_slots where slot_name = 'debezium' and confirmed_flush_lsn is not null";
        await("the slot", () -> !postgres.query(slot).isEmpty());
    }

    void awaitTable(String name) throws Exception {
        await(name, () -> {
            connect.requireUp();
            return braid.await(braid.admin().list()).stream()
                    .anyMatch(feed -> feed.name().equals(name));
        });
    }

    /** Connect rewrites its file of positions in place, and takes one that a kill has cut short for none. */
    void killConnectWithItsPosition() throws Exception {
        Path file = folder.resolve("connect.offsets");
        Path copy = folder.resolve("whole.offsets");
        await("a whole file of positions", () -> isWhole(Files.write(copy, Files.readAllBytes(file))));
        connect.kill();
        if (!isWhole(file)) {
            Files.move(copy, file, REPLACE_EXISTING);
        }
    }

    private static boolean isWhole(Path positions) throws Exception {
        try (var bytes = Files.newInputStream(positions)) {
            return new ObjectInputStream(bytes).readObject() != null;
        } catch (EOFException | StreamCorruptedException cutShort) {
            return false;
        }
    }

    void readUntil(Reader feed, String... wanted) throws Exception {
        await(List.of(wanted).toString(), () -> {
            connect.requireUp();
            for (Batch batch = feed.poll(); batch != null; batch = feed.poll()) {
                for (Change change : batch) {
                    events.add(json.readTree(change.keyText()).get("id") + " " + describe(change));
                }
            }
            return events.containsAll(List.of(wanted));
        });
    }

    private String describe(Change change) throws IOException {
        if (change.value() == null) {
            return "deleted";
        }
        JsonNode event = json.readTree(change.valueText());
        return (event.get("op").asText() + " "
                        + event.path("after").path("state").asText())
                .strip();
    }
}
