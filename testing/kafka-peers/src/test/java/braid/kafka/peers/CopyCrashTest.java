package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The manual's copy through stops and crashes of Connect and of itself. */
@Execution(ExecutionMode.CONCURRENT)
class CopyCrashTest extends Captures {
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

    @Test
    void copyFollowsAChangedKeyThroughAStopOfConnectWithinThatChange() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        startConnect(OFTEN, stopAtATombstone("whole,migrations"));
        awaitSnapshots(1);
        Program replica = startReplica();
        postgres.execute("insert into orders values (2)");
        postgres.execute("insert into orders values (5); update orders set id = 3 where id = 1");
        await("the task's end", () -> connect.output().contains("Task is being killed"));
        killConnectWithItsPosition();

        startConnect(NEVER);
        postgres.execute("insert into orders values (4)");

        awaitEqualRows(replica);
    }

    @Test
    void aNewCopyOfAQuietTableStopsAfterARestore() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");
        startConnect(OFTEN);
        awaitSnapshots(1);
        restartNodes(nodes::copyDisk);
        postgres.execute("insert into orders values (2)");
        awaitStoredPosition(postgres.query("select pg_current_wal_lsn()").get(0));
        killConnectWithItsPosition();
        restore();
        braid.await(braid.admin().acceptNewGroups());
        startConnect(NEVER);

        Program replica = startReplica();

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("offsets jump");
        takeANewSnapshot();
    }

    private void moveGroup(String group, String topic, long offset) {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", kafkaServers(), "group.id", group, "enable.auto.commit", false);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.commitSync(Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset)));
        }
    }

    /** Connect moves the slot once it has stored a position. */
    private void awaitStoredPosition(String lsn) throws Exception {
        String passed = "select slot_name from pg_replication_slots where confirmed_flush_lsn >= '" + lsn + "'";
        await("a stored position", () -> !postgres.query(passed).isEmpty());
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
}
