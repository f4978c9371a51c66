package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The manual's connector, whose events every team reads. */
@Execution(ExecutionMode.CONCURRENT)
class DebeziumTest extends Captures {
    private static final String SHOP_ORDERS = "shop.public.orders";

    @Test
    void carriesInsertsUpdatesAndDeletesIntoAFeedOnceThroughKilledNodes() throws Exception {
        postgres.execute("create table orders (id int primary key, state text); insert into orders values (1, 'old')");
        startCapture(OFTEN);
        askForASnapshot();
        awaitTable(SHOP_ORDERS);
        braid.await(braid.admin().createFeed("changes", List.of(SHOP_ORDERS), 4));
        Reader feed = braid.reader(ReadOptions.feed("changes"));
        readUntil(feed, "1 r old");

        postgres.execute("insert into orders values (2, 'placed'); update orders set state = 'payé' where id = 2");
        postgres.execute("delete from orders where id = 1");
        readUntil(feed, "2 u payé", "1 deleted");
        assertThat(eventsOf(1)).containsExactly("1 r old", "1 d", "1 deleted");
        assertThat(eventsOf(2)).containsExactly("2 c placed", "2 u payé");

        postgres.execute("insert into orders values (3, '0')");
        for (int step = 1; step <= 60; step++) {
            postgres.execute("update orders set state = '" + step + "' where id = 3");
            if (step % 20 == 10) {
                nodes.kill(step / 20);
            } else if (step % 20 == 0) {
                readUntil(feed, "3 u " + step);
                nodes.start(step / 20 - 1);
                braid.await(braid.admin().awaitReady());
            }
        }
        List<String> once = IntStream.rangeClosed(0, 60)
                .mapToObj(step -> (step == 0 ? "3 c " : "3 u ") + step)
                .toList();
        assertThat(eventsOf(3)).isEqualTo(once);
    }

    @Test
    void noDeleteIsLostToASnapshotOrToAConnectThatHasLostItsPosition() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders select generate_series(1, 20)");
        startCapture(NEVER);
        askForASnapshot();
        awaitTable(SHOP_ORDERS);
        Reader feed = braid.reader(ReadOptions.feed(SHOP_ORDERS));
        readUntil(feed, "1 r", "20 r");

        connect.kill();
        Files.deleteIfExists(folder.resolve("connect.offsets"));
        postgres.execute("delete from orders where id <= 10");
        startCapture(NEVER);
        askForASnapshot();
        postgres.execute("insert into orders values (21)");

        readUntil(feed, "21 c");
        assertThat(events)
                .containsAll(
                        IntStream.rangeClosed(1, 10).mapToObj(id -> id + " d").toList());
        await("the second snapshot", () -> {
            readUntil(feed);
            return eventsOf(20).size() > 1;
        });
    }

    @Test
    void aNullStaysNullAndAValueThatCannotBeConvertedStopsTheConnector() throws Exception {
        postgres.execute("create table orders (id int primary key, state text default 'placed', prices numeric[])");
        startCapture(NEVER);
        postgres.execute("insert into orders values (1, null)");
        awaitTable(SHOP_ORDERS);
        readUntil(braid.reader(ReadOptions.feed(SHOP_ORDERS)), "1 c null");

        postgres.execute("insert into orders values (2, 'placed', '{1,NaN}')");

        await("the connector's error", () -> connect.output().contains("Task is being killed"));
        assertThat(connect.output()).contains("public.orders.prices");
    }

    @Test
    void aStopOfConnectWithinOneChangeLosesNeitherTheTombstoneNorTheInsert() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        startCapture(OFTEN, stopAtATombstone("whole"));
        postgres.execute("insert into orders values (2); update orders set id = 3 where id = 1");
        await("the task's end", () -> connect.output().contains("Task is being killed"));
        killConnectWithItsPosition();

        startCapture(NEVER);
        postgres.execute("insert into orders values (4)");

        readUntil(braid.reader(ReadOptions.feed(SHOP_ORDERS)), "4 c");
        assertThat(events).endsWith("1 d", "1 deleted", "3 c", "4 c");
    }

    @Test
    void changesThatAreReadAfterAMigrationKeepTheirKeysAndTheirNulls() throws Exception {
        postgres.execute("""
                create table orders (id int primary key, state text, paid bool default true);
                create table lines (line int, id int, primary key (id, line));
                create table notes (id int primary key); alter table notes replica identity full;
                create table drafts (id int primary key)""");
        startCapture(NEVER);

        postgres.execute("""
                insert into orders values (1, null, null); update orders set state = 'placed', paid = false;
                alter table orders alter state set not null, alter paid set not null;
                alter table orders rename to purchases;
                insert into lines values (7, 1); delete from lines; alter table lines rename line to number;
                insert into lines values (8, 2);
                insert into notes values (1); delete from notes; alter table notes rename id to note;
                insert into drafts values (1); drop table drafts""");

        assertThat(read("orders", 2))
                .containsExactly("{id:1} c {id:1,state:null,paid:null}", "{id:1} u {id:1,state:placed,paid:false}");
        assertThat(read("lines", 4))
                .containsExactly(
                        "{id:1,line:7} c {line:7,id:1}",
                        "{id:1,line:7} d null",
                        "{id:1,line:7}",
                        "{id:2,number:8} c {number:8,id:2}");
        assertThat(read("notes", 3)).containsExactly("{id:1} c {id:1}", "{id:1} d null", "{id:1}");
        assertThat(read("drafts", 1)).containsExactly("{id:1} c {id:1}");
    }

    @Test
    void aColumnThatLaterBecomesTheKeyKeepsItsNulls() throws Exception {
        postgres.execute("create table orders (id int primary key); create table notes (n int)");
        startCapture(NEVER);

        postgres.execute("""
                alter table orders add number int; insert into orders values (1); update orders set number = 101;
                alter table orders drop constraint orders_pkey, add primary key (number);
                alter table notes add id int; insert into notes values (0, 0), (1, null); update notes set id = 1 where n = 1;
                alter table notes add primary key (id); insert into notes values (2, 2)""");

        assertThat(read("orders", 2)).containsExactly("{id:1} c {id:1,number:null}", "{id:1} u {id:1,number:101}");
        assertThat(read("notes", 6)).filteredOn(event -> event.contains("id:0")).containsExactly("{id:0} c {n:0,id:0}");
        assertThat(read("notes", 6)).endsWith("{id:1} c {n:1,id:1}", "{id:2} c {n:2,id:2}");
    }

    @Test
    void aTableThatHasKeysOnlyInItsPartitionsSendsWholeOldRows() throws Exception {
        postgres.execute("""
                create table visits (id int, day int) partition by range (day);
                create table visits_1 partition of visits (primary key (id)) for values from (0) to (100)""");
        startCapture(NEVER);

        postgres.execute("""
                create table visits_2 partition of visits (primary key (id)) for values from (100) to (200);
                insert into visits values (1, 7), (2, 107); update visits set day = 8 where id = 1; delete from visits where id = 2""");

        assertThat(read("visits", 4, "before")).startsWith("c null", "c null", "u {id:1,day:7}", "d {id:2,day:107}");
    }

    /** Generated columns show something only on PostgreSQL 18, and lists of columns only from 15 on. */
    @Test
    void aTableThatIsPublishedInPartStillTakesUpdatesAndDeletes() throws Exception {
        int release = Integer.parseInt(postgres.query("show server_version_num").get(0)) / 10_000;
        startCapture(NEVER);
        postgres.execute("""
                create table keyless (id int, twice int generated always as (2 * id) stored);
                create table orders (like keyless including all); alter table orders add primary key (id);
                create table virtual (id int, twice int generated always as (2 * id) %s); alter table virtual add primary key (id);
                create table listed (id int, secret text); alter table listed add primary key (id);
                create publication other for table orders, listed %s""".formatted(release < 18 ? "stored" : "virtual", release < 15 ? "" : "(id)"));

        for (String table : List.of("keyless", "orders", "virtual", "listed")) {
            postgres.execute("insert into %s values (1); update %1$s set id = id; delete from %1$s".formatted(table));
            assertThat(read(table, 3).subList(0, 3))
                    .map(event -> event.replaceFirst("^\\{id:1} ", "").charAt(0))
                    .containsExactly('c', 'u', 'd');
        }
    }

    @Test
    void partitionedAndKeylessTablesAndThoseWithForeignNamesEachGetTheirOwnChanges() throws Exception {
        postgres.execute("""
                create table orders (id int primary key) partition by range (id);
                create table orders_1 partition of orders for values from (0) to (100);
                create table old_tags (id int); create table "顧" (id int primary key); create table "注" (id int primary key)""");
        startCapture(NEVER);

        postgres.execute("""
                insert into orders values (1); insert into "顧" values (1); insert into "注" values (2);
                insert into old_tags values (1); update old_tags set id = 2;
                create table new_tags (id int); insert into new_tags values (1); delete from new_tags""");

        assertThat(read("orders", 1)).containsExactly("{id:1} c {id:1}");
        assertThat(read("_u9867", 1)).containsExactly("{id:1} c {id:1}");
        assertThat(read("_u6ce8", 1)).containsExactly("{id:2} c {id:2}");
        assertThat(read("old_tags", 2)).containsExactly("c {id:1}", "u {id:2}");
        assertThat(read("new_tags", 2)).startsWith("c {id:1}", "d null");
    }

    /** A snapshot leaves out a row that is updated meanwhile, so the update must have all of it. */
    @Test
    void aSnapshotTakesGeneratedColumnsAndAnUpdateHasTheLargeOnes() throws Exception {
        postgres.execute("""
                create table orders (id int primary key, twice int generated always as (2 * id) stored);
                create table docs (id int primary key, body text); alter table docs alter body set storage external;
                insert into orders values (1); insert into docs values (1, repeat('x', 3000))""");
        startCapture(NEVER);

        askForASnapshot();
        postgres.execute("update docs set id = id; update docs set id = 2");

        assertThat(read("orders", 1)).singleElement().asString().startsWith("{id:1} r {id:1");
        assertThat(read("docs", 4)).endsWith("{id:2} c {id:2,body:" + "x".repeat(3000) + "}");
    }

    /** Returns at least so many of a table's events, each as its key, its kind and its row. */
    private List<String> read(String table, int count) throws Exception {
        return read(table, count, "after");
    }

    private List<String> read(String table, int count, String row) throws Exception {
        awaitTable("shop.public." + table);
        Reader feed = braid.reader(ReadOptions.feed("shop.public." + table));
        List<String> read = new ArrayList<>();
        await(count + " events of " + table, () -> {
            for (Batch batch = feed.poll(); batch != null; batch = feed.poll()) {
                for (Change change : batch) {
                    JsonNode event = change.value() == null ? null : json.readTree(change.valueText());
                    String rest = event == null ? "" : event.get("op") + " " + event.get(row);
                    String key = change.keyText().startsWith("{") ? change.keyText() : "";
                    read.add((key + " " + rest).strip().replace("\"", ""));
                }
            }
            return read.size() >= count;
        });
        return read;
    }

    private void askForASnapshot() throws Exception {
        postgres.execute("""
                insert into signals values (gen_random_uuid(), 'execute-snapshot', '{"data-collections": ["public.orders"]}')""");
    }

    private void startCapture(Duration storeEvery, String... settings) throws Exception {
        prepare();
        startWorker(storeEvery, connector("debezium.properties", settings));
        awaitTheSlot();
    }

    private List<String> eventsOf(int id) {
        return events.stream().filter(event -> event.startsWith(id + " ")).toList();
    }
}
