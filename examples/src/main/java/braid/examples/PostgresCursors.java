package braid.examples;

import braid.client.Batch;
import braid.client.CursorStore;
import braid.model.Cursor;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** A group's cursors in PostgreSQL: a row for each stream, which only the holder of the highest epoch can advance. */
final class PostgresCursors implements CursorStore {
    static final String SCHEMA = """
            CREATE TABLE IF NOT EXISTS braid_cursors (
                group_name text, stream int, epoch bigint NOT NULL, cursor text, PRIMARY KEY (group_name, stream))
            """;

    private static final String CLAIM = """
            INSERT INTO braid_cursors AS c VALUES (?, ?, ?, NULL)
            ON CONFLICT (group_name, stream) DO UPDATE SET epoch = greatest(c.epoch, excluded.epoch)
            RETURNING cursor
            """;

    /** A session that froze while it sent a statement is not idle, so no timeout of the server's ends it. */
    private static final String END_EARLIER_HOLDER = """
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity, braid_cursors AS c
            WHERE group_name = ? AND stream = ? AND epoch < ? AND backend_xid = c.xmax
            """;

    private static final String HIGHEST_EPOCH = "SELECT max(epoch) FROM braid_cursors WHERE group_name = ?";
    private static final String LOCK_TIMED_OUT = "55P03";
    private static final String ADVANCE =
            "UPDATE braid_cursors SET cursor = ? WHERE group_name = ? AND stream = ? AND epoch = ?";

    private final Connection database;
    private final String group;

    PostgresCursors(Connection database, String group) {
        this.database = database;
        this.group = group;
    }

    /** A cluster that was restored has forgotten its last grants, and must be told where epochs go on. */
    long highestEpoch() throws SQLException {
        try (PreparedStatement query = database.prepareStatement(HIGHEST_EPOCH)) {
            query.setString(1, group);
            try (ResultSet row = query.executeQuery()) {
                long highest = row.next() ? row.getLong(1) : 0;
                database.commit();
                return highest;
            }
        }
    }

    /** The row's lock makes this wait for an earlier holder's open transaction, so the cursor is that holder's last. */
    @Override
    public @Nullable Cursor gained(int stream, long epoch) {
        try {
            String cursor = claim(stream, epoch);
            return cursor == null ? null : Cursor.parse(cursor);
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot claim stream " + stream, e);
        }
    }

    private @Nullable String claim(int stream, long epoch) throws SQLException {
        while (true) {
            try (Statement sql = database.createStatement()) {
                sql.execute("SET LOCAL lock_timeout = '3s'");
                return commitQuery(CLAIM, stream, epoch);
            } catch (SQLException e) {
                if (!LOCK_TIMED_OUT.equals(e.getSQLState())) {
                    throw e;
                }
                database.rollback();
                var unused = commitQuery(END_EARLIER_HOLDER, stream, epoch);
            }
        }
    }

    private @Nullable String commitQuery(String text, int stream, long epoch) throws SQLException {
        try (PreparedStatement query = database.prepareStatement(text)) {
            query.setString(1, group);
            query.setInt(2, stream);
            query.setLong(3, epoch);
            try (ResultSet row = query.executeQuery()) {
                String value = row.next() ? row.getString(1) : null;
                database.commit();
                return value;
            }
        }
    }

    /** Moves the cursor in the open transaction. Returns false if another worker has claimed the stream since. */
    boolean advance(Batch batch) throws SQLException {
        try (PreparedStatement advance = database.prepareStatement(ADVANCE)) {
            advance.setString(1, batch.cursor().toString());
            advance.setString(2, group);
            advance.setInt(3, batch.stream());
            advance.setLong(4, batch.epoch());
            return advance.executeUpdate() == 1;
        }
    }
}
