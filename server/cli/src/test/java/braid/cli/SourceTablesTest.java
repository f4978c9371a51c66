package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.model.ErrorCode;
import braid.protocol.SourceProtocol.SourceState;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What becomes of a database's tables in Braid. */
@Timeout(180)
final class SourceTablesTest extends SourceFixture {
    @BeforeEach
    void startOneNode() throws Exception {
        start(ClusterPlan.of(1));
    }

    @Test
    void addedColumnsAndNewTablesFlowThroughAndReadersLearnOfThem() throws Exception {
        sql("""
                create table customers (id int primary key); create table orders (id int primary key);
                insert into customers values (1); insert into orders values (1)""");
        add().succeeded();
        awaitEqual("customers");

        sql("alter table customers add phone text; update customers set phone = '555'; insert into orders values (2)");
        sql("create table \"Größe\" (id int primary key); create table visits (page text)");
        awaitEqual("customers");
        awaitEqual("orders");

        await("all news", () -> news("public.visits").has("reason"));
        assertThat(news("public.customers").get("columns")).isEqualTo(json("{\"id\":\"integer\",\"phone\":\"text\"}"));
        assertThat(shell.run("source", "show", "shop").succeeded())
                .containsPattern("public.\"Größe\" +shop.public.Gr__e-[0-9a-f]{12} ")
                .containsPattern("suspended +public.visits has no primary key");
        assertThat(shell.run("doctor", "--json").out()).contains("SOURCE_TABLE_SUSPENDED");
        await(
                "the exception",
                () -> jsonOf(read("shop.progress", Start.snapshot()).get(0))
                        .get("except")
                        .equals(json("[\"shop.public.visits\"]")));
    }

    @Test
    void theDoctorTellsOfACopyThatKeepsFailingUntilItIsNoLongerNeeded() throws Exception {
        postgres.execute("""
                create schema closed; create type closed.region as enum ('eu');
                create table a (region closed.region, id int, primary key (region, id)); alter table a owner to app;
                insert into a select 'eu', generate_series(1, 2500)""");
        add().succeeded();

        await("the finding", () -> shell.run("doctor", "--json").out().contains("permission denied for schema closed"));
        sql("truncate a");

        await("its end", () -> status().progress().troubled().isEmpty());
        awaitEqual("a");
    }

    @Test
    void aSourceThatIsAddedAgainDeletesTheRowsOfWhatWasDroppedMeanwhile() throws Exception {
        sql("""
                create table events (id int primary key) partition by range (id);
                create table events_1 partition of events for values from (0) to (10);
                create table events_2 partition of events for values from (10) to (20);
                create table gone (id int primary key); create table unselected (id int primary key);
                insert into events select generate_series(0, 19); insert into gone values (1); insert into unselected values (1)""");
        add().succeeded();
        awaitEqual("events");
        braid.await(braid.writer().put("shop.public.gone", "theirs", "{\"source\":{\"name\":\"other\"}}"));
        braid.await(braid.admin().createTable("shop.team.notes", 1));
        shell.run("source", "drop", "shop", "--force").succeeded();
        int earlierRecords = changes("shop.progress").size();
        sql("drop table events_1; drop table gone");

        add("--exclude", "public.unselected").succeeded();

        awaitEqual("events");
        await("the news", () -> news("public.gone").get("op").asText().equals("drop"));
        assertThat(news("public.events_1").get("op").asText()).isEqualTo("drop");
        assertThat(news("public.unselected").get("op").asText()).isEqualTo("define");
        assertThat(rowsAfter(changes("shop.public.gone"))).containsOnlyKeys("theirs");
        assertThat(rowsAfter(changes("shop.public.unselected"))).hasSize(1);
        await(
                "no exception",
                () -> jsonOf(read("shop.progress", Start.snapshot()).get(0))
                        .get("except")
                        .isEmpty());
        long lastDelete = Stream.of("shop.public.gone", "shop.public.events")
                .flatMap(table -> changes(table).stream())
                .filter(Change::isDelete)
                .mapToLong(Change::stamp)
                .max()
                .orElseThrow();
        assertThat(changes("shop.progress").stream()
                        .skip(earlierRecords)
                        .filter(record -> jsonOf(record).get("except").isEmpty()))
                .isNotEmpty()
                .allMatch(record -> record.stamp() > lastDelete);
    }

    @Test
    void aPauseAmidTheDeletesOfADroppedTableNeedsNoRepair() throws Exception {
        sql("""
                create table orders (id int primary key); insert into orders values (1);
                create table gone (id int primary key); insert into gone select generate_series(1, 100000)""");
        add().succeeded();
        catchUp("shop");
        shell.run("source", "drop", "shop", "--force").succeeded();
        sql("drop table gone");
        try (Reader deletes = braid.reader(ReadOptions.feed("shop.public.gone").from(Start.latest()))) {
            await("the reader's place", () -> deletes.poll(Duration.ofMillis(100)) != null);
            add().succeeded();
            await("the first delete", () -> {
                Batch batch = deletes.poll(Duration.ofMillis(100));
                return batch != null && !batch.isEmpty();
            });
            shell.run("source", "pause", "shop").succeeded();
        }
        awaitState(SourceState.PAUSED);
        sql("insert into orders values (2)");

        shell.run("source", "resume", "shop").succeeded();

        awaitEqual("orders");
        await("the news", () -> news("public.gone").get("op").asText().equals("drop"));
        assertThat(read("shop.public.gone", Start.snapshot())).isEmpty();
    }

    @Test
    void partitionsThatAreThenExcludedThroughAParentStayAsTheyWere() throws Exception {
        sql("""
                create table events (id int) partition by range (id);
                create table events_1 partition of events (primary key (id)) for values from (0) to (10);
                create table jobs (id int primary key) partition by range (id);
                create table old_jobs partition of jobs for values from (0) to (10) partition by range (id);
                create table jobs_1 partition of old_jobs for values from (0) to (10);
                create table jobs_2 partition of jobs for values from (10) to (20);
                create table jobs_3 partition of jobs for values from (20) to (30);
                insert into events values (1); insert into jobs values (1), (11), (21)""");
        add().succeeded();
        awaitEqual("jobs");
        shell.run("source", "drop", "shop", "--force").succeeded();
        sql("drop table jobs_3");

        add("--exclude", "public.events,public.old_jobs").succeeded();

        await("the news", () -> news("public.jobs_3").get("op").asText().equals("drop")); // They come last.
        catchUp("shop");
        assertThat(rowsAfter(changes("shop.public.events_1"))).hasSize(1);
        assertThat(rowsAfter(changes("shop.public.jobs"))).containsOnlyKeys("{\"id\":1}", "{\"id\":11}");
        assertThat(news("public.events_1").get("op").asText()).isEqualTo("define");
        assertThat(news("public.jobs_1").get("op").asText()).isEqualTo("define");
    }

    @Test
    void noProgressRecordVouchesForATableBetweenItsMigrationsNewsAndItsCopy() throws Exception {
        sql("create table orders (id int primary key); insert into orders values (1)");
        add().succeeded();
        awaitEqual("orders");
        shell.run("feed", "create", "all", "--tables", "shop.public.orders,shop.tables,shop.progress", "--streams", "1")
                .succeeded();

        for (int round = 0; round < 12; round++) {
            for (int beat = 0; beat < round % 3; beat++) { // A record is under way at only some of the heartbeats.
                catchUp("shop");
            }
            sql("alter table orders add c%d int default 0; insert into orders values (-%d)".formatted(round, round));
            awaitEqual("orders");
        }

        boolean awaitsCopy = false;
        int migrations = 0;
        for (Change change : changes("all")) {
            JsonNode value = jsonOf(change);
            switch (value.path("op").asText()) {
                case "define" -> {
                    awaitsCopy = true;
                    migrations++;
                }
                case "r" -> awaitsCopy = false;
                case "" ->
                    assertThat(awaitsCopy && value.get("except").isEmpty())
                            .as("%s", value)
                            .isFalse();
                default -> {}
            }
        }
        assertThat(migrations).isEqualTo(13);
    }

    @Test
    void truncatedDetachedAndDroppedRowsAreDeletedAndADroppedCopyIsMadeAgain() throws Exception {
        sql("""
                create table events (id int primary key) partition by range (id);
                create table events_1 partition of events for values from (0) to (10);
                create table events_2 partition of events for values from (10) to (20);
                create table events_3 partition of events for values from (20) to (30);
                create table other (id int primary key); insert into events select generate_series(0, 29)""");
        add("--tables", "public.events").succeeded();
        awaitEqual("events");

        sql("truncate events_1; insert into events values (1)");
        awaitEqual("events");
        sql("alter table events detach partition events_2");
        awaitEqual("events");
        sql("alter table events attach partition events_2 for values from (10) to (20); drop table events_3");
        awaitEqual("events");
        assertThat(news("public.events_3").get("op").asText()).isEqualTo("drop");
        assertThat(shell.run("table", "list").succeeded()).doesNotContain("events_", "other");

        shell.run("table", "drop", "shop.public.events", "--force").succeeded();
        awaitEqual("events");
    }

    @Test
    void aTruncationThatIsCutShortByACrashDeletesEachRowOnce() throws Exception {
        int rows = 200_000;
        sql("create table carts (id int primary key); insert into carts select generate_series(1, " + rows + ")");
        add().succeeded();
        catchUp("shop");

        try (Reader live = braid.reader(ReadOptions.feed("shop.public.carts").from(Start.latest()))) {
            sql("truncate carts; insert into carts values (7)");
            await("a delete", () -> {
                Batch batch = live.poll(Duration.ofSeconds(1));
                return batch != null && !batch.isEmpty();
            });
            cluster.kill(0);
        }
        cluster.start(0);

        awaitEqual("carts");
        assertThat(changes("shop.public.carts").stream()
                        .filter(Change::isDelete)
                        .count())
                .isEqualTo(rows);
    }

    @Test
    void eightDatabasesFeedOneTableAndOneTruncatesOnlyItsOwnRows() throws Exception {
        for (int part = 0; part < 8; part++) {
            postgres.execute("create database part" + part + " owner app");
            in(part, "create table orders (id int primary key)");
            in(part, "insert into orders select n * 8 + " + part + " from generate_series(0, 99) n");
            addPart(part);
        }
        for (int part = 0; part < 8; part++) {
            in(part, "insert into orders select n * 8 + " + part + " from generate_series(100, 199) n");
        }
        in(3, "truncate orders");
        for (int part = 0; part < 8; part++) {
            catchUp("p" + part);
        }

        List<Change> changes = changes("shop.public.orders");
        assertThat(rowsAfter(changes).values())
                .hasSize(7 * 200)
                .noneMatch(row -> row.get("id").intValue() % 8 == 3);
        assertThat(changes.stream().map(Change::partition).distinct()).hasSizeGreaterThan(500);
    }

    @Test
    void anUpdateThatLeavesALargeValueAsItIsKeepsItAndHoldsNoOtherTableUp() throws Exception {
        sql("""
                create table orders (id int primary key, status text, note text); create table stock (id int primary key);
                insert into stock values (1); insert into orders values (1, 'placed', %s)""".formatted(text(1)));
        add().succeeded();
        awaitEqual("orders");

        sql("update orders set status = 'paid'");
        sql("insert into stock values (2)");

        awaitEqual("stock");
        awaitEqual("orders");
        assertThat(jsonOf(changes("shop.public.orders").get(1)).get("unchanged"))
                .isEqualTo(json("[\"note\"]"));
    }

    @Test
    void rowsOfSeveralMegabytesArriveAndOneBeyondTheLimitStopsTheSourceUntilItIsRepaired() throws Exception {
        sql("""
                create table orders (id int primary key, status text, note text); create table stock (id int primary key);
                alter table orders replica identity full; insert into stock values (1), (2);
                insert into orders select n, 'placed', %s from generate_series(1, 12) n""".formatted(text(3)));
        add().succeeded();
        awaitEqual("orders");
        assertThat(Files.readString(cluster.log(0))).contains("one at a time").doesNotContain("An I/O error");
        sql("update orders set status = 'paid' where id = 1; delete from orders where id > 2");
        sql("insert into stock values (3)");
        awaitEqual("orders");
        awaitEqual("stock");
        assertThat(shell.run("tail", "shop.public.orders", "--from", "snapshot", "--until-now")
                        .succeeded()
                        .length())
                .isGreaterThan(9 << 20);

        sql("insert into orders values (20, 'placed', %s)".formatted(text(9)));
        sql("delete from stock where id = 1");
        assertThat(awaitState(SourceState.NEEDS_REPAIR).problem()).contains("{\"id\":20} of public.orders", "8388608");
        sql("update orders set note = 'short' where id = 20");
        shell.run("source", "repair", "shop").succeeded();
        awaitEqual("orders");
        awaitEqual("stock");

        sql("insert into orders values (21, 'placed', repeat('x', 400000000))");
        assertThat(awaitState(SourceState.NEEDS_REPAIR).problem()).contains("a row of 4000000");
        shell.run("source", "backfill", "shop").failedWith(ErrorCode.CONFLICT, "not running");
        shell.run("source", "drop", "shop", "--force").succeeded();
        sql("delete from stock where id = 2");
        add("--exclude", "public.orders").succeeded();
        awaitEqual("stock");
    }

    private static String text(int mebibytes) {
        return "(select string_agg(md5(i::text), '') from generate_series(1, " + (mebibytes << 15) + ") i)";
    }

    private JsonNode news(String table) {
        return read("shop.tables", Start.snapshot()).stream()
                .filter(change -> json(change.keyText()).get("table").asText().equals(table))
                .map(SourceFixture::jsonOf)
                .reduce(json("{}"), (earlier, later) -> later);
    }
}
