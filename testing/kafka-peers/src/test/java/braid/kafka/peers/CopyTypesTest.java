package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The values that the manual's copy keeps, and those that it refuses. */
@Execution(ExecutionMode.CONCURRENT)
class CopyTypesTest extends Captures {
    @Test
    void copyKeepsTypesThatDebeziumDoesNotKnowAndNumbersThatAreNotFinite() throws Exception {
        postgres.execute("""
                create type address as (nr int, street text); create domain amount as int;
                create table orders (id int primary key, place address, spans int4multirange, amounts amount[],
                                     price numeric, most numeric, wait interval, who name, notes text[])""");
        String insert = """
                insert into orders values ((select count(*) + 1 from orders), (1, %1$s), '{[1,3)}', '{7}',
                    'NaN', 'Infinity', '1 mon', 'me', array[%1$s, null])""".formatted(LARGE);
        String sent = """
                select json_build_object('id', id, 'place', translate(encode(place::text::bytea, 'base64'), chr(10), ''),
                    'spans', encode('{[1,3)}', 'base64'), 'amounts', array[encode('7', 'base64')], 'price', 'NAN',
                    'most', 'POSITIVE_INFINITY', 'wait', 'P0Y1M0DT0H0M0S', 'who', who, 'notes', notes)
                from orders order by id""";
        postgres.execute(insert);
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable("copy.notifications");
        Program replica = startReplica(ORDERS, allow("amounts"), allow("notes"));
        awaitRows(replica, sent);

        postgres.execute(insert);
        postgres.execute("update orders set who = 'you' where id = 2; update orders set id = 3 where id = 1");

        awaitRows(replica, sent);
    }

    @Test
    void copyStopsAtArraysThatDebeziumLoses() throws Exception {
        postgres.execute("""
                create domain waits as interval[];
                create table plain (id int primary key, v interval[]); insert into plain values (1, '{1 day}');
                create table named (id int primary key, v waits); insert into named values (1, '{1 day}');
                create table numbers (id int primary key, v int[]); insert into numbers values (1, '{{1,2},{3,4}}');
                create table words (id int primary key, v text[]); insert into words values (1, '{{a},{b}}')""");
        startConnect(NEVER);
        awaitTable("copy.notifications");

        for (String name : List.of("plain", "named")) {
            assertThat(errorOfCopying(name)).contains("an array of interval");
        }
        for (String name : List.of("numbers", "words")) {
            assertThat(errorOfCopying(name)).contains("several dimensions", "the column v");
        }
    }

    @Test
    void connectorStopsAtAValueThatItCannotConvert() throws Exception {
        postgres.execute("create table orders (id int primary key, prices numeric[]); insert into orders values (1)");
        startCopying(allow("prices"));

        postgres.execute("insert into orders values (2, '{1,NaN}')");

        await("the connector's error", () -> connect.output().contains("Task is being killed"));
        assertThat(connect.output()).contains("public.orders.prices");
    }

    @Test
    void copyTakesAnArrayWithoutItsBoundsAndATimeWithoutItsOffsetOnlyIfAllowed() throws Exception {
        postgres.execute("""
                create domain hour as timetz;
                create table orders (id int primary key, counts int[], at hour);
                insert into orders values (1, '{7,8}', '10:00+00'), (2, '[0:1]={7,8}', '12:00+02')""");
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable("copy.notifications");

        for (List<String> columns : List.of(List.of("counts", "at"), List.of("at", "counts"))) {
            Program refused =
                    startReplicaIn(columns.get(0).equals("at") ? "shop.db" : "other.db", ORDERS, allow(columns.get(0)));
            await("the copy's error", () -> !refused.process().isAlive());
            assertThat(refused.output()).contains("add " + allow(columns.get(1)));
        }

        awaitRows(
                startReplica(ORDERS, allow("counts"), allow("at")),
                "select json_build_object('id', id, 'counts', array[7, 8], 'at', '10:00:00Z') from orders order by id");
    }

    @ParameterizedTest
    @CsvSource({
        "'id int, v text unique', null, has two rows",
        "'id int primary key, bits varbit', B'01', has the column bits"
    })
    void copyRefusesRowsOrValuesThatItCannotTellApart(String columns, String value, String error) throws Exception {
        postgres.execute("create table orders (%s); insert into orders select n, %s from generate_series(1, 2) n"
                .formatted(columns, value));
        startConnect(NEVER);
        awaitTable("copy.notifications");

        assertThat(errorOfCopying("orders")).contains(error);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyKeepsLargeColumnsUnderANewKeyBesideATableWithACapital(boolean olderThanTheTriggers) throws Exception {
        if (olderThanTheTriggers) {
            postgres.execute("drop event trigger braid_before, braid_after; drop schema braid cascade");
        }
        postgres.execute("""
                create table "Customer" (id int primary key);
                create table orders (id int primary key, receipt text)""");
        postgres.execute("insert into orders values (1, " + LARGE + ")");
        if (olderThanTheTriggers) {
            postgres.executeFile(EXAMPLES.resolve("migrations.sql"));
        }
        Program replica = startCopying();

        postgres.execute("update orders set id = 2");

        awaitEqualRows(replica);
    }

    private static String allow(String column) {
        return "--allow=" + ORDERS + "." + column;
    }
}
