package braid.postgres;

import java.sql.SQLException;
import java.util.Optional;

/**
 * A source's replication slot, as the server shows it.
 *
 * @param fits whether it decodes this database with pgoutput
 * @param invalid whether the server has removed log that it needs
 * @param readerPid the process that reads it, or 0
 * @param heldBytes how much log the server keeps for it
 */
record Slot(boolean fits, boolean invalid, long confirmedLsn, int readerPid, long heldBytes) {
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

    /** Waits for the transactions that are writing now. If they take too long, it fails and leaves no slot. */
    static Slot create(Database database, SourceConfig source) throws SQLException {
        database.execute("SET statement_timeout = " + Database.PATIENCE.toMillis() / 2);
        database.row("SELECT pg_create_logical_replication_slot(?, 'pgoutput')", row -> true, source.slot());
        database.execute("RESET statement_timeout");
        return find(database, source).orElseThrow();
    }

    /** Fails while the slot is being read. */
    static void drop(Database database, SourceConfig source) throws SQLException {
        String sql = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                + " WHERE slot_name = ? AND database = current_database()";
        database.rows(sql, row -> true, source.slot());
    }
}
