package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual's copy beside the snapshots that signals ask for. */
@Execution(ExecutionMode.CONCURRENT)
class CopySignalTest extends Captures {
    private static final String TABLES_WITH_SIGNALS = """
            create table orders (id int primary key, state text);
            insert into orders select n, 'old' from generate_series(1, 20) n;
            create table stock (id int primary key); insert into stock values (0);
            create table signals (id varchar(42) primary key, type varchar(32), data varchar(2048))""";
    private static final String LONG_INSERT = "; insert into stock select generate_series(1, 5000)";

    /** The heartbeat's own notes are commits, and some cases need Connect to have sent none. */
    private static final String NO_NOTES = "heartbeat.action.query=select 1";

    @ParameterizedTest
    @ValueSource(strings = {"", NO_NOTES})
    void copyStaysEqualThroughSignalledSnapshotsOfSomeRowsAndOfOtherTables(String setting) throws Exception {
        postgres.execute(TABLES_WITH_SIGNALS);
        startConnect(NEVER, setting);
        awaitSnapshots(1);
        Program replica = startReplica();
        awaitEqualRows(replica);

        // Connect pauses within this transaction, so without notes it has sent no commit yet.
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
        startConnect(OFTEN, NO_NOTES);
        awaitSnapshots(1);
        Program replica = startReplica();
        awaitEqualRows(replica);
        connect.process().destroy();
        await("Connect's orderly stop", () -> !connect.process().isAlive());

        postgres.execute(signal("blocking", "public.orders", "select * from orders where id <= 3") + LONG_INSERT);
        startConnect(NEVER, NO_NOTES);

        await("the copy's error", () -> !replica.process().isAlive());
        assertThat(replica.output()).contains("may be partial", "Take a new snapshot");
        takeANewSnapshot();
    }

    /** With the manual's settings, the copy can tell the two apart if Connect has sent a note before its stop. */
    @Test
    void copyStaysEqualOrStopsAtABlockingSnapshotAfterARestartOfConnect() throws Exception {
        postgres.execute(TABLES_WITH_SIGNALS);
        startConnect(OFTEN);
        awaitSnapshots(1);
        Program replica = startReplica();
        awaitEqualRows(replica);
        connect.process().destroy();
        await("Connect's orderly stop", () -> !connect.process().isAlive());

        postgres.execute(signal("blocking", "public.orders", "select * from orders where id <= 3") + LONG_INSERT);
        startConnect(NEVER);
        awaitSnapshots(2);
        postgres.execute("update orders set state = 'new' where id = 1");

        try {
            awaitEqualRows(replica);
        } catch (AssertionError unequal) {
            assertThat(replica.output()).contains("may be partial", "Take a new snapshot");
        }
    }

    @Test
    void copyStopsIfOnlyASignalledSnapshotHasATablesRows() throws Exception {
        postgres.execute(TABLES_WITH_SIGNALS);
        startConnect(NEVER, "snapshot.include.collection.list=public.stock,braid.snapshot");
        awaitSnapshots(1);

        postgres.execute(signal("incremental", "public.orders", "id > 10"));

        assertThat(errorOfCopying("orders")).contains("no whole one has had that table");
    }

    /** Returns the statement that asks Debezium for a snapshot of some tables, with a filter on the orders. */
    private static String signal(String type, String tables, String filter) {
        return """
                insert into signals values (gen_random_uuid(), 'execute-snapshot', '{"type": "%s", "data-collections": ["%s"],
                    "additional-conditions": [{"data-collection": "public.orders", "filter": "%s"}]}')""".formatted(type, tables, filter);
    }
}
