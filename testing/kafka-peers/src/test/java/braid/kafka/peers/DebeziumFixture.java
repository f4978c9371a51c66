package braid.kafka.peers;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.Reader;
import braid.client.Start;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.StreamCorruptedException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A PostgreSQL server beside the nodes, and the means to run Debezium and the manual's programs against them. */
abstract class DebeziumFixture extends Peers {
    static final String ORDERS = "shop.public.orders";
    static final String VISITS = "shop.public.visits";
    static final String HEARTBEATS = "__debezium-heartbeat.shop";
    static final String PYTHON = "/usr/bin/python3";

    static final Path EXAMPLES = Path.of("../../frontends/kafka/examples");

    /** The manual links to these, and shows the others whole. */
    private static final List<String> LINKED_EXAMPLES = List.of("debezium.properties", "replica.py", "late-copy.py");

    static final Duration OFTEN = Duration.ofMillis(200);
    static final Duration NEVER = Duration.ofDays(1);

    /** 64 KB that do not compress, so PostgreSQL stores them outside their row. */
    static final String LARGE = "(select string_agg(md5(n::text), '') from generate_series(1, 2000) n)";

    static final String TABLES_WITH_SIGNALS = """
            create table orders (id int primary key, state text);
            insert into orders select n, 'old' from generate_series(1, 20) n;
            create table stock (id int primary key); insert into stock values (0);
            create table signals (id varchar(42) primary key, type varchar(32), data varchar(2048))""";
    static final String LONG_INSERT = "; insert into stock select generate_series(1, 5000)";

    final ObjectMapper json = new ObjectMapper();
    final List<String> events = new ArrayList<>();
    Postgres postgres;
    Program connect;
    private String connectUrl = "";

    @BeforeEach
    void startPostgres() throws Exception {
        postgres = new Postgres(folder);
        postgres.executeFile(EXAMPLES.resolve("migrations.sql"));
    }

    @AfterEach
    void stopPostgres() throws IOException {
        postgres.close();
    }

    static String allow(String column) {
        return "--allow=" + ORDERS + "." + column;
    }

    /** Returns the statement that asks Debezium for a snapshot of some tables, with a filter on the orders. */
    static String signal(String type, String tables, String filter) {
        return """
                insert into signals values (gen_random_uuid(), 'execute-snapshot', '{"type": "%s", "data-collections": ["%s"],
                    "additional-conditions": [{"data-collection": "public.orders", "filter": "%s"}]}')""".formatted(type, tables, filter);
    }

    void awaitSnapshots(int count) throws Exception {
        awaitTable("shop.notifications");
        List<String> notices = new ArrayList<>();
        try (var consumer = consumerOf(kafkaServers(), "shop.notifications")) {
            await(count + " snapshots", () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> notices.add(record.value()));
                return notices.stream()
                                .filter(notice -> notice.contains("\"type\":\"COMPLETED\""))
                                .count()
                        >= count;
            });
        }
    }

    String tablesLoggedBy(String change) throws Exception {
        postgres.query("select pg_create_logical_replication_slot('log', 'test_decoding')");
        postgres.execute(change);
        return String.join(" ", postgres.query("""
                select split_part(data, 'content:', 2) from pg_logical_slot_get_changes('log', null, null)
                where data like 'message:%' order by 1"""));
    }

    String errorOfCopying(String table) throws Exception {
        awaitTable("shop.public." + table);
        Program replica = startReplicaIn(table + ".db", "shop.public." + table, "--allow=shop.public." + table + ".v");
        await("the copy's error", () -> !replica.process().isAlive());
        return replica.output();
    }

    void moveGroup(String group, String topic, String edge) {
        var partition = new TopicPartition(topic, 0);
        Map<String, Object> settings =
                Map.of("bootstrap.servers", kafkaServers(), "group.id", group, "enable.auto.commit", false);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            var offsets = edge.equals("latest")
                    ? consumer.endOffsets(List.of(partition))
                    : consumer.beginningOffsets(List.of(partition));
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(offsets.get(partition))));
        }
    }

    Program takeANewSnapshot() throws Exception {
        forgetTheSnapshot();
        return startCopying();
    }

    void forgetTheSnapshot() throws Exception {
        connect.kill();
        Files.deleteIfExists(folder.resolve("connect.offsets"));
        await(
                "the slot's release",
                () -> postgres.query("select 1 from pg_replication_slots where active")
                        .isEmpty());
        postgres.query("select pg_drop_replication_slot('debezium')");
        braid.await(braid.groups().seek("shop.db", Start.latest()));
    }

    Program startLateCopy(String file) throws IOException {
        String urls = IntStream.range(0, 3)
                .mapToObj(node -> "http://" + nodes.httpAddress(node))
                .collect(Collectors.joining(","));
        return start(new ProcessBuilder(PYTHON, example("late-copy.py").toString(), urls, file, ORDERS));
    }

    Program startReplica() throws IOException {
        return startReplica(ORDERS);
    }

    Program startReplica(String... topics) throws IOException {
        return startReplicaIn("shop.db", topics);
    }

    Program startReplicaIn(String file, String... topics) throws IOException {
        var command = new ProcessBuilder(PYTHON, example("replica.py").toString(), kafkaServers(), file);
        command.command().addAll(List.of(topics));
        return start(command);
    }

    Program startCopying(String... options) throws Exception {
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable("shop.notifications");
        Program replica = startReplica(
                Stream.concat(Stream.of(ORDERS), Stream.of(options)).toArray(String[]::new));
        awaitEqualRows(replica);
        return replica;
    }

    void startConnect(Duration storeEvery, String... settings) throws IOException {
        connectUrl = "http://127.0.0.1:" + freePort();
        Path worker = configure(
                "worker.properties",
                "bootstrap.servers=" + kafkaServers(),
                "listeners=" + connectUrl,
                "plugin.discovery=service_load",
                "offset.storage.file.filename=connect.offsets",
                "offset.flush.interval.ms=" + storeEvery.toMillis());
        Path connector = configure(
                "debezium.properties",
                "database.port=" + postgres.port,
                "signal.data.collection=public.signals",
                String.join("\n", settings));
        connect =
                start(java("org.apache.kafka.connect.cli.ConnectStandalone", worker.toString(), connector.toString()));
    }

    /**
     * Ends the connector in order, so that it stores its position, and then the process. SIGTERM does the same, but now and then
     * Connect's shutdown hook waits for good in Jetty's {@code QueuedThreadPool.join}, before it comes to the connector.
     */
    void stopConnect() throws Exception {
        var request = HttpRequest.newBuilder(URI.create(connectUrl + "/connectors/shop"))
                .timeout(PATIENCE)
                .DELETE()
                .build();
        var answer = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(204);
        connect.kill();
    }

    /** Copies an example, and adds lines that take the place of its own. */
    Path configure(String name, String... lines) throws IOException {
        return Files.writeString(folder.resolve(name), Files.readString(example(name)) + String.join("\n", lines));
    }

    static Path example(String name) throws IOException {
        Path example = EXAMPLES.resolve(name).toAbsolutePath();
        String manual = Files.readString(Path.of("../../docs/debezium.md"));
        assertThat(manual).contains(LINKED_EXAMPLES.contains(name) ? "examples/" + name : Files.readString(example));
        return example;
    }

    void awaitTable(String name) throws Exception {
        await(name, () -> {
            connect.requireUp();
            return braid.await(braid.admin().list()).stream()
                    .anyMatch(feed -> feed.name().equals(name));
        });
    }

    /** Connect moves the slot once it has stored a position. */
    void awaitStoredPosition(String lsn) throws Exception {
        String passed = "select slot_name from pg_replication_slots where confirmed_flush_lsn >= '" + lsn + "'";
        await("a stored position", () -> !postgres.query(passed).isEmpty());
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

    static boolean isWhole(Path positions) throws Exception {
        try (var bytes = Files.newInputStream(positions)) {
            return new ObjectInputStream(bytes).readObject() != null;
        } catch (EOFException | StreamCorruptedException cutShort) {
            return false;
        }
    }

    void awaitEqualRows(Program replica) throws Exception {
        awaitRows(replica, "select row_to_json(orders) from orders order by id");
    }

    void awaitRows(Program replica, String query) throws Exception {
        List<JsonNode> source = parse(postgres.query(query));
        String print = """
                import sqlite3
                for row, in sqlite3.connect("shop.db").execute("select row from rows order by json_extract(row, '$.id')"):
                    print(row)""";
        await("a copy that equals the source", () -> {
            connect.requireUp();
            replica.requireUp();
            Program reader = Program.start(
                    new ProcessBuilder(PYTHON, "-c", print).directory(folder.toFile()), folder.resolve("rows.log"));
            return reader.awaitExit() == 0
                    && parse(reader.output().lines().toList()).equals(source);
        });
    }

    List<JsonNode> parse(List<String> texts) throws IOException {
        List<JsonNode> parsed = new ArrayList<>();
        for (String text : texts) {
            parsed.add(json.readTree(text));
        }
        return parsed;
    }

    /** Reads a keyless table's events from its beginning, all but the tombstones. */
    List<String> readUntil(String topic, String wanted) throws Exception {
        List<String> read = new ArrayList<>();
        try (var consumer = consumerOf(kafkaServers(), topic)) {
            await(wanted, () -> {
                connect.requireUp();
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                    assertThat(record.key()).isNull();
                    if (record.value() != null) {
                        JsonNode event = json.readTree(record.value());
                        JsonNode row = event.get(event.hasNonNull("after") ? "after" : "before");
                        read.add(
                                event.get("op").asText() + " " + row.get("page").asText());
                    }
                }
                return read.contains(wanted);
            });
        } catch (AssertionError failure) {
            throw new AssertionError("Read " + read + " from Connect, which said: " + connect.output(), failure);
        }
        return read;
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

    String describe(Change change) throws IOException {
        if (change.value() == null) {
            return "deleted";
        }
        JsonNode event = json.readTree(change.valueText());
        return (event.get("op").asText() + " "
                        + event.path("after").path("state").asText())
                .strip();
    }

    List<String> eventsOf(int id) {
        return events.stream().filter(event -> event.startsWith(id + " ")).toList();
    }
}
