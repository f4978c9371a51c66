package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.Steering;
import braid.protocol.SourceProtocol.TableState;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deletes of many rows let live changes and checkpoints pass, but no change of a table that was truncated. */
final class SourceTruncationTest extends SourceFixture {
    private static final String ORDERS = "shop.public.orders";
    private static final String STOCK = "shop.public.stock";
    private static final String EVENTS = "shop.public.events";
    private static final int ROWS = 100_000;

    /** Enough to reach every shard. */
    private static final int OTHERS = 200;

    private static final String TRUNCATE =
            "truncate orders; insert into stock select generate_series(1, " + OTHERS + ")";

    @BeforeEach
    void followTwoTables() throws Exception {
        start(ClusterPlan.of(1));
        sql("create table orders (id int primary key); create table stock (id int primary key);"
                + "insert into orders select generate_series(1, " + ROWS + ")");
        add().succeeded();
        catchUp("shop");
    }

    @Test
    void otherTablesDoNotWaitAndTheTablesOwnNextRowFollowsItsDelete() throws Exception {
        sql(TRUNCATE + "; insert into orders values (7)");
        catchUp("shop");

        List<Change> orders = changes(ORDERS);
        long lastDelete = orders.stream()
                .filter(Change::isDelete)
                .mapToLong(Change::stamp)
                .max()
                .orElseThrow();
        assertThat(changes(STOCK)).hasSize(OTHERS).allMatch(row -> row.stamp() < lastDelete);
        assertThat(orders.stream().filter(change -> change.keyText().equals("{\"id\":7}")))
                .extracting(Change::isDelete)
                .containsExactly(false, true, false);
        assertEachRowIsDeletedOnce(1);
    }

    @Test
    void aSuccessorDeletesTheRestThoughOtherChangesHaveOvertakenIt() throws Exception {
        sql(TRUNCATE);
        sql("update stock set id = id; insert into stock select -generate_series(1, " + ROWS + ")");
        try (Reader reader = braid.reader(ReadOptions.feed(STOCK).from(Start.earliest()))) {
            int[] seen = {0};
            await("the other rows", () -> {
                for (Batch batch; seen[0] <= 2 * OTHERS && (batch = reader.poll(Duration.ofSeconds(1))) != null; ) {
                    batch.forEach(row -> seen[0]++);
                }
                return seen[0] > 2 * OTHERS;
            });
        }
        braid.await(braid.admin().sources().steer("shop", Steering.PAUSE));
        awaitState(SourceState.PAUSED);
        shell.run("source", "resume", "shop").succeeded();
        catchUp("shop");

        assertEachRowIsDeletedOnce(0);
        assertThat(changes(STOCK).size()).isEqualTo(2 * OTHERS + ROWS);
    }

    @Test
    void aCheckpointPassesThemAndASuccessorDeletesTheRest() throws Exception {
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);
        sql("truncate orders; alter table stock add note text");
        var unused = braid.admin().sources().steer("shop", Steering.RESUME); // Its first marker follows at once.
        await("a checkpoint amid the deletes", () -> status().progress().count(TableState.COPYING) == 1);
        braid.await(braid.admin().sources().steer("shop", Steering.PAUSE));
        awaitState(SourceState.PAUSED);
        sql("insert into stock values (1)");
        shell.run("source", "resume", "shop").succeeded();
        catchUp("shop");

        assertEachRowIsDeletedOnce(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"truncate events_1, events_2", "drop table events_1, events_2"})
    void theRowsOfSomePartitionsHoldUpNoOtherPartition(String removal) throws Exception {
        sql("""
                create table events (id int primary key) partition by range (id);
                create table events_0 partition of events for values from (minvalue) to (1);
                create table events_1 partition of events for values from (1) to (10);
                create table events_2 partition of events for values from (10) to (maxvalue)""");
        awaitEqual("events");
        sql("insert into events select generate_series(1, " + ROWS + ")");
        await("the rows", () -> read(EVENTS, Start.snapshot()).size() == ROWS);

        String steadyWrites = """
                do $$ begin for id in 0 .. 100000 loop
                    insert into events values (-id); commit; perform pg_sleep(0.01);
                    exit when exists (select from stock);
                end loop; end $$""";
        FutureTask<Void> writer = new FutureTask<>(() -> {
            postgres.execute(steadyWrites);
            return null;
        });

        sql(removal);
        new Thread(writer).start();
        await(
                "the deletes",
                () -> changes(EVENTS).stream().filter(Change::isDelete).count() >= ROWS);
        sql("insert into stock values (1)");
        writer.get();

        awaitEqual("events");
        List<Change> changes = changes(EVENTS);
        LongSummaryStatistics deletes = changes.stream()
                .filter(change -> change.isDelete() && change.keyText().length() > "{\"id\":9}".length())
                .mapToLong(Change::stamp)
                .summaryStatistics();
        long third = (deletes.getMax() - deletes.getMin()) / 3;
        assertThat(changes.stream().filter(Change::isDelete)).hasSize(ROWS);
        assertThat(changes.stream().filter(change -> !change.isDelete()).map(Change::stamp))
                .anyMatch(stamp -> stamp > deletes.getMin() + third && stamp < deletes.getMax() - third);
    }

    @Test
    void aSecondCopyOfManyPartitionsDeletesJustTheRowsThatAreGone() throws Exception {
        sql("create table events (id int primary key) partition by hash (id);"
                + IntStream.range(0, 30)
                        .mapToObj(
                                "create table events_%d partition of events for values with (modulus 30, remainder %1$d);"
                                        ::formatted)
                        .collect(Collectors.joining())
                + "insert into events select generate_series(1, 300)");
        awaitEqual("events");
        shell.run("source", "drop", "shop", "--force").succeeded();
        sql("delete from events where id % 20 = 0");

        add().succeeded();

        awaitEqual("events");
        assertThat(changes(EVENTS).stream().filter(Change::isDelete)).hasSize(15);
    }

    @Test
    void aRowThatIsWrittenAmidTheDeletesOfACopyStays() throws Exception {
        shell.run("source", "drop", "shop", "--force").succeeded();
        sql("delete from orders");
        add().succeeded();
        try (Reader reader = braid.reader(ReadOptions.feed(ORDERS).from(Start.earliest()))) {
            for (Batch batch = null; batch == null || batch.changes().stream().noneMatch(Change::isDelete); ) {
                batch = reader.poll(Duration.ofSeconds(1));
            }
        }

        sql("insert into orders select generate_series(1, " + ROWS + ", 100)");

        awaitEqual("orders");
    }

    private void assertEachRowIsDeletedOnce(int left) {
        assertThat(changes(ORDERS).stream().filter(Change::isDelete).count()).isEqualTo(ROWS);
        assertThat(read(ORDERS, Start.snapshot()).size()).isEqualTo(left);
    }
}
