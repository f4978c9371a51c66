package braid.examples;

import braid.client.Batch;
import braid.client.CursorStore;
import braid.model.Cursor;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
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
    private static final String ADVANCE =
            "UPDATE braid_cursors SET cursor = ? WHERE group_name = ? AND stream = ? AND epoch = ?";

    private final Connection database;
    private final String group;

    PostgresCursors(Connection database, String group) {
        this.database = database;
        this.group = group;
    }

    /** The row's lock makes this wait for an earlier holder's open transaction, so the cursor is that holder's last. */
    @Override
    public @Nullable Cursor gained(int stream, long epoch) {
        try (PreparedStatement claim = database.prepareStatement(CLAIM)) {
            claim.setString(1, group);
            claim.setInt(2, stream);
            claim.setLong(3, epoch);
            try (ResultSet row = claim.executeQuery()) {
                String cursor = row.next() ? row.getString(1) : null;
                database.commit();
                return cursor == null ? null : Cursor.parse(cursor);
            }
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot claim stream " + stream, e);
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
