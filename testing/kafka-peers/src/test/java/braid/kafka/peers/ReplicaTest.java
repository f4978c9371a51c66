package braid.kafka.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The manual's copy, given made events in orders that a real Connect seldom brings about. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicaTest extends Copies {
    private static final String NOTIFICATIONS = "copy.notifications";

    private KafkaProducer<String, String> connect;
    private int run;
    private long clock = 1_000_000;

    @BeforeEach
    void startWithAnEmptyTable() throws Exception {
        createTopics(1, ORDERS, NOTIFICATIONS, HEARTBEATS);
        connect = producer();
        emptySnapshot(10, "");
    }

    @AfterEach
    void stopProducer() {
        connect.close();
    }

    @Test
    void anOlderOrDeletedFileGetsWhatItLacks() throws Exception {
        insert(1, 11);
        copy(1).kill();
        Files.copy(folder.resolve("shop.db"), folder.resolve("backup"));
        insert(2, 12);
        Program replica = copy(1, 2);
        awaitCommit(2);
        replica.kill();

        Files.copy(folder.resolve("backup"), folder.resolve("shop.db"), REPLACE_EXISTING);
        copy(1, 2).kill();
        Files.delete(folder.resolve("shop.db"));
        copy(1, 2);
    }

    @Test
    void afterTheRetentionOnlyACopyThatMissedNothingGoesOn() throws Exception {
        createTopics(1, "copy.public.renamed");
        insert(1, 11);
        Program replica = copy(1);
        event("t", 0, 12);
        awaitCommit(2);
        awaitCommit(5); // Those are the snapshot's notifications.
        replica.kill();
        expireEverything();

        assertThat(errorOf(startReplicaIn("new.db", "copy.public.renamed")))
                .contains("first records of " + NOTIFICATIONS);
        insert(2, 13);
        copy(2);
    }

    @Test
    void aRestoreThatLosesItsLastRecordStopsTheCopyUntilANewSnapshot() throws Exception {
        insert(1, 11);
        Program replica = copy(1);
        awaitCommit(1);
        restartNodes(nodes::copyDisk);
        insert(2, 12);
        awaitIds(replica, 1, 2);
        replica.kill();
        insert(3, 13);
        connect.close();
        restore();
        connect = producer();

        assertThat(errorOf(startReplicaIn("shop.db", ORDERS))).contains("braid group resume");
        braid.await(braid.groups().resume("shop.db"));
        assertThat(errorOf(startReplicaIn("shop.db", ORDERS))).contains("place in " + ORDERS + " is gone");
        insert(5, 14);
        assertThat(errorOf(startReplicaIn("new.db", ORDERS))).contains("offsets jump");

        emptySnapshot(20, "");
        insert(4, 21);
        copy(4);
    }

    @Test
    void anEmptySnapshotIsPlacedByTheLogAndNotByTheClock() throws Exception {
        insert(1, 11);
        insert(2, 13);
        copy(1, 2).kill();

        clock = 0;
        emptySnapshot(20, "12");
        run++;
        insert(3, 12); // It was written before the snapshot, and committed after it.
        insert(2, 21);

        copy(2, 3).kill();
        Files.delete(folder.resolve("shop.db"));
        copy(2, 3);
    }

    @Test
    void aRowThatIsReadBeforeItsEmptySnapshotWaitsForIt() throws Exception {
        insert(1, 11);
        Program replica = copy(1);
        startSnapshot(20, "");
        insert(1, 21);
        insert(2, 22);
        await("the doubled key", () -> replica.output().contains("two rows"));

        endEmptySnapshot();

        awaitIds(replica, 1, 2);
    }

    @Test
    void aRowThatIsReadAfterASnapshotWithoutItsTableStopsTheCopy() throws Exception {
        startSnapshot(20, "");
        notice("COMPLETED", "", 0);
        Program replica = startReplicaIn("shop.db", ORDERS);
        awaitCommit(9); // Those are the notifications of both snapshots.

        insert(1, 11);

        assertThat(errorOf(replica)).contains("was not in the last snapshot");
    }

    @Test
    void aLogThatHasGoneBackStopsTheCopyUntilAnotherSnapshot() throws Exception {
        insert(1, 50);
        Program replica = copy(1);

        emptySnapshot(20, "");
        assertThat(errorOf(replica)).contains("has gone back");

        emptySnapshot(30, "");
        insert(2, 31);
        copy(2);
    }

    @Test
    void aChangedKeyWithoutItsInsertStopsTheCopyUnlessAReplayBringsThat() throws Exception {
        insert(1, 11);
        event("d", 1, 12, "__debezium.newkey");
        run++;
        insert(1, 11);
        event("d", 1, 12, "__debezium.newkey");
        event("c", 2, 12, "__debezium.oldkey");
        Program replica = copy(2);

        event("d", 2, 13, "__debezium.newkey");
        run++;
        assertThat(errorOf(replica)).as("in a quiet table").contains("between its delete and its insert");

        insert(4, 14);
        assertThat(errorOf(startReplicaIn("shop.db", ORDERS))).contains("between its delete and its insert");
    }

    private void awaitCommit(long offset) throws Exception {
        await(
                "a commit of " + offset,
                () -> braid.groups()
                        .show("shop.db")
                        .handle((group, none) ->
                                group != null && group.streams().stream().anyMatch(stream -> stream.offset() == offset))
                        .get());
    }

    private String errorOf(Program replica) throws Exception {
        await("the copy's error", () -> {
            send(HEARTBEATS, "", "{}");
            return !replica.process().isAlive();
        });
        return replica.output();
    }

    private Program copy(int... ids) throws Exception {
        Program replica = startReplicaIn("shop.db", ORDERS);
        awaitIds(replica, ids);
        return replica;
    }

    private void awaitIds(Program replica, int... ids) throws Exception {
        List<String> rows = Arrays.stream(ids).mapToObj(ReplicaTest::row).toList();
        await("the rows " + rows, () -> {
            replica.requireUp();
            return rowsInCopy().equals(rows);
        });
    }

    private void emptySnapshot(int lsn, String openTransactions) throws Exception {
        startSnapshot(lsn, openTransactions);
        endEmptySnapshot();
    }

    private void startSnapshot(int lsn, String openTransactions) throws Exception {
        run++;
        notice("STARTED", "", 0);
        send(NOTIFICATIONS, "", """
                {"op": "r", "ts_ms": %d, "source": {"lsn": %d}, "after": {"whole": true, "transactions": "1:%d:%s"}}""".formatted(clock++, lsn, lsn, openTransactions));
        notice("TABLE_SCAN_COMPLETED", "braid.snapshot", 1);
    }

    private void endEmptySnapshot() throws Exception {
        notice("TABLE_SCAN_COMPLETED", "public.orders", 0);
        notice("COMPLETED", "", 0);
    }

    private void notice(String type, String table, int rows) throws Exception {
        send(NOTIFICATIONS, "", """
                {"aggregate_type": "Initial Snapshot", "type": "%s", "timestamp": %d,
                 "additional_data": {"scanned_collection": "%s", "total_rows_scanned": "%d"}}""".formatted(type, clock++, table, rows));
    }

    private void insert(int id, int lsn) throws Exception {
        event("c", id, lsn);
    }

    /** Each position has a transaction of the same number. */
    private void event(String op, int id, int lsn, String... headers) throws Exception {
        String event = """
                {"op": "%s", "ts_ms": %d, "after": %s, "source": {"lsn": %d, "txId": %d, "sequence": "[%d]"}}""";
        send(ORDERS, row(id), event.formatted(op, clock++, row(id), lsn, lsn, lsn - 1), headers);
    }

    private void send(String topic, String key, String value, String... headers) throws Exception {
        var record = new ProducerRecord<>(topic, key, value);
        record.headers().add("__debezium.context.runId", ("run" + run).getBytes(UTF_8));
        Stream.of(headers).forEach(name -> record.headers().add(name, new byte[1]));
        connect.send(record).get();
    }

    private static String row(int id) {
        return "{\"id\": " + id + "}";
    }
}
