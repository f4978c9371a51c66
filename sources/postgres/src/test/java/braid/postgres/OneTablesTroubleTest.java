package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.READ;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is odd about one table stops neither the others nor the application. */
final class OneTablesTroubleTest extends SourceFixture {
    @Test
    void keysOfDomainsAreCopiedPastTheFirstChunk() throws Exception {
        sql("""
                create type region as enum ('eu'); create domain market as region; create domain code as char(5);
                create table a (market market, id int, primary key (market, id)); insert into a select 'eu', generate_series(1, 2500);
                create table b (id code primary key); insert into b select generate_series(10001, 12500);
                alter domain code add check (value > '2') not valid""");

        follow();

        assertCopied("public.a");
        assertCopied("public.b");
    }

    @Test
    void keysOfOddTypesAreCopiedPastTheFirstChunk() throws Exception {
        Map<String, String> keys = Map.of(
                "bit(12)", "i::bit(12)",
                "int[]", "array[i % 7, i]",
                "pair", "row(i % 7, i)::pair",
                "interval day", "i * interval '1 day'",
                "int4range", "int4range(i, i + 1)");
        sql("create type pair as (a int, b int)");
        List<String> tables = new ArrayList<>();
        for (Map.Entry<String, String> key : keys.entrySet()) {
            String table = "public.t" + tables.size();
            boolean temporal = key.getKey().equals("int4range") && number("show server_version_num") >= 180_000;
            sql("create table %s (g int4range default '[0,1)', k %s, primary key (g, k %s))"
                    .formatted(table, key.getKey(), temporal ? "without overlaps" : ""));
            sql("insert into %s (k) select %s from generate_series(1, 2500) i".formatted(table, key.getValue()));
            tables.add(table);
        }
        follow();

        for (String table : tables) {
            sql("delete from %s where k = (select k from %s limit 1)".formatted(table, table));
        }

        catchUp();
        assertThat(tables).allSatisfy(table -> assertThat(sink.rows(table)).hasSize(2499));
    }

    @Test
    void aCopyThatFailsIsShownAndTriedAgainWhileEverythingElseGoesOn() throws Exception {
        postgres.execute("create schema closed; create type closed.region as enum ('eu');"
                + "create table a (region closed.region, id int, primary key (region, id)); alter table a owner to app;"
                + "insert into a select 'eu', generate_series(1, 2500)");
        sql("create table b (id int primary key); insert into b select generate_series(1, 5000)");
        create();
        startCapture();
        await("the failure", () -> sink.checkpoint().doubts().failedCopies().containsKey("public.a"));

        sql("insert into a values ('eu', 0)");
        await("the other copy", () -> sink.changes("public.b", READ).size() == 5000);
        hearAll();

        assertThat(sink.changes("public.a", CREATE)).hasSize(1);
        assertThat(sink.checkpoint().doubts().failedCopies().get("public.a")).contains("schema closed");
        postgres.execute("grant usage on schema closed to app");
        assertCopied("public.a");
        assertThat(sink.checkpoint().doubts().failedCopies()).isEmpty();
    }

    @Test
    void aTableThatTheServerRefusesToPublishIsSuspendedAlone() throws Exception {
        sql("create table a (id int primary key)");
        follow();
        postgres.execute("""
                create function refuse() returns event_trigger language plpgsql as $$ begin raise 'frozen'; end $$;
                create event trigger frozen on ddl_command_start when tag in ('ALTER PUBLICATION') execute function refuse()""");

        whileStopped("create table b (id int primary key); insert into a values (1)");

        assertCopied("public.a");
        assertThat(sink.checkpoint().suspended().get("public.b").reason()).contains("frozen");
    }

    @Test
    void aCatalogThatIsTooLargeForOneAnswerIsReadInPages() throws Exception {
        sql("create table orders (id int primary key); insert into orders values (1); create schema other");
        sql("""
                do $$ begin
                    execute (select format('create table other.t0 (id int primary key, %s)',
                        string_agg(rpad('c' || i, 60, '_') || ' timestamptz', ', ')) from generate_series(1, 1500) i);
                    for i in 1..120 loop execute format('create table other.t%s (like other.t0 including all)', i); end loop;
                end $$""");

        follow();

        assertCopied("public.orders");
        assertThat(SourceCheck.problems(new SourceConfig("all", source.url(), source.password(), List.of("*.*"))))
                .isEmpty();
    }

    @Test
    void aTableThatLosesItsReplicaIdentityIsTakenOutSoThatItsWritesWork() throws Exception {
        sql("""
                create table a (id int primary key, n int not null); alter table a replica identity using index a_pkey;
                create table b (id int primary key); create table c (id int primary key); create schema other""");
        follow();

        whileStopped("""
                alter table a drop constraint a_pkey, add primary key (n, id); alter table b replica identity nothing;
                alter table c drop constraint c_pkey; alter table c set schema other""");

        sql("delete from a; delete from b; delete from other.c");
        assertThat(sink.checkpoint().suspended()).containsKeys("public.a", "public.b");
    }

    @Test
    void aSourceThatDoesNotRunStillTakesOutAPartitionedTableThatHasLostItsKey() throws Exception {
        sql("""
                create table a (id int primary key) partition by range (id); create table a_0 partition of a default;
                insert into a values (1)""");
        follow();
        stopCapture();
        sql("alter table a drop constraint a_pkey");

        Capture.tend(source);

        sql("delete from a");
        whileStopped("insert into a values (2); alter table a add primary key (id)");
        assertCopied("public.a_0");
    }

    @Test
    void aFullIdentityWithAGeneratedColumnIsPublishedOnlyWhereWritesThenWork() throws Exception {
        sql(
                "create table a (id int primary key, n int); alter table a replica identity full; insert into a values (1, 1)");
        follow();

        whileStopped("alter table a add twice int generated always as (n * 2) stored");

        sql("update a set n = 2");
        assertThat(sink.checkpoint().suspended()).hasSize(number("show server_version_num") >= 180_000 ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource({
        "WIN1252, 809de9, €\u009dé",
        "WIN1253, e1aa, α\uDB80\uDCAA",
        "EUC_JP, a4a2a9a1, あ\uDB80\uDCA9\uDB80\uDCA1"
    })
    void bytesWithNoUnicodeFormArriveAlikeLiveAndCopied(String encoding, String hex, String expected) throws Exception {
        postgres.execute("create database legacy owner app template template0 encoding " + encoding);
        DatabaseUrl url = DatabaseUrl.parse("postgresql://app@127.0.0.1:" + postgres.port() + "/legacy");
        source = new SourceConfig("shop", url, source.password(), source.tables());
        String odd = "convert_from('\\x" + hex + "', '" + encoding + "')";
        inLegacy("create table a (name text, id int, done bool, note text, primary key (name, id));"
                + " insert into a select " + odd + ", generate_series(1, 2500), true");
        follow();

        inLegacy("insert into a values (" + odd + ", 0, true)");

        catchUp();
        assertThat(sink.rows("public.a")).hasSize(2501).allSatisfy(row -> {
            assertThat(row.get("name").asText()).isEqualTo(expected);
            assertThat(row.get("done").booleanValue()).isTrue();
            assertThat(row.get("note").isNull()).isTrue();
        });
    }

    private void inLegacy(String statements) throws SQLException {
        try (Connection connection = DriverManager.getConnection(postgres.url().replace("/postgres?", "/legacy?"));
                Statement statement = connection.createStatement()) {
            statement.execute("set role app; " + statements);
        }
    }
}
