package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Reader;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Debezium under stock Kafka Connect, with the files and the program that the manual shows. */
@Execution(ExecutionMode.CONCURRENT)
class DebeziumTest extends DebeziumFixture {
    @Test
    void carriesInsertsUpdatesAndDeletesIntoAFeedOnceThroughKilledNodes() throws Exception {
        postgres.execute("create table orders (id int primary key, state text); insert into orders values (1, 'old')");
        startConnect(OFTEN);
        awaitTable(ORDERS);
        braid.await(braid.admin().createFeed("changes", List.of(ORDERS), 4));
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
    void copyEndsEqualToTheSourceAndAKeylessTableKeepsItsOrderThroughCrashesOfConnect() throws Exception {
        postgres.execute("""
                create table orders (id int primary key, state text, receipt text);
                insert into orders select n, 'old' from generate_series(1, 100) n;
                create table visits (page text);
                insert into visits values ('0')""");
        Program replica = startCopying();
        awaitTable(VISITS);
        readUntil(VISITS, "r 0");

        // With no position stored, Connect takes a new snapshot, which says nothing of the rows that have gone.
        connect.kill();
        postgres.execute("delete from orders where id > 90");
        startConnect(OFTEN);
        awaitEqualRows(replica);
        postgres.execute("truncate orders; insert into orders select n, 'new' from generate_series(1, 80) n");
        String lsn = postgres.query("select pg_current_wal_lsn()").get(0);
        postgres.execute("update orders set receipt = " + LARGE + " where id <= 2");
        awaitEqualRows(replica);
        awaitStoredPosition(lsn);

        killConnectWithItsPosition();
        startConnect(NEVER);
        postgres.execute("update orders set state = 'paid' where id = 1; update orders set id = 200 where id = 2");
        postgres.execute("delete from orders where id between 11 and 20");
        postgres.execute("insert into orders select n, 'again' from generate_series(11, 15) n");
        postgres.execute("insert into visits select n::text from generate_series(1, 500) n");
        postgres.execute("update visits set page = 'home' where page = '1'; delete from visits where page = '2'");
        awaitEqualRows(replica);
        readUntil(VISITS, "d 2");

        connect.kill();
        postgres.execute("insert into orders values (300, 'last'); insert into visits values ('last')");
        startConnect(NEVER);
        awaitEqualRows(replica);
        List<String> changes = Stream.concat(
                        IntStream.rangeClosed(1, 500).mapToObj(page -> "c " + page), Stream.of("u home", "d 2"))
                .toList();
        assertThat(readUntil(VISITS, "c last"))
                .as("both snapshots, the changes, their replay, and the last change")
                .isEqualTo(Stream.of(List.of("r 0", "r 0"), changes, changes, List.of("c last"))
                        .flatMap(List::stream)
                        .toList());

        try (var heartbeats = consumerOf(kafkaServers(), HEARTBEATS)) {
            await("a heartbeat", () -> !heartbeats.poll(Duration.ofMillis(100)).isEmpty());
        }
    }

    @Test
    void copyKeepsNullsAndFollowsSnapshotsOfOneRowAndOfNone() throws Exception {
        postgres.execute("""
                create table orders (id int primary key, state text default 'placed');
                insert into orders select n, null from generate_series(1, 20) n;
                create table visits (page text);
                insert into visits values ('0')""");
        Program replica = startCopying();

        for (int left : List.of(1, 0)) {
            connect.kill();
            postgres.execute("delete from orders where id > " + left);
            startConnect(NEVER);
            awaitEqualRows(replica);
        }
        postgres.execute("insert into orders values (7, null)");
        awaitEqualRows(replica);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            update orders set id = id + 1 | two rows with the key
            begin; set constraints all deferred; insert into orders values (1, 'new'); delete from orders where state = 'old1'; commit | two rows with the key
            alter table orders add region int default 1; insert into orders values (99) | now has
            drop table orders; create table orders (id int primary key, state text); insert into orders values (99) | is gone
            alter table orders alter state type text using upper(state) | other columns or values
            create table next as select * from orders limit 3; alter table next add primary key (id); alter table orders rename to last; alter table next rename to orders | is gone
            """)
    void copyStopsAtWhatItCannotFollowAndIsRightAfterANewSnapshot(String change, String words) throws Exception {
        postgres.execute("""
                create table orders (id int primary key deferrable, state text);
                insert into orders select n, 'old' || n from generate_series(1, 20) n""");
        Program replica = startCopying();

        postgres.execute(change);
        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains(words, "Take a new snapshot");

        Program again = takeANewSnapshot();

        postgres.execute("create index on orders (state); alter table orders alter state set default 'x'");
        postgres.execute("create table other (id int); drop table other; insert into orders (id) values (100)");
        awaitEqualRows(again);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            alter type state rename value 'payed' to 'paid'    | public.orders public.trails
            alter table orders alter at type timestamp(6)      | public.orders
            alter table orders alter price type numeric        | public.orders
            alter type state add value 'sent'                  | ""
            alter table orders alter note type varchar(100)    | ""
            """)
    void aMigrationIsLoggedOnlyIfItChangesHowRowsAreSent(String change, String tables) throws Exception {
        postgres.execute("""
                create type state as enum ('placed', 'payed');
                create domain trail as state[];
                create table orders (id int primary key, state state, at timestamp(3), price numeric(10, 2), note varchar(10));
                create table trails (id int primary key, trail trail)""");

        assertThat(tablesLoggedBy(change)).isEqualTo(tables);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            alter type step add attribute note text          | public.steps
            alter type step drop attribute at                | public.steps
            alter type state rename value 'payed' to 'paid'  | public.spans public.steps
            drop extension citext cascade                    | public.names
            alter type step rename attribute at to day       | ""
            alter type state add value 'sent'                | ""
            """)
    void aChangeWithinAColumnsTypeIsLoggedOnlyIfItChangesValues(String change, String tables) throws Exception {
        postgres.execute("""
                create type state as enum ('placed', 'payed'); create type step as (state state, at date);
                create type span as range (subtype = state); create extension citext;
                create table steps (id int primary key, steps step[]);
                create table spans (id int primary key, spans span_multirange);
                create table names (id int primary key, name citext)""");

        assertThat(tablesLoggedBy(change)).isEqualTo(tables);
    }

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
        awaitTable("shop.notifications");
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
        awaitTable("shop.notifications");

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
        awaitTable("shop.notifications");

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

    @Test
    void copyStaysEqualThroughSignalledSnapshotsOfSomeRowsAndOfOtherTables() throws Exception {
        postgres.execute(TABLES_WITH_SIGNALS);
        Program replica = startCopying();

        // Connect pauses within this transaction, so it has sent no commit yet.
        postgres.execute(signal("blocking", "public.orders", "select * from orders where id <= 3") + LONG_INSERT);
        int snapshots = 2;
        awaitSnapshots(snapshots);
        for (String signal : List.of(
                signal("blocking", "public.orders", "select * from orders where id <= 5"),
                signal("blocking", ".*", "select * from orders where false"),
                signal("blocking", "public.stock", "table orders"),
                signal("incremental", "public.orders", "id > 10"))) {
            postgres.execute(signal);
            awaitSnapshots(++snapshots);
            postgres.execute("update orders set state = '" + snapshots + "' where id = 1");
            awaitEqualRows(replica);
        }

        postgres.execute("alter table orders add note text");
        await("the migration", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("other columns");
        forgetTheSnapshot();
        postgres.execute("delete from orders where id > 15");
        startCopying();
    }

    @Test
    void copyStopsAtABlockingSnapshotThatLooksLikeAWholeOne() throws Exception {
        postgres.execute(TABLES_WITH_SIGNALS);
        startConnect(OFTEN);
        awaitSnapshots(1);
        Program replica = startReplica();
        awaitEqualRows(replica);
        stopConnect();

        postgres.execute(signal("blocking", "public.orders", "select * from orders where id <= 3") + LONG_INSERT);
        startConnect(NEVER);

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("may be partial", "Take a new snapshot");
        takeANewSnapshot();
    }

    @Test
    void copyStopsIfOnlyASignalledSnapshotHasATablesRows() throws Exception {
        postgres.execute(TABLES_WITH_SIGNALS);
        startConnect(NEVER, "snapshot.include.collection.list=public.stock,braid.snapshot");
        awaitSnapshots(1);

        postgres.execute(signal("incremental", "public.orders", "id > 10"));

        assertThat(errorOfCopying("orders")).contains("no whole one has had that table");
    }

    @Test
    void copyThatBeginsAfterTheRetentionAsksForANewSnapshot() throws Exception {
        postgres.execute("""
                create table orders (id int primary key, state text);
                insert into orders select n, 'old' from generate_series(1, 20) n""");
        startConnect(NEVER);
        awaitTable(ORDERS);
        readUntil(braid.reader(ReadOptions.feed(ORDERS)), "1 r old", "20 r old");
        expireEverything();

        for (int start = 0; start < 2; start++) {
            Program replica = startReplica();
            await("the copy's error", () -> !replica.process().isAlive());
            assertThat(replica.output()).contains("Retention has removed", "Take a new snapshot");
        }

        takeANewSnapshot();
    }

    @Test
    void lateCopyFromASnapshotEqualsTheSourceThoughItChangesAndANodeIsKilled() throws Exception {
        postgres.execute(
                "create table orders (id int primary key, state text); insert into orders select n, 'old' from generate_series(1, 20000) n");
        braid.await(braid.admin().createTable(ORDERS, 100));
        braid.await(braid.admin().keepLatest(ORDERS));
        startConnect(OFTEN);
        Reader feed = braid.reader(ReadOptions.feed(ORDERS));
        readUntil(feed, "20000 r old");
        postgres.execute("delete from orders where id <= 200");
        readUntil(feed, "200 deleted");
        expireEverything();

        Program copy = startLateCopy("shop.db");
        for (int step = 0; step < 30; step++) {
            postgres.execute(
                    "update orders set state = 'step %d' where id %% 100 = %<d; delete from orders where id %% 1000 = %<d + 500; insert into orders values (30000 + %<d, 'new')"
                            .formatted(step));
            if (step == 10) {
                nodes.kill(1);
            }
        }
        awaitEqualRows(copy);

        postgres.execute("truncate orders");
        assertThat(copy.awaitExit()).isOne();
        assertThat(copy.output()).contains("was truncated");
        Program another = startLateCopy("another.db");
        assertThat(another.awaitExit()).isOne();
        assertThat(another.output()).contains("would be incomplete", "without a key");
    }

    @Test
    void copyRefusesATableOfSeveralPartitions() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders select generate_series(1, 20)");
        braid.await(braid.admin().createTable(ORDERS, 100));
        startConnect(NEVER);
        awaitTable("shop.notifications");

        Program replica = startReplica();

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("has several partitions");
    }

    @Test
    void copyRefusesATableThatOthersInheritFrom() throws Exception {
        postgres.execute("""
                create table orders (id int primary key); create table old_orders () inherits (orders);
                insert into orders values (1)""");
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable("shop.notifications");

        Program replica = startReplica();
        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("inherit from it");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            orders | is partitioned | create table orders (id int primary key) partition by range (id); create table rest partition of orders default; insert into orders values (1)
            orders | is unlogged | create unlogged table orders (id int primary key); insert into orders values (1)
            gr__e | several tables | create table größe (id int primary key); create table grüße (id int primary key); insert into größe values (1)
            a__ | several tables | create table a𠮷 (id int primary key); create table a𠀋 (id int primary key); insert into a𠮷 values (1)
            """)
    void copyRefusesATableWhoseTopicWouldNotHaveJustItsChanges(String name, String words, String tables)
            throws Exception {
        postgres.execute(tables);
        startConnect(NEVER);
        awaitTable("shop.public." + name);
        awaitTable("shop.notifications");

        Program replica = startReplica("shop.public." + name);

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains(words);
    }

    @Test
    void copyRefusesLaterViewsAndForeignTablesWhoseTopicsWereMadeByHand() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        startCopying();
        postgres.execute("""
                create view seen as table orders; create materialized view kept as table orders;
                create foreign data wrapper nothing; create server nowhere foreign data wrapper nothing;
                create foreign table far (id int) server nowhere""");

        for (String name : List.of("seen", "kept", "far")) {
            braid.await(braid.admin().createTable("shop.public." + name, 1));
            Program replica = startReplicaIn(name + ".db", "shop.public." + name);
            await("the copy's error", () -> !replica.process().isAlive());
            assertThat(replica.output()).contains("is a view or a foreign table");
        }
    }

    @Test
    void copyRefusesATableAlsoOnceRetentionHasRemovedTheFirstWordOfIt() throws Exception {
        postgres.execute("create unlogged table orders (id int primary key)");
        braid.await(braid.admin().createTable(ORDERS, 1));
        startConnect(NEVER);
        awaitTable("shop.notifications");
        assertThat(errorOfCopying("orders")).contains("is unlogged");
        expireEverything();
        postgres.execute("insert into orders values (1)");

        Program late = startReplica();

        await("the late copy's error", () -> !late.process().isAlive());
        assertThat(late.output()).contains("is unlogged");
    }

    @Test
    void copyFollowsAPartition() throws Exception {
        postgres.execute("""
                create table sales (id int primary key, state text) partition by range (id);
                create table orders partition of sales for values from (0) to (100);
                create table rest partition of sales default;
                insert into sales values (1, 'old')""");
        Program replica = startCopying();

        postgres.execute("""
                truncate sales; insert into sales values (2, 'leaves'), (3, 'stays'), (104, 'comes');
                update sales set id = 102 where id = 2; update sales set id = 4 where id = 104;
                update sales set state = upper(state)""");

        awaitEqualRows(replica);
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

    @Test
    void copyStopsForAsLongAsATableLacksItsFullIdentity() throws Exception {
        postgres.execute("create table orders (id int primary key, receipt text)");
        postgres.execute("insert into orders values (1, " + LARGE + ")");
        Program first = startCopying();

        // No heartbeat sees what lasts for only a part of a transaction.
        postgres.execute("""
                begin; alter table orders replica identity default; update orders set id = 2;
                alter table orders replica identity full; commit""");
        await("the copy's error", () -> !first.process().isAlive());
        assertThat(first.output()).contains("REPLICA IDENTITY FULL");

        forgetTheSnapshot();
        postgres.execute("alter table orders replica identity default");
        startConnect(NEVER);
        Program second = startReplica();
        await("the copy's second error", () -> !second.process().isAlive());
        assertThat(second.output()).contains("REPLICA IDENTITY FULL");
    }

    @Test
    void copyRefusesATableThatItWasBegunWithoutButForgetsAMistypedOne() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        Program mistyped = startReplica("shop.public.odrers");
        await("the first error", () -> !mistyped.process().isAlive());
        startCopying().kill();

        Program wider = startReplica(ORDERS, VISITS);
        await("the wider copy's error", () -> !wider.process().isAlive());
        assertThat(wider.output()).contains("another file");
    }

    @Test
    void copyWithoutRowsRefusesATableWhoseMigrationItHasPassedOver() throws Exception {
        postgres.execute("create table orders (id int primary key, total int); insert into orders values (1, 7)");
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable("shop.notifications");
        postgres.execute("create table visits (id int primary key)");
        braid.await(braid.admin().createTable(VISITS, 1));
        Program narrow = startReplica(VISITS);
        // The second migration stops the copy, which shows that it has passed over the first.
        postgres.execute("alter table orders alter total type int using total * 100");
        postgres.execute("alter table visits add page text");
        await("the narrow copy's error", () -> !narrow.process().isAlive());
        assertThat(narrow.output()).contains(VISITS + " is gone");

        Program other = startReplica(ORDERS);
        await("the other copy's error", () -> !other.process().isAlive());
        assertThat(other.output()).contains("another file");
    }

    @Test
    void copyStopsForADroppedTableWhoseMessageTheSeekHasPassedOver() throws Exception {
        postgres.execute("""
                create table orders (id int primary key); insert into orders values (1);
                create table visits (id int primary key); insert into visits values (2)""");
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable(VISITS);
        awaitTable("shop.notifications");
        Program first = startReplica(ORDERS, VISITS);
        awaitRows(first, "select row_to_json(each) from (table orders union table visits) each order by id");
        postgres.execute("alter table orders add note text");
        await("the copy's error", () -> !first.process().isAlive());
        forgetTheSnapshot();
        postgres.execute("drop table visits");

        startConnect(NEVER);
        Program second = startReplica(ORDERS, VISITS);

        await("the copy's second error", () -> !second.process().isAlive());
        assertThat(second.output()).contains(VISITS + " was not in the last snapshot");
    }

    @Test
    void newCopyStopsForADroppedTableWhoseRowsItReadsAfterTheNotifications() throws Exception {
        postgres.execute("""
                create table orders (id int primary key); insert into orders values (1);
                create table visits (id int primary key); insert into visits values (2)""");
        Program first = startCopying();
        awaitTable(VISITS);
        readUntil(braid.reader(ReadOptions.feed(VISITS)), "2 r");
        postgres.execute("alter table orders add note text");
        await("the copy's error", () -> !first.process().isAlive());
        forgetTheSnapshot();
        postgres.execute("drop table visits");
        startCopying();

        // The dropped table's row is held back until a migration shows that the notifications have been read.
        moveGroup("new.db", VISITS, "latest");
        braid.await(braid.admin().createTable("shop.public.marks", 1));
        postgres.execute("create table marks (id int primary key); drop table marks");
        Program ahead = startReplicaIn("new.db", VISITS, "shop.public.marks");
        await("the migration", () -> !ahead.process().isAlive());
        assertThat(ahead.output()).contains("marks is gone");
        moveGroup("new.db", VISITS, "earliest");

        Program late = startReplicaIn("new.db", VISITS);

        await("the new copy's error", () -> !late.process().isAlive());
        assertThat(late.output()).contains(VISITS + " was not in the last snapshot");
    }

    @Test
    void copyStopsAtAMigrationWithoutTriggersOfATableWhoseNameNoTopicCanHave() throws Exception {
        postgres.execute("create table \"order items\" (id int primary key); insert into \"order items\" values (1)");
        startConnect(NEVER);
        awaitTable("shop.public.order_items");
        awaitTable("shop.notifications");
        Program replica = startReplica("shop.public.order_items");

        postgres.execute("set session_replication_role = replica; alter table \"order items\" add note text");

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("other columns or values");
    }
}
