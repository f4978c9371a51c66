package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.DEFINE;
import static braid.postgres.CapturedChange.Op.DELETE;
import static braid.postgres.CapturedChange.Op.SUSPEND;
import static braid.postgres.CapturedChange.Op.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import braid.postgres.CapturedChange.Op;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new table's changes arrive from its first row, or else a gap is announced. */
final class FirstChangesTest extends SourceFixture {
    private static final String JOBS = "public.jobs";
    private static final String OLD = "create table old (id int primary key)";
    private static final String MAKE = "create table jobs (id int primary key, state text);";

    @ParameterizedTest
    @ValueSource(strings = {"default", "full"})
    void theyAreWhatAFollowedTableGets(String identity) throws Exception {
        String make = """
                create table T (id int, "a ""b]:" text, gone int, twice int generated always as (id * 2) stored, flag bool, bits varbit,
                    n numeric(6, 2), x float8, at timestamptz, photo bytea, tags text[], doc jsonb, mood mood, name varchar(9),
                    large text, primary key (id, name));
                alter table T drop gone; alter table T replica identity\s""" + identity + ";";
        make = postgres.query("show server_version_num").get(0).compareTo("18") >= 0 && identity.equals("full")
                ? make.replace("generated always as (id * 2) stored", "")
                : make;
        String writes = """
                insert into T (id, "a ""b]:", flag, bits, n, x, at, photo, tags, doc, mood, name, large) values
                    (1, E'it''s flag[boolean]:true \\\\ \\n Zoë''', true, '101', 'NaN', '-Infinity', '2027-01-02 03:04:05.6+01', '\\x00ff',
                        '{"a b",NULL}', '{"k": "''"}', 'calm', 'null',
                        (select string_agg(md5(n::text), '') from generate_series(1, 2000) n)),
                    (2, '', false, '', -1.5, 1e-300, null, '', '{}', 'null', null, ' new-tup', 'unchanged-toast-datum');
                update T set flag = not flag; update T set id = id + 10; delete from T""";
        sql("create type mood as enum ('calm');" + make.replace(" T ", " old "));
        follow();

        whileStopped(
                make.replace(" T ", " jobs "),
                (writes + ";").replaceAll("\\bT\\b", "jobs") + writes.replaceAll("\\bT\\b", "old"));

        assertThat(contentsOf(JOBS)).hasSize(10).isEqualTo(contentsOf("public.old"));
        assertThat(kinds()).startsWith(DEFINE, CREATE).doesNotContain(SUSPEND);
        await("the spare slot's end", () -> number("select count(*) from pg_replication_slots") == 1);
    }

    @Test
    void eachComesOnceThoughTheTableIsWrittenToWhileItIsPublished() throws Exception {
        sql(OLD);
        follow();
        int count = 0;
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("set role app;" + MAKE + "insert into jobs values (1, '0')");
            for (int afterwards = 0; afterwards < 10; afterwards += kinds().isEmpty() ? 0 : 1) {
                statement.execute("update jobs set state = '%d'; select pg_sleep(0.05)".formatted(++count));
            }
        }
        assertCopied(JOBS);

        assertThat(sink.changes(JOBS, CREATE, UPDATE))
                .extracting(change -> change.after().get("state").asInt())
                .containsExactlyElementsOf(
                        IntStream.rangeClosed(0, count).boxed().toList());
        assertThat(kinds()).doesNotContain(SUSPEND);
    }

    @Test
    void aSuccessorSendsTheRest() throws Exception {
        crashAmidTheFirstChanges();
        startCapture();
        assertCopied(JOBS);

        assertThat(sink.changes(JOBS, CREATE)).hasSize(100);
        assertThat(sink.changes(JOBS, DELETE)).hasSize(50);
        assertThat(sink.repeats()).isPositive();
        assertThat(kinds()).doesNotContain(SUSPEND);
    }

    @Test
    void aSuccessorThatCannotReadThemAnnouncesTheGap() throws Exception {
        crashAmidTheFirstChanges();
        postgres.query("select pg_create_physical_replication_slot('other' || n) from generate_series(1, 9) n");
        startCapture();
        assertCopied(JOBS);

        assertThat(kinds()).endsWith(SUSPEND, DEFINE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "create table draft (id int primary key); insert into draft values (1); alter table draft rename to jobs",
                MAKE + "|alter table jobs rename to t; insert into t values (1); alter table t rename to jobs",
                MAKE + "|alter schema public rename to s|insert into s.jobs values (1)|alter schema s rename to public",
                "create unlogged table jobs (id int primary key); insert into jobs values (1)|alter table jobs set logged",
                MAKE + "insert into jobs values (1); truncate old, jobs",
                MAKE + "insert into jobs values (1, 'new')|alter table jobs rename state to step",
                "create table jobs (id int); insert into jobs values (1)|update jobs set id = 2|alter table jobs add primary key (id)"
            })
    void aGapIsAnnouncedIfTheLogMayNotHaveThemAllAsTheTableIsNow(String transactions) throws Exception {
        postgres.execute("alter schema public owner to app");
        sql(OLD);
        follow();

        whileStopped(transactions.split("\\|", -1));

        assertCopied(JOBS);
        assertThat(kinds()).endsWith(SUSPEND, DEFINE);
    }

    @Test
    void aGapIsAnnouncedIfTheServerGivesUpTheDecoding() throws Exception {
        postgres.execute("alter role app set work_mem = '1MB'; alter role app set temp_file_limit = '1MB'");
        sql(OLD);
        follow();

        whileStopped(MAKE + "insert into jobs select generate_series(1, 50), repeat('x', 100000)");

        assertCopied(JOBS);
        assertThat(kinds()).containsExactly(SUSPEND, DEFINE);
        assertThat(number("select count(*) from pg_replication_slots")).isOne();
    }

    @Test
    void aGapIsAnnouncedIfEveryAttemptEndsTheSession() throws Exception {
        sql(OLD);
        follow();
        postgres.execute("revoke execute on function pg_drop_replication_slot from public");

        whileStopped(MAKE + "insert into jobs values (1)");

        assertCopied(JOBS);
        assertThat(kinds()).endsWith(SUSPEND, DEFINE);
    }

    @Test
    void aRowLacksAColumnThatWasAddedLater() throws Exception {
        sql(OLD);
        follow();

        whileStopped(MAKE + "insert into jobs values (1)", "alter table jobs add seats int not null default 5");

        assertCopied(JOBS);
        assertThat(sink.changes(JOBS, CREATE).get(0).after()).hasToString("{\"id\":1,\"state\":null}");
    }

    @Test
    void theyArriveFromADatabaseInAnotherEncoding() throws Exception {
        postgres.execute("create database other owner app encoding 'WIN1252' template template0");
        String url = "postgresql://app@127.0.0.1:" + postgres.port() + "/other";
        source = new SourceConfig("shop", DatabaseUrl.parse(url), source.password(), List.of("public.*"));
        try (Connection connection = DriverManager.getConnection(postgres.url().replace("/postgres?", "/other?"));
                Statement statement = connection.createStatement()) {
            statement.execute("set role app;" + OLD);
            follow();
            statement.execute(
                    "create table \"café, \"\"b\"\"\" (id text primary key); insert into \"café, \"\"b\"\"\" values ('5 €')");
        }
        String table = "public.\"café, \"\"b\"\"\"";
        await("the definition", () -> !sink.changes(table, DEFINE).isEmpty());

        assertThat(sink.changes(table, CREATE))
                .extracting(row -> row.after().get("id").asText())
                .containsExactly("5 €");
    }

    @Test
    void aGapIsAnnouncedIfAWriterOutlastsThePublication() throws Exception {
        sql(OLD);
        follow();
        stopCapture();
        sql(MAKE);
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("begin; insert into jobs values (1)");
            startCapture();
            await("the definition", () -> kinds().contains(DEFINE));
            statement.execute("commit");
        }

        assertCopied(JOBS);
        assertThat(kinds()).containsExactly(SUSPEND, DEFINE);
    }

    @Test
    void aPartitionWhoseRootIsNotPublishedGetsThemToo() throws Exception {
        source = new SourceConfig("shop", source.url(), source.password(), List.of("public.*"), List.of("public.b"), 0);
        sql("""
                create table root (id int primary key) partition by list (id);
                create table a partition of root for values in (1); create table b partition of root for values in (2)""");
        follow();

        whileStopped(
                "create table jobs partition of root for values in (3); insert into root values (3); delete from root");

        assertThat(kinds()).containsExactly(DEFINE, CREATE, DELETE);
    }

    private void crashAmidTheFirstChanges() throws Exception {
        sql(OLD);
        follow();
        sink.watcher = change -> {
            if (change.op() == DEFINE) {
                sink.hold();
            }
        };
        sql(MAKE + "insert into jobs select generate_series(1, 100); delete from jobs where id > 50");
        await("the changes", () -> sink.heldCheckpoints() > 0);
        stopCapture();
        sink.watcher = change -> {};
        sink.crash(new Random(1));
    }

    private List<Op> kinds() {
        return sink.changes(JOBS, DEFINE, SUSPEND, CREATE, UPDATE, DELETE).stream()
                .map(MemorySink.Saved::op)
                .toList();
    }

    private List<JsonNode> contentsOf(String table) {
        return sink.changes(table, CREATE, UPDATE, DELETE).stream()
                .<JsonNode>map(change -> {
                    ObjectNode value = change.value().deepCopy();
                    value.withObject("/source").remove(List.of("table", "position", "lsn"));
                    return value.set("key", change.key());
                })
                .toList();
    }
}
