package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.DEFINE;
import static braid.postgres.CapturedChange.Op.DROP;
import static braid.postgres.CapturedChange.Op.READ;
import static braid.postgres.CapturedChange.Op.SUSPEND;
import static braid.postgres.MemorySink.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MigrationsTest extends SourceFixture {
    private static final String ORDERS = "public.orders";

    @BeforeEach
    void followOrders() throws Exception {
        sql("create table orders (id int primary key, n int); insert into orders values (1, 10), (2, 20)");
        follow();
    }

    @Test
    void anAddedColumnFlowsThroughWithoutACopy() throws Exception {
        sql("alter table orders add phone text; insert into orders values (3, 30, '555')");

        await("the new column", () -> sink.changes(ORDERS, DEFINE).size() == 2);
        catchUp();
        assertThat(sink.changes(ORDERS, DEFINE).get(1).value().get("columns"))
                .isEqualTo(json("{\"id\":\"integer\",\"n\":\"integer\",\"phone\":\"text\"}"));
        assertThat(sink.changes(ORDERS, CREATE))
                .extracting(MemorySink.Saved::after)
                .containsExactly(json("{\"id\":3,\"n\":30,\"phone\":\"555\"}"));
        assertThat(sink.changes(ORDERS, READ, SUSPEND)).hasSize(2);
    }

    @Test
    void upkeepCausesNoCopy() throws Exception {
        postgres.execute("vacuum (full, freeze) orders");
        postgres.execute("reindex table concurrently orders");
        whileStopped();

        whileStopped(
                "grant select (n) on orders to public; alter table orders alter n set default 1",
                "create index on orders (n); alter table orders replica identity full; update orders set n = 5");

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, READ, SUSPEND)).hasSize(2);
    }

    @Test
    void aColumnThatIsDroppedAndLaterAddedAgainHasNoOldValues() throws Exception {
        whileStopped("alter table orders drop n; insert into orders values (3)");
        assertThat(sink.changes(ORDERS, CREATE))
                .extracting(MemorySink.Saved::after)
                .containsExactly(json("{\"id\":3}"));

        whileStopped("alter table orders add n int");

        assertThat(sink.rows(ORDERS)).hasSize(3).noneMatch(row -> row.hasNonNull("n"));
    }

    @Test
    void aGeneratedColumnThatBecomesAnOrdinaryOneIsCopied() throws Exception {
        whileStopped("alter table orders add twice int generated always as (n * 2) stored");

        whileStopped("alter table orders alter twice drop expression");

        assertCopied(ORDERS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "alter table orders rename n to m; insert into orders values (3, 30); alter table orders rename m to n",
                "alter table orders add m int; insert into orders values (3, 30, 1); alter table orders drop m",
                "alter table orders replica identity full, drop constraint orders_pkey; insert into orders values (1, 11);"
                        + " delete from orders where n = 10; alter table orders add primary key (id)",
                "alter table orders replica identity full, drop constraint orders_pkey, add primary key (n);"
                        + " alter table orders alter id drop not null; update orders set id = null where n = 10"
            })
    void aMigrationThatNoSurveySawInTimeIsAnnouncedAndMended(String migration) throws Exception {
        whileStopped(migration);

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, DEFINE, SUSPEND))
                .extracting(MemorySink.Saved::op)
                .containsExactly(DEFINE, SUSPEND, DEFINE);
    }

    @Test
    void aRenamedSchemasTableGetsItsLiveChangesAndIsCopiedOnce() throws Exception {
        source = new SourceConfig("shop", source.url(), source.password(), List.of("*.*"));
        whileStopped(
                "create schema next; create table next.items (id int primary key); insert into next.items values (1)");
        sql("insert into next.items values (2)");
        hearAll();

        sql("alter schema next rename to live");
        awaitCopied("live.items");
        sql("insert into live.items values (3)");

        assertCopied("live.items");
        assertThat(sink.changes("live.items", CREATE)).hasSize(1);
        assertThat(sink.changes("live.items", READ)).hasSize(2);
    }

    @Test
    void aTableThatTheLastReleaseStoredIsTrustedWithoutACopy() throws Exception {
        stopCapture();
        Table now = sink.checkpoint().tables().get(ORDERS);
        Table stored = new Table(
                ORDERS,
                "public",
                "orders",
                now.root(),
                now.oid(),
                now.file(),
                now.membership(),
                now.columns(),
                now.key());
        sink.save(sink.checkpoint().withTables(Map.of(ORDERS, stored))).join();

        whileStopped("update orders set n = 0");

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, READ, SUSPEND)).hasSize(2);
        assertThat(sink.checkpoint().tables()).containsEntry(ORDERS, now);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "alter table orders add state text default 'new'",
                "alter table orders add serial serial",
                "alter table orders alter n type int using n + 1",
                "alter table orders alter id type text",
                "alter table orders drop n, add n int",
                "alter table orders rename id to number; delete from orders where number = 1",
                "alter table orders drop constraint orders_pkey, add primary key (n); delete from orders where n = 10",
                "alter table orders replica identity full; alter table orders drop constraint orders_pkey,"
                        + " add primary key (n); update orders set id = 1",
                "drop table orders; create table orders (id int primary key, n int); insert into orders values (5, 5)",
                "alter publication braid_shop drop table orders; delete from orders where id = 1;"
                        + " alter publication braid_shop add table orders"
            })
    void rowsThatChangeBehindTheSlotsBackAreCopiedAgain(String migration) throws Exception {
        sql(migration);

        awaitCopied(ORDERS);
    }

    @Test
    void newTablesAndPartitionsAreCopiedAndFollowed() throws Exception {
        sql("""
                create table "Odd? ""name""s" ("a'b?" int primary key); insert into "Odd? ""name""s" values (1);
                create table events (id int primary key) partition by range (id);
                create table events_1 partition of events for values from (0) to (10);
                create table events_2 partition of events for values from (10) to (20);
                insert into events values (1), (2), (11)""");
        awaitCopied("public.\"Odd? \"\"name\"\"s\"");

        sql("update events set id = 12 where id = 2");

        assertCopied("public.events_1");
        assertCopied("public.events_2");
    }

    @Test
    void aRenamedTableEndsUnderItsOldNameAndIsCopiedUnderItsNewOne() throws Exception {
        sql("alter table orders rename to sales; insert into sales values (3, 30)");

        awaitCopied("public.sales");
        assertThat(sink.changes(ORDERS, CREATE, SUSPEND, DROP))
                .extracting(MemorySink.Saved::op)
                .endsWith(DROP)
                .doesNotContain(CREATE);
    }

    @Test
    void aTableWithoutAKeyIsSuspendedAloudAndStaysWritable() throws Exception {
        sql("create table visits (page text); alter table orders drop constraint orders_pkey");
        await("both suspensions", () -> sink.checkpoint().suspended().size() == 2);
        assertThat(sink.changes("public.visits", SUSPEND).get(0).value().toString())
                .contains("public.visits has no primary key");

        sql("insert into visits values ('a'); update visits set page = 'b'; delete from orders where id = 1");
        sql("alter table visits add primary key (page); alter table orders add primary key (id)");

        awaitCopied("public.visits");
        awaitCopied(ORDERS);
        assertThat(sink.checkpoint().suspended()).isEmpty();
    }
}
