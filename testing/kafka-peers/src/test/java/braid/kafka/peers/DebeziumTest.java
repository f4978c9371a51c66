package braid.kafka.peers;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.StreamCorruptedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock Debezium under stock Kafka Connect, with the files and the program that the manual shows. */
@Execution(ExecutionMode.CONCURRENT)
class DebeziumTest extends Copies {
    private static final String VISITS = "shop.public.visits";

    private static final Duration OFTEN = Duration.ofMillis(200);
    private static final Duration NEVER = Duration.ofDays(1);

    /** 64 KB that do not compress, so PostgreSQL stores them outside their row. */
    private static final String LARGE = "(select string_agg(md5(n::text), '') from generate_series(1, 2000) n)";

    private static final String TABLES_WITH_SIGNALS = """
            create table orders (id int primary key, state text);
            insert into orders select n, 'old' from generate_series(1, 20) n;
            create table stock (id int primary key); insert into stock values (0);
            create table signals (id varchar(42) primary key, type varchar(32), data varchar(2048))""";
    private static final String LONG_INSERT = "; insert into stock select generate_series(1, 5000)";

    private final ObjectMapper json = new ObjectMapper();
    private final List<String> events = new ArrayList<>();
    private Postgres postgres;
    private Program connect;

    @BeforeEach
    void startPostgres() throws Exception {
        postgres = new Postgres(folder);
        postgres.executeFile(EXAMPLES.resolve("migrations.sql"));
    }

    @AfterEach
    void stopPostgres() throws IOException {
        postgres.close();
    }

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
    void aTableThatIsPublishedInPartStillTakesUpdatesAndDeletes() throws Exception {
        postgres.execute("""
                drop event trigger braid_before, braid_after; drop schema braid cascade;
                create table early (id int primary key, secret text); create publication reports for table early (id);
                create table late (like early including all); create table whole (like early including all);
                insert into early values (1); insert into late values (1)""");
        postgres.executeFile(EXAMPLES.resolve("migrations.sql"));

        assertThat(tablesLoggedBy("alter publication reports add table late (id), whole"))
                .isEqualTo("public.late");

        postgres.execute("update early set id = 2; update late set id = 2; delete from early; delete from late");
        assertThat(postgres.query("select relname from pg_class where relreplident = 'f'"))
                .containsExactlyInAnyOrder("snapshot", "whole");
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
        connect.process().destroy();
        await("Connect's orderly stop", () -> !connect.process().isAlive());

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
    void copyLosesNothingIfItIsStoppedOrKilledWhileBehind() throws Exception {
        postgres.execute(
                "create table orders (id int primary key); insert into orders select generate_series(1, 40000)");
        startConnect(NEVER);
        awaitSnapshots(1);

        for (String signal : List.of("INT", "INT", "INT", "INT", "INT", "KILL")) {
            int wanted = Math.min(40_000, rowsInCopy().size() + 1_500);
            Program replica = startReplica();
            await("more rows", () -> rowsInCopy().size() >= wanted);
            start(new ProcessBuilder(
                    "sh", "-c", "kill -" + signal + " " + replica.process().pid()));
            await("the copy's end", () -> !replica.process().isAlive());
        }

        awaitEqualRows(startReplica());
    }

    @Test
    void copyRevivesNoRowIfItsCommitsAcrossANewSnapshotAreLost() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        Program replica = startCopying();
        postgres.execute("insert into orders values (2)");
        awaitEqualRows(replica);
        connect.kill();
        postgres.execute("delete from orders where id = 2");
        startConnect(NEVER);
        awaitEqualRows(replica);
        replica.kill();
        await(
                "the end of its session",
                () -> braid.await(braid.groups().show("shop.db"))
                        .group()
                        .workers()
                        .isEmpty());

        moveGroup("shop.db", ORDERS, 1);
        postgres.execute("insert into orders values (3)");

        awaitEqualRows(startReplica());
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
        awaitTable("shop.notifications");

        assertThat(errorOfCopying("orders")).contains(error);
    }

    @Test
    void copyThatBeginsAfterTheFirstNotificationsHaveExpiredAsksForANewSnapshot() throws Exception {
        postgres.execute("create table orders (id int primary key)");
        startConnect(NEVER);
        awaitSnapshots(1);
        expireEverything();
        postgres.execute("insert into orders values (1)");
        awaitTable(ORDERS);
        readUntil(braid.reader(ReadOptions.feed(ORDERS)), "1 c");

        Program late = startReplica();
        await("the copy's error", () -> !late.process().isAlive());
        assertThat(late.output()).contains("first records of shop.notifications");

        takeANewSnapshot();
    }

    @Test
    void aSecondSnapshotHasACommitThatWaitedForItsStandby() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        Program replica = startCopying();
        awaitSnapshots(1);
        connect.kill();
        postgres.execute("alter role postgres set synchronous_commit = local");
        postgres.execute("alter system set synchronous_standby_names = 'absent'");
        postgres.query("select pg_reload_conf()");
        postgres.execute("checkpoint"); // It is the checkpointer that takes that setting up.
        var commit = new FutureTask<>(() -> {
            postgres.execute("set synchronous_commit = on; insert into orders values (2)");
            return true;
        });
        new Thread(commit).start();
        String waiting = " from pg_stat_activity where wait_event = 'SyncRep'";
        await("the commit's wait", () -> !postgres.query("select pid" + waiting).isEmpty());

        startConnect(NEVER);
        await(
                "the snapshot's wait, or its end",
                () -> connect.output().contains("Snapshot completed")
                        || !postgres.query("select 1 from pg_stat_activity where wait_event = 'PgSleep'")
                                .isEmpty());
        postgres.query("select pg_cancel_backend(pid)" + waiting); // That ends only the wait.
        assertThat(commit.get()).isTrue();
        postgres.execute("insert into orders values (3)");

        awaitEqualRows(replica);
    }

    /** A transform that fails puts the stop where an orderly one may fall by chance. */
    @Test
    void aStopOfConnectWithinOneChangeLosesNoTombstone() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        startConnect(OFTEN, """
                transforms=migrations,stop
                transforms.stop.type=org.apache.kafka.connect.transforms.ExtractField$Key
                transforms.stop.field=absent
                transforms.stop.predicate=tombstone
                predicates=tombstone
                predicates.tombstone.type=org.apache.kafka.connect.transforms.predicates.RecordIsTombstone""");
        awaitSnapshots(1);
        Program replica = startReplica();
        postgres.execute("insert into orders values (2); update orders set id = 3 where id = 1");
        await("the task's end", () -> connect.output().contains("Task is being killed"));
        connect.kill();

        startConnect(NEVER);
        postgres.execute("insert into orders values (4)");

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("between its delete and its insert");
        readUntil(braid.reader(ReadOptions.feed(ORDERS)), "1 d", "4 c");
        expectToFail(() -> assertThat(events).contains("1 deleted"));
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
        assertThat(late.output()).contains("Retention has removed");

        forgetTheSnapshot();
        startConnect(NEVER);
        Program again = startReplica();
        await("the error after a new snapshot", () -> !again.process().isAlive());
        assertThat(again.output()).contains("is unlogged");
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
    void copyStopsForADroppedTableWhoseMessageWentWithTheSlot() throws Exception {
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
    void newCopyStopsForATableThatWasDroppedBetweenTwoSnapshots() throws Exception {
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

    private static String allow(String column) {
        return "--allow=" + ORDERS + "." + column;
    }

    /** Returns the statement that asks Debezium for a snapshot of some tables, with a filter on the orders. */
    private static String signal(String type, String tables, String filter) {
        return """
                insert into signals values (gen_random_uuid(), 'execute-snapshot', '{"type": "%s", "data-collections": ["%s"],
                    "additional-conditions": [{"data-collection": "public.orders", "filter": "%s"}]}')""".formatted(type, tables, filter);
    }

    private void awaitSnapshots(int count) throws Exception {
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

    private String tablesLoggedBy(String change) throws Exception {
        postgres.query("select pg_create_logical_replication_slot('log', 'test_decoding')");
        postgres.execute(change);
        return String.join(" ", postgres.query("""
                select split_part(data, 'content:', 2) from pg_logical_slot_get_changes('log', null, null)
                where data like 'message:%' order by 1"""));
    }

    private String errorOfCopying(String table) throws Exception {
        awaitTable("shop.public." + table);
        Program replica = startReplicaIn(table + ".db", "shop.public." + table, "--allow=shop.public." + table + ".v");
        await("the copy's error", () -> !replica.process().isAlive());
        return replica.output();
    }

    private void moveGroup(String group, String topic, long offset) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", kafkaServers(), "group.id", group, "enable.auto.commit", false);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)));
        }
    }

    private Program takeANewSnapshot() throws Exception {
        forgetTheSnapshot();
        return startCopying();
    }

    private void forgetTheSnapshot() throws Exception {
        connect.kill();
        Files.deleteIfExists(folder.resolve("connect.offsets"));
        await(
                "the slot's release",
                () -> postgres.query("select 1 from pg_replication_slots where active")
                        .isEmpty());
        postgres.query("select pg_drop_replication_slot('debezium')");
    }

    private Program startReplica() throws IOException {
        return startReplica(ORDERS);
    }

    private Program startReplica(String... topics) throws IOException {
        return startReplicaIn("shop.db", topics);
    }

    private Program startCopying(String... options) throws Exception {
        startConnect(NEVER);
        awaitTable(ORDERS);
        awaitTable("shop.notifications");
        Program replica = startReplica(
                Stream.concat(Stream.of(ORDERS), Stream.of(options)).toArray(String[]::new));
        awaitEqualRows(replica);
        return replica;
    }

    private void startConnect(Duration storeEvery, String... settings) throws IOException {
        Path worker = configure(
                "worker.properties",
                "bootstrap.servers=" + kafkaServers(),
                "listeners=http://127.0.0.1:" + freePort(),
                "plugin.discovery=service_load",
                "offset.flush.interval.ms=" + storeEvery.toMillis());
        Path connector = configure(
                "debezium.properties",
                "database.port=" + postgres.port,
                "signal.data.collection=public.signals",
                String.join("\n", settings));
        connect =
                start(java("org.apache.kafka.connect.cli.ConnectStandalone", worker.toString(), connector.toString()));
    }

    /** Copies an example, and adds lines that take the place of its own. */
    private Path configure(String name, String... lines) throws IOException {
        return Files.writeString(
                folder.resolve(name), Files.readString(EXAMPLES.resolve(name)) + String.join("\n", lines));
    }

    private void awaitTable(String name) throws Exception {
        await(name, () -> {
            connect.requireUp();
            return braid.await(braid.admin().list()).stream()
                    .anyMatch(feed -> feed.name().equals(name));
        });
    }

    /** Connect moves the slot once it has stored a position. */
    private void awaitStoredPosition(String lsn) throws Exception {
        String passed = "select slot_name from pg_replication_slots where confirmed_flush_lsn >= '" + lsn + "'";
        await("a stored position", () -> !postgres.query(passed).isEmpty());
    }

    /** Connect rewrites its file of positions in place, and takes one that a kill has cut short for none. */
    private void killConnectWithItsPosition() throws Exception {
        Path file = folder.resolve("connect.offsets");
        Path copy = folder.resolve("whole.offsets");
        await("a whole file of positions", () -> isWhole(Files.write(copy, Files.readAllBytes(file))));
        connect.kill();
        if (!isWhole(file)) {
            Files.move(copy, file, REPLACE_EXISTING);
        }
    }

    private static boolean isWhole(Path positions) throws Exception {
        try (var bytes = Files.newInputStream(positions)) {
            return new ObjectInputStream(bytes).readObject() != null;
        } catch (EOFException | StreamCorruptedException cutShort) {
            return false;
        }
    }

    private void awaitEqualRows(Program replica) throws Exception {
        awaitRows(replica, "select row_to_json(orders) from orders order by id");
    }

    private void awaitRows(Program replica, String query) throws Exception {
        List<JsonNode> source = parse(postgres.query(query));
        await("a copy that equals the source", () -> {
            connect.requireUp();
            replica.requireUp();
            return parse(rowsInCopy()).equals(source);
        });
    }

    private List<JsonNode> parse(List<String> texts) throws IOException {
        List<JsonNode> parsed = new ArrayList<>();
        for (String text : texts) {
            parsed.add(json.readTree(text));
        }
        return parsed;
    }

    /** Reads a keyless table's events from its beginning, all but the tombstones. */
    private List<String> readUntil(String topic, String wanted) throws Exception {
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

    private void readUntil(Reader feed, String... wanted) throws Exception {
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

    private String describe(Change change) throws IOException {
        if (change.value() == null) {
            return "deleted";
        }
        JsonNode event = json.readTree(change.valueText());
        return (event.get("op").asText() + " "
                        + event.path("after").path("state").asText())
                .strip();
    }

    private List<String> eventsOf(int id) {
        return events.stream().filter(event -> event.startsWith(id + " ")).toList();
    }
}
