package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.protocol.SourceProtocol.TableState;
import braid.testing.postgres.Postgres;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, and a real PostgreSQL that they log in to with a password, as the role {@code app}, which is no superuser. */
abstract class SourceFixture {
    static final String PASSWORD = "s3cret wörd";

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    Path folder;

    Postgres postgres;
    LocalCluster cluster;
    BraidClient braid;
    Shell shell;
    Path passwordFile;

    void start(ClusterPlan plan) throws Exception {
        postgres = new Postgres(folder);
        postgres.execute("create role app login replication password '" + PASSWORD + "';"
                + "grant create on database postgres to app; grant create on schema public to app");
        passwordFile = Files.writeString(folder.resolve("password"), PASSWORD + "\n");
        cluster = LocalCluster.up(folder.resolve("cluster"), plan);
        shell = new Shell(cluster.servers());
        connect();
    }

    void connect() {
        braid = BraidClient.builder()
                .servers(cluster.servers())
                .credentials(cluster.credentials())
                .timeout(PATIENCE)
                .build();
    }

    @AfterEach
    void stopAll() throws IOException {
        if (braid != null) {
            braid.abort();
            cluster.close();
        }
        if (postgres != null) {
            postgres.close();
        }
    }

    String url(String database) {
        return "postgresql://app@127.0.0.1:" + postgres.port() + "/" + database;
    }

    /** Runs statements in one transaction, as the role that owns the tables. */
    void sql(String statements) throws SQLException {
        postgres.execute("set role app; " + statements);
    }

    /** Connects to a database whose name is "part" and a number. */
    Connection connectTo(int part) throws SQLException {
        return DriverManager.getConnection(postgres.url().replace("/postgres?", "/part" + part + "?"));
    }

    void in(int part, String statements) throws SQLException {
        try (Connection connection = connectTo(part);
                Statement statement = connection.createStatement()) {
            statement.execute("set role app; " + statements);
        }
    }

    /** Adds a part's database as the source {@code p0}, {@code p1} and so on, which all feed the same tables. */
    void addPart(int part) {
        String url = url("part" + part);
        shell.run("source", "add", "p" + part, "--postgres", url, "--password-file", passwordFile, "--into", "shop")
                .succeeded();
    }

    /** Runs {@code braid source add shop}. */
    Shell.Result add(String... options) {
        Stream<Object> usual =
                Stream.of("source", "add", "shop", "--postgres", url("postgres"), "--password-file", passwordFile);
        return shell.run(Stream.concat(usual, Stream.of(options)).toArray());
    }

    SourceStatus status() {
        return braid.await(braid.admin().sources().show("shop"));
    }

    SourceProgress awaitState(SourceState wanted) throws Exception {
        await("the state " + wanted, () -> status().progress().state() == wanted);
        return status().progress();
    }

    /** Waits until a source has saved every commit so far, and copies nothing. */
    void catchUp(String source) throws Exception {
        long now = Instant.now().toEpochMilli() * 1000 + 1000;
        await("all commits", () -> {
            SourceProgress progress =
                    braid.await(braid.admin().sources().show(source)).progress();
            return progress.completeThroughMicros() >= now && progress.count(TableState.COPYING) == 0;
        });
    }

    /** For tables of integers and text, whose JSON is the same as PostgreSQL's own. */
    void awaitEqual(String table) throws Exception {
        long began = System.nanoTime();
        List<String> differences;
        do {
            catchUp("shop");
            differences = differences(table);
        } while (!differences.isEmpty() && System.nanoTime() - began < PATIENCE.toNanos() / 3);
        assertThat(differences).as("%s", status()).isEmpty();
    }

    /** Compares what a reader of all changes ends with. A reader of a snapshot must get the same. */
    private List<String> differences(String table) throws SQLException {
        String name = "shop.public." + table;
        if (braid.await(braid.admin().list()).stream()
                .noneMatch(feed -> feed.name().equals(name))) {
            return List.of("no table " + name);
        }
        Set<JsonNode> missing = new HashSet<>();
        postgres.query("select to_json(t) from " + table + " t").forEach(row -> missing.add(json(row)));
        Map<String, JsonNode> rows = rowsAfter(changes(name));
        List<String> found = new ArrayList<>();
        rows.values().stream().filter(row -> !missing.remove(row)).forEach(row -> found.add("extra " + row));
        missing.forEach(row -> found.add("missing " + row));
        if (!rowsAfter(read(name, Start.snapshot())).equals(rows)) {
            found.add("another snapshot");
        }
        return found.stream()
                .limit(10)
                .map(line -> line.substring(0, Math.min(200, line.length())))
                .toList();
    }

    static Map<String, JsonNode> rowsAfter(List<Change> changes) {
        Map<String, JsonNode> rows = new HashMap<>();
        for (Change change : changes) {
            if (change.isDelete()) {
                rows.remove(change.keyText());
            } else {
                rows.put(change.keyText(), jsonOf(change).get("after"));
            }
        }
        return rows;
    }

    List<Change> changes(String feed) {
        return read(feed, Start.earliest());
    }

    List<Change> read(String feed, Start start) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader = braid.reader(ReadOptions.feed(feed).from(start).untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(Duration.ofMillis(100));
                if (batch != null) {
                    changes.addAll(batch.changes());
                }
            }
        }
        return changes;
    }

    static JsonNode jsonOf(Change change) {
        return json(change.isDelete() ? change.headers().get(0).value().text() : change.valueText());
    }

    static JsonNode json(String text) {
        try {
            return JSON.readTree(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        long began = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - began > PATIENCE.toNanos()) {
                fail(
                        "Waited in vain for %s. %s",
                        what, braid.await(braid.admin().sources().list()));
            }
            Thread.sleep(20);
        }
    }
}
