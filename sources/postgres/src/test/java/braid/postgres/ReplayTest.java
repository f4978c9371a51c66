package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.sql.Connection;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** A transaction that is sent again gives each change the position that it had before. */
final class ReplayTest extends SourceFixture {
    private static final String ORDERS = "public.orders";

    @Test
    void aTransactionThatSpansAPublicationLosesNothingWhenAnotherSenderGivesOtherRows() throws Exception {
        sql("create table orders (id int primary key)");
        follow();
        stopCapture();
        sql("create table audit (id int primary key)");
        try (Connection job = postgres.connect();
                Statement statement = job.createStatement()) {
            statement.execute("begin; insert into audit select generate_series(1, 500)");
            startCapture();
            await("the publication", () -> sink.checkpoint().tables().containsKey("public.audit"));
            sql("insert into audit values (0)"); // This sender now takes the table as published.
            hearAll();
            awaitConfirmed();
            statement.execute(
                    "delete from audit where id between 1 and 100; insert into orders select generate_series(1, 3000)");
            stopAtOrder(1000);
            statement.execute("commit");
        }
        goOnAfterTheStop();

        assertCopied(ORDERS);
        assertCopied("public.audit");
        assertThat(sink.changes(ORDERS, CREATE)).hasSize(3000);
    }

    @Test
    void rowsThatShareARecordAreSavedOnce() throws Exception {
        sql("create table orders (id int primary key)");
        follow();
        stopAtOrder(1001);
        try (Connection job = postgres.connect()) {
            String rows = IntStream.range(0, 3000).mapToObj(id -> id + "\n").collect(Collectors.joining());
            job.unwrap(PGConnection.class).getCopyAPI().copyIn("copy orders from stdin", new StringReader(rows));
        }
        goOnAfterTheStop();

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, CREATE)).hasSize(3000);
    }

    @Test
    void aTransactionKeepsItsNumbersIfTheClusterIsUpgradedInItsMidst() throws Exception {
        sink.clusterVersion = 8;
        sql("create table orders (id int primary key)");
        follow();
        stopAtOrder(1000);
        sql("insert into orders select generate_series(1, 3000)");
        assertThat(ending()).hasMessage("stopped");
        sink.release();
        assertThat(sink.highestPosition().index()).isEqualTo(2 * 999 - 1);
        assertThat(sink.highestPosition().commitMicros()).isZero();

        sink.clusterVersion = 9;
        startCapture();

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, CREATE)).hasSize(3000);
        assertThat(sink.checkpoint().numbering().byRecord()).isTrue();
    }

    /** The next sender then begins after all commits so far. */
    private void awaitConfirmed() throws Exception {
        long saved = sink.checkpoint().lsn();
        await("the slot", () -> number("select confirmed_flush_lsn - '0/0' from pg_replication_slots") >= saved);
    }

    private void stopAtOrder(int count) {
        AtomicInteger orders = new AtomicInteger();
        sink.watcher = change -> {
            if (change.table().equals(ORDERS) && change.op() == CREATE && orders.incrementAndGet() == count) {
                throw new IllegalStateException("stopped");
            }
        };
    }

    private void goOnAfterTheStop() throws Exception {
        assertThat(ending()).hasMessage("stopped");
        sink.release();
        startCapture();
    }
}
