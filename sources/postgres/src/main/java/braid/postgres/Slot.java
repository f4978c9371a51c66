package braid.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source's replication slot, as the server shows it.
 *
 * @param fits whether it decodes this database with pgoutput
 * @param invalid whether the server has removed log that it needs
 * @param readerPid the process that reads it, or 0
 * @param heldBytes how much log the server keeps for it
 */
record Slot(boolean fits, boolean invalid, long confirmedLsn, int readerPid, long heldBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(Slot.class);

    static Optional<Slot> find(Database database, SourceConfig source) throws SQLException {
        String sql = """
                SELECT plugin = 'pgoutput' AND database = current_database(), wal_status = 'lost',
                       confirmed_flush_lsn - '0/0', active_pid,
                       CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_lsn() - restart_lsn END
                FROM pg_replication_slots WHERE slot_name = ?""";
        Database.RowReader<Slot> reader =
                row -> new Slot(row.getBoolean(1), row.getBoolean(2), row.getLong(3), row.getInt(4), row.getLong(5));
        return database.rows(sql, reader, source.slot()).stream().findFirst();
    }

    /**
     * Waits for the transactions that are writing now, and then for those that are writing by then. That has no time limit, since
     * another try would begin both waits anew. A second connection shows meanwhile that the server is still at it.
     */
    static Slot create(Database database, SourceConfig source) throws SQLException {
        int pid = database.row("SELECT pg_backend_pid()", row -> row.getInt(1));
        database.execute("SET statement_timeout = 0; SET lock_timeout = 0");
        database.setPatience(Duration.ZERO);
        String sql = "SELECT pg_create_logical_replication_slot(?, 'pgoutput')";
        FutureTask<?> creation = new FutureTask<>(() -> database.row(sql, row -> true, source.slot()));
        try (Database watcher = Database.forQueries(source)) {
            new Thread(creation, source.slot() + "-creation").start();
            await(creation, pid, watcher, source);
        }
        database.setPatience(Database.PATIENCE);
        return find(database, source).orElseThrow();
    }

    private static void await(Future<?> creation, int pid, Database watcher, SourceConfig source) throws SQLException {
        String sql = "SELECT array_to_string(pg_blocking_pids(pid), ', ') FROM pg_stat_activity WHERE pid = ?";
        try {
            String told = "";
            while (!endsWithinASecond(creation)) {
                String blockers = watcher.rows(sql, row -> row.getString(1), pid).stream()
                        .findFirst()
                        .orElseThrow(() -> new SQLException("The server has ended the connection that made the slot."));
                if (!blockers.isEmpty() && !blockers.equals(told)) {
                    LOG.info(
                            "The source {} waits for the transaction of the database's process {}",
                            source.name(),
                            blockers);
                    told = blockers;
                }
            }
            Rounds.outcome(creation);
        } catch (InterruptedException e) {
            // The server would not notice a closed socket while it waits.
            watcher.row("SELECT pg_terminate_backend(?)", row -> true, pid);
            throw Database.interrupted(e);
        }
    }

    private static boolean endsWithinASecond(Future<?> work) throws InterruptedException {
        try {
            work.get(1, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException failedOrNotYet) {
            return work.isDone();
        }
        return true;
    }

    /** Fails while the slot is being read. */
    static void drop(Database database, SourceConfig source) throws SQLException {
        String sql = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                + " WHERE slot_name = ? AND database = current_database()";
        database.rows(sql, row -> true, source.slot());
    }
}
