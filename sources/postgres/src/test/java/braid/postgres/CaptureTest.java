package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CaptureTest extends SourceFixture {
    private static final String ORDERS = "public.orders";
    private static final String CONFIRMED = "select confirmed_flush_lsn - '0/0' from pg_replication_slots";

    @BeforeEach
    void followOrders() throws Exception {
        sql("create table orders (id int primary key)");
        follow();
    }

    @Test
    void whatWasNotSavedComesAgainWithTheSamePositions() throws Exception {
        stopCapture();
        sql("insert into orders select generate_series(1, 100); update orders set id = -id where id < 10");
        sql("truncate orders; insert into orders values (1)");
        sink.hold();
        startCapture();
        await("the changes", () -> sink.unsaved().size() == 120);
        List<CapturedChange> first = sink.unsaved();

        stopCapture();
        sink.crash(new Random(1));
        List<CapturedChange> second = Collections.synchronizedList(new ArrayList<>());
        sink.watcher = second::add;
        startCapture();
        assertCopied(ORDERS);
        assertThat(second).usingRecursiveComparison().isEqualTo(first);
    }

    @Test
    void theSlotIsNotConfirmedPastACheckpointThatIsStillBeingSaved() throws Exception {
        sink.hold();

        await("several unsaved checkpoints", () -> sink.heldCheckpoints() >= 4);

        assertThat(number(CONFIRMED)).isLessThanOrEqualTo(sink.checkpoint().lsn());
    }

    @Test
    void theSlotFollowsTheCheckpointsWhileOnlyOtherTablesAreWritten() throws Exception {
        postgres.execute("create schema other; create table other.visits (n int)");

        for (int move = 0; move < 4; move++) {
            long written = number("select pg_current_wal_lsn() - '0/0'");
            await("the slot's move", () -> {
                postgres.execute("insert into other.visits values (1)");
                long confirmed = number(CONFIRMED);
                assertThat(confirmed).isLessThanOrEqualTo(sink.checkpoint().lsn());
                return confirmed > written;
            });
        }
        assertThat(capture.status().heldWalBytes()).isPositive();
    }

    @Test
    void restartsAndCrashesOfTheServerRepeatAndLoseNothing() throws Exception {
        sql("insert into orders values (1)");
        postgres.stop();
        await("the failure", () -> capture.status().failure().isPresent());
        postgres.start();
        sql("insert into orders values (2)");
        catchUp();
        postgres.crash();
        postgres.start();
        sql("insert into orders values (3)");

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, CREATE)).hasSize(3);
        assertThat(sink.repeats()).isZero();
    }

    @Test
    void aConnectionThatEndsInTheMidstOfATransactionRepeatsNothing() throws Exception {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> cut = new CompletableFuture<>();
        sink.watcher = change -> {
            begun.complete(null);
            cut.join();
        };
        sql("insert into orders select generate_series(1, 150000)"); // More than the sockets can hold.
        try {
            await("the first change", begun::isDone);
            postgres.query("select pg_terminate_backend(active_pid) from pg_replication_slots");
        } finally {
            cut.complete(null);
        }

        assertCopied(ORDERS);
        assertThat(sink.repeats()).isZero();
    }

    @Test
    void aChangeThatTheSinkRefusesStopsTheCaptureAndIsNotLost() throws Exception {
        sink.watcher = change -> {
            throw new IllegalArgumentException("The row is too large.");
        };
        sql("insert into orders values (1)");
        assertThat(ending()).hasMessage("The row is too large.");

        sink.watcher = change -> {};
        startCapture();

        assertCopied(ORDERS);
        assertThat(sink.changes(ORDERS, CREATE)).hasSize(1);
    }
}
