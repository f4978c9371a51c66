package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import braid.testing.postgres.Postgres;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real PostgreSQL, and a capture that logs in with a password as the role {@code app}, which is no superuser. */
abstract class SourceFixture {
    static final String PASSWORD = "s3cret wörd";

    /** 64 KB that do not compress, so PostgreSQL stores them outside their row. */
    static final String LARGE = "(select string_agg(md5(random()::text), '') from generate_series(1, 2000))";

    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    Path folder;

    Postgres postgres;
    SourceConfig source;
    Capture capture;
    final MemorySink sink = new MemorySink();
    SourceMemory memory = SourceMemory.of(() -> 512 << 20);

    private Thread thread;
    private volatile Throwable ending;

    @BeforeEach
    void startPostgres() throws Exception {
        postgres = new Postgres(folder);
        postgres.execute("create role app login replication password '" + PASSWORD + "';"
                + "grant create on database postgres to app; grant create on schema public to app");
        source = new SourceConfig(
                "shop",
                DatabaseUrl.parse("postgresql://app@127.0.0.1:" + postgres.port() + "/postgres"),
                new Password.InFile(Files.writeString(folder.resolve("password"), PASSWORD + "\n")),
                List.of("public.*"));
    }

    @AfterEach
    void stopAll() throws Exception {
        stopCapture();
        if (postgres != null) {
            postgres.close();
        }
    }

    /** Runs statements in one transaction, as the role that owns the tables. */
    void sql(String statements) throws SQLException {
        postgres.execute("set role app; " + statements);
    }

    void create() throws SQLException {
        SourceCheck.requireNew(source);
        Capture.begin(source, sink, 1);
    }

    /** Creates the source, and returns once its tables are copied. */
    void follow() throws Exception {
        create();
        startCapture();
        catchUp();
    }

    void startCapture() {
        Capture started = new Capture(source, sink, memory);
        capture = started;
        ending = null;
        thread = new Thread(() -> {
            try {
                started.run();
            } catch (InterruptedException stopped) {
                // The test has stopped it.
            } catch (RuntimeException | AssertionError e) {
                ending = e;
            }
        });
        thread.start();
    }

    void stopCapture() throws InterruptedException {
        if (thread != null) {
            thread.interrupt();
            thread.join();
        }
    }

    /** Waits until the capture has ended by itself, and returns why. */
    Throwable ending() throws InterruptedException {
        assertThat(thread).isNotNull();
        thread.join(PATIENCE.toMillis());
        assertThat(thread.isAlive()).as("the capture still runs").isFalse();
        Throwable why = ending;
        ending = null;
        return why;
    }

    /** Runs statements whose commit the slot sends at once, and other sessions see only after {@link #endWaitForStandby}. */
    FutureTask<Void> commitAndWaitForStandby(String statements) throws Exception {
        postgres.execute("alter system set synchronous_standby_names = 'absent'");
        postgres.query("select pg_reload_conf()");
        postgres.execute("checkpoint"); // It is the checkpointer that takes that setting up.
        FutureTask<Void> commit = new FutureTask<>(() -> {
            sql(statements);
            return null;
        });
        new Thread(commit).start();
        await("the wait", () -> number("select count(*) from pg_stat_activity where wait_event = 'SyncRep'") > 0);
        return commit;
    }

    void endWaitForStandby(FutureTask<Void> commit) throws Exception {
        postgres.query("select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'");
        commit.get();
    }

    void awaitIdleSlot() throws Exception {
        await(
                "an idle slot",
                () -> postgres.query("select 1 from pg_replication_slots where active")
                        .isEmpty());
    }

    /** Waits until the sink has every commit so far. */
    void hearAll() throws Exception {
        long now = number("select (extract(epoch from clock_timestamp()) * 1e6)::int8");
        await("all commits", () -> sink.checkpoint().heardThroughMicros() >= now);
    }

    /** Waits until the sink has every commit so far, and nothing is left to copy. */
    void catchUp() throws Exception {
        hearAll();
        await("the end of copying", () -> {
            Checkpoint checkpoint = sink.checkpoint();
            return checkpoint.tables().values().stream().noneMatch(checkpoint::awaitsRows);
        });
    }

    /** Runs each text in a transaction of its own while no capture runs. Returns once a survey and its copies have ended. */
    void whileStopped(String... transactions) throws Exception {
        stopCapture();
        for (String statements : transactions) {
            sql(statements);
        }
        startCapture();
        catchUp();
    }

    /** For tables of integers and text, whose JSON is the same as PostgreSQL's own. */
    void assertCopied(String table) throws Exception {
        catchUp();
        assertThat(differences(table)).isEmpty();
    }

    /** For a migration, which the capture notices only with its next survey. */
    void awaitCopied(String table) throws Exception {
        await("an equal copy of " + table, () -> differences(table).isEmpty());
        assertCopied(table);
    }

    private List<String> differences(String table) throws SQLException {
        Set<JsonNode> missing = new HashSet<>();
        postgres.query("select to_json(t) from " + table + " t").forEach(row -> missing.add(MemorySink.json(row)));
        List<String> found = new ArrayList<>();
        sink.rows(table).stream().filter(row -> !missing.remove(row)).forEach(row -> found.add("extra " + row));
        missing.forEach(row -> found.add("missing " + row));
        return found.stream()
                .limit(10)
                .map(line -> line.substring(0, Math.min(200, line.length())))
                .toList();
    }

    long number(String query) throws SQLException {
        return Long.parseLong(postgres.query(query).get(0));
    }

    void await(String what, Callable<Boolean> condition) throws Exception {
        long began = System.nanoTime();
        while (!condition.call()) {
            if (ending != null) {
                throw new AssertionError("The capture ended before " + what, ending);
            } else if (System.nanoTime() - began > PATIENCE.toNanos()) {
                fail("Waited in vain for %s. %s %s", what, capture.status(), sink.checkpoint());
            }
            Thread.sleep(20);
        }
    }
}
