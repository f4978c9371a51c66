package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.READ;
import static braid.postgres.CapturedChange.Op.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CopierTest extends SourceFixture {
    private static final String ORDERS = "public.orders";

    @Test
    void liveChangesPassASweepThatWaitsForTheSinkAndTheSweepOutlastsACrash() throws Exception {
        sql("create table waiting (id int primary key); insert into waiting values (1)");
        sink.readyToSweep = false;
        create();
        startCapture();
        await(
                "the row",
                () -> !sink.changes("public.waiting", CapturedChange.Op.READ).isEmpty());
        sql("insert into waiting values (2)");
        hearAll();
        assertThat(sink.rows("public.waiting")).hasSize(2);
        assertThat(sink.changes("public.waiting", CapturedChange.Op.SWEEP)).isEmpty();
        assertThat(sink.checkpoint().copies()).containsKey("public.waiting");

        stopCapture();
        sink.readyToSweep = true;
        startCapture();

        assertCopied("public.waiting");
        assertThat(sink.changes("public.waiting", CapturedChange.Op.SWEEP)).hasSize(1);
        assertThat(sink.changes("public.waiting", CapturedChange.Op.READ)).hasSize(1);
    }

    @Test
    void anInterruptedCopyGoesOnAfterItsLastSavedChunk() throws Exception {
        int rows = 5 * Chunk.MOST_ROWS;
        sql("create table orders (shop text collate \"und-x-icu\", id int, primary key (shop, id));"
                + "insert into orders select (array['a', 'B', 'é', '''', ''])[n % 5 + 1], n"
                + " from generate_series(1, " + rows + ") n");
        create();
        sink.watcher = change -> {
            if (change.op() == READ
                    && !sink.checkpoint().copies().get(ORDERS).after().isEmpty()) {
                throw new IllegalStateException("stopped");
            }
        };
        startCapture();
        assertThat(ending()).hasMessage("stopped");
        assertThat(sink.changes(ORDERS, READ)).hasSize(Chunk.MOST_ROWS);

        sink.watcher = change -> {};
        startCapture();

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, READ).size()).isEqualTo(rows);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {"citext | (array['a', 'B'])[n % 2 + 1]::text", "pair | (n % 3, 'x')::pair", "char(4) | 'a'"})
    void chunksFollowTheOrderOfTheKeysOwnType(String type, String value) throws Exception {
        sql("create extension citext; create type pair as (a int, b text);"
                + "create table orders (shop " + type + ", id int, primary key (shop, id));"
                + "insert into orders select " + value + ", n from generate_series(1, 5000) n");

        follow();

        assertThat(sink.rows(ORDERS).size()).isEqualTo(5000);
        assertThat(sink.changes(ORDERS, READ).size()).isEqualTo(5000);
    }

    @Test
    void aWriteThatBeganBeforeItsTableWasPublishedIsNotMissed() throws Exception {
        sql("create table orders (id int primary key)");
        create();
        try (Connection early = postgres.connect();
                Statement statement = early.createStatement()) {
            statement.execute("begin; insert into orders values (1)");
            startCapture();
            hearSeveralRounds();
            statement.execute("commit");
        }

        assertCopied(ORDERS);
    }

    @ParameterizedTest
    @CsvSource({"'', commit", "prepare transaction 'early', commit prepared 'early'"})
    void aLongTransactionHoldsUpOnlyTheCopiesOfTheTablesThatItWrote(String pause, String end) throws Exception {
        postgres.execute("alter system set max_prepared_transactions = 1");
        postgres.stop();
        postgres.start();
        sql(
                "create table orders (id int primary key); create table stock (id int primary key); insert into stock values (1)");
        create();
        try (Connection early = postgres.connect();
                Statement statement = early.createStatement()) {
            statement.execute("begin; savepoint s; insert into orders values (1); release s;" + pause);
            startCapture();
            await(
                    "the other table",
                    () -> !sink.changes("public.stock", CapturedChange.Op.SWEEP).isEmpty());
            hearSeveralRounds();
            assertThat(sink.checkpoint().copies()).containsOnlyKeys(ORDERS);
            statement.execute(end);
        }

        assertCopied(ORDERS);
    }

    @Test
    void aCommitThatWaitsForAStandbyIsNotOverwrittenByTheRowBeforeIt() throws Exception {
        sql("create table orders (id int primary key, n int, receipt text)");
        sql("insert into orders values (1, 1, " + LARGE + ")");
        follow();
        FutureTask<Void> update = commitAndWaitForStandby("update orders set n = 2");
        await("the update", () -> !sink.changes(ORDERS, UPDATE).isEmpty());
        assertThat(number("select n from orders")).isOne();

        hearSeveralRounds();
        stopCapture();
        startCapture();
        hearSeveralRounds();
        endWaitForStandby(update);

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, READ, UPDATE))
                .extracting(change -> change.after().get("n").intValue())
                .containsExactly(1, 2, 2);
    }

    @Test
    void theCopyOfALockedTableDoesNotHoldLiveChangesUp() throws Exception {
        sql("create table orders (id int primary key); create table stock (id int primary key)");
        sql("insert into orders values (1); insert into stock values (1)");
        follow();
        try (Connection locker = postgres.connect();
                Statement statement = locker.createStatement()) {
            statement.execute("begin; lock table orders");
            capture.backfill(ORDERS).get();
            sql("insert into stock values (2)");
            await("the live change", () -> !sink.changes("public.stock", CREATE).isEmpty());
            assertThat(sink.checkpoint().copies()).containsOnlyKeys(ORDERS);
        }

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, READ)).hasSize(2);
        assertThatThrownBy(capture.backfill("public.odrers")::get).hasMessageContaining("does not capture a table");
    }

    @Test
    void tooManyRowsToRereadAreCopiedInstead() throws Exception {
        sql("create table orders (id int primary key, n int, receipt text);"
                + "alter table orders alter receipt set storage external;"
                + "insert into orders select n, 1, repeat('x', 2100) from generate_series(1, 10500) n");
        follow();

        sql("update orders set n = 2");

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, CapturedChange.Op.SWEEP)).hasSize(2);
    }

    private void hearSeveralRounds() throws Exception {
        for (int round = 0; round < 4; round++) {
            hearAll();
        }
    }
}
