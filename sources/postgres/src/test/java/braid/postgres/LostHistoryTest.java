package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LostHistoryTest extends SourceFixture {
    private static final String ORDERS = "public.orders";

    @BeforeEach
    void followOrdersAndStop() throws Exception {
        sql("create table orders (id int primary key); insert into orders select generate_series(1, 10)");
        follow();
        stopCapture();
        awaitIdleSlot();
    }

    @Test
    void aDroppedSlotIsNoticed() throws Exception {
        postgres.query("select pg_drop_replication_slot('braid_shop')");

        assertNoticedAndRepaired("is gone");
    }

    @Test
    void aSlotThatWasMadeAnewIsNoticed() throws Exception {
        postgres.query("select pg_drop_replication_slot('braid_shop')");
        sql("delete from orders where id = 2");
        postgres.query("select pg_create_logical_replication_slot('braid_shop', 'pgoutput')");

        assertNoticedAndRepaired("is ahead of what was saved");
    }

    @Test
    void aSlotWhoseLogWasRemovedIsNoticed() throws Exception {
        postgres.execute("alter system set max_slot_wal_keep_size = 0");
        postgres.stop();
        postgres.start();
        for (int segment = 0; segment < 3; segment++) {
            postgres.execute("delete from orders where id = 2; select pg_switch_wal(); checkpoint");
        }
        postgres.execute("alter system reset max_slot_wal_keep_size");
        postgres.query("select pg_reload_conf()");

        assertNoticedAndRepaired("max_slot_wal_keep_size");
    }

    @Test
    void aPublicationThatLeftDeletesOutForAWhileIsNoticed() throws Exception {
        sql("alter publication braid_shop set (publish = 'insert')");
        sql("delete from orders where id = 2");
        sql("alter publication braid_shop set (publish = 'insert, update, delete, truncate')");

        assertNoticedAndRepaired("was dropped or altered");
    }

    @Test
    void aPromotedServerIsNoticed() throws Exception {
        postgres.stop();
        Files.createFile(postgres.data().resolve("standby.signal"));
        postgres.start();
        postgres.query("select pg_promote()");

        assertNoticedAndRepaired("its timeline is 2, not 1");
    }

    @Test
    void aServerThatWasPutBackToOlderFilesIsNoticed() throws Exception {
        captureAndThenRestore();

        assertNoticedAndRepaired("The database was restored");
    }

    @Test
    void olderFilesAreNoticedAlsoOnceTheirLogHasPassedTheCheckpoint() throws Exception {
        captureAndThenRestore();
        sql("insert into orders select generate_series(10001, 20000)");
        assertThat(number("select pg_current_wal_lsn() - '0/0'"))
                .isGreaterThan(sink.checkpoint().lsn());

        assertNoticedAndRepaired("The database was restored");
    }

    @ParameterizedTest
    @CsvSource({"8, 0", "9, 0", "9, 10000"})
    void olderFilesAreNoticedIfTheyUndoChangesAfterTheCheckpoint(int clusterVersion, int laterRows) throws Exception {
        sink.clusterVersion = clusterVersion;
        Capture.begin(source, sink, 2);
        startCapture();
        catchUp();
        stopCapture();
        backUp();
        sql("insert into orders select generate_series(11, 2000)");
        sink.watcher = change -> {
            if (sink.unsaved().size() == 1000) {
                throw new IllegalStateException("stopped");
            }
        };
        startCapture();
        assertThat(ending()).hasMessage("stopped");
        sink.release();
        sink.watcher = change -> {};
        restore();
        sql("insert into orders select 10000 + generate_series(1, " + laterRows + ")");
        Checkpoint last = sink.checkpoint();

        startCapture();

        assertThat(ending()).hasMessageContaining("The database was restored");
        assertThat(sink.checkpoint()).isEqualTo(last);
        assertRepaired();
    }

    private void captureAndThenRestore() throws Exception {
        backUp();
        startCapture();
        sql("insert into orders select generate_series(11, 2000)");
        assertCopied(ORDERS);
        stopCapture();
        restore();
    }

    private void backUp() throws Exception {
        postgres.stop();
        postgres.copyFiles();
        postgres.start();
    }

    private void restore() throws Exception {
        postgres.crash();
        postgres.restoreFiles();
        postgres.start();
    }

    private void assertNoticedAndRepaired(String cause) throws Exception {
        sql("delete from orders where id = 1; insert into orders values (0)");
        int saved = sink.changes(ORDERS).size();
        startCapture();

        assertThat(ending())
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        SourceException.class, e -> assertThat(e.kind()).isEqualTo(SourceException.Kind.HISTORY_LOST));
        assertThat(sink.changes(ORDERS)).hasSize(saved);
        assertThat(sink.unsaved()).isEmpty();
        assertRepaired();
    }

    private void assertRepaired() throws Exception {
        awaitIdleSlot();
        Capture.begin(source, sink, sink.checkpoint().generation() + 1);
        startCapture();
        assertCopied(ORDERS);
    }
}
