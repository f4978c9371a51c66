package braid.examples;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.wire.Bytes;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Applies a feed to PostgreSQL exactly once, with each key in order. Run any number of copies, and stop them any way.
 *
 * <p>Changes and their cursor are saved in one transaction, so after a crash either both are there or neither. On any
 * database error the program ends, and the next copy resumes from what was committed.
 */
public final class PostgresCopy {
    private static final Duration SESSION = Duration.ofSeconds(3);
    private static final Duration IDLE_SAVES_APART = Duration.ofMinutes(1);

    /** A deleted key keeps its row, with no value. A key may be too long for a B-tree, so that has its hash. */
    private static final String SCHEMA = """
            DO $$ BEGIN IF to_regclass('braid_rows_unique') IS NULL THEN
                CREATE TABLE IF NOT EXISTS braid_rows (table_name text, key bytea, value bytea, changes bigint NOT NULL);
                ALTER TABLE braid_rows DROP CONSTRAINT IF EXISTS braid_rows_pkey;
                CREATE UNIQUE INDEX braid_rows_unique ON braid_rows (table_name, sha256(key));
                CREATE INDEX ON braid_rows USING hash (key);
            END IF;
            IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass('braid_rows') AND attname = 'stamp') THEN
                ALTER TABLE braid_rows ADD partition integer, ADD stamp bigint;
            END IF; END $$
            """;

    /** A pinned table can have a key in two partitions, which are read in any order. The change that was saved last wins. */
    private static final String APPLY = """
            INSERT INTO braid_rows AS r (table_name, key, value, changes, partition, stamp) VALUES (?, ?, ?, 1, ?, ?)
            ON CONFLICT (table_name, sha256(key)) DO UPDATE SET changes = r.changes + 1,
                value = CASE WHEN is_older THEN r.value ELSE excluded.value END,
                partition = CASE WHEN is_older THEN r.partition ELSE excluded.partition END,
                stamp = CASE WHEN is_older THEN r.stamp ELSE excluded.stamp END
            """.replace(
                    "is_older",
                    "excluded.partition <> r.partition AND (excluded.stamp, excluded.partition) < (r.stamp, r.partition)");

    private PostgresCopy() {}

    public static void main(String[] arguments) throws SQLException {
        if (arguments.length != 4) {
            System.err.println("Usage: PostgresCopy HOST:PORT,... FEED GROUP JDBC_URL");
            System.exit(2);
        }
        try (BraidClient braid = BraidClient.connect(arguments[0]);
                Connection database = DriverManager.getConnection(arguments[3])) {
            prepare(database);
            copy(braid, arguments[1], arguments[2], database);
        }
    }

    static void prepare(Connection database) throws SQLException {
        database.setAutoCommit(false);
        try (Statement sql = database.createStatement()) {
            // A copy that freezes inside a transaction must not keep its successor from the cursor's row.
            sql.execute("SET idle_in_transaction_session_timeout = " + SESSION.toMillis());
            sql.execute("SELECT pg_advisory_xact_lock(hashtext('braid_schema'))");
            sql.execute(PostgresCursors.SCHEMA);
            sql.execute(SCHEMA);
        }
        database.commit();
    }

    private static void copy(BraidClient braid, String feed, String group, Connection database) throws SQLException {
        PostgresCursors cursors = new PostgresCursors(database, group);
        GroupOptions options = GroupOptions.of(group, feed)
                .startingAt(Start.earliest())
                .ownCursors(cursors)
                .minEpoch(cursors.highestEpoch() + 1)
                .sessionTimeout(SESSION);
        try (GroupWorker worker = braid.join(options)) {
            // A cursor that stands still expires: with old layouts, and on a prefix feed with other keys' changes.
            long idleNanos = worker.feed().prefixes().isEmpty() ? IDLE_SAVES_APART.toNanos() : 0;
            Map<Integer, Long> savedAt = new HashMap<>();
            while (true) {
                Batch batch = worker.poll(Duration.ofSeconds(1));
                if (batch == null) {
                    continue;
                }
                long now = System.nanoTime();
                boolean isDue = now - savedAt.computeIfAbsent(batch.stream(), stream -> now) >= idleNanos;
                if ((isDue || !batch.isEmpty()) && save(batch, cursors, database)) {
                    savedAt.put(batch.stream(), now);
                    worker.done(batch.cursor());
                }
            }
        }
    }

    /** Saves a batch with its cursor, or nothing if the stream has gone to another copy. */
    static boolean save(Batch batch, PostgresCursors cursors, Connection database) throws SQLException {
        if (!cursors.advance(batch)) {
            database.rollback();
            return false;
        }
        apply(batch, database);
        database.commit();
        return true;
    }

    static void apply(Iterable<Change> changes, Connection database) throws SQLException {
        try (PreparedStatement apply = database.prepareStatement(APPLY)) {
            for (Change change : changes) {
                Bytes value = change.value();
                apply.setString(1, change.table());
                apply.setBytes(2, change.key().copy());
                apply.setBytes(3, value == null ? null : value.copy());
                apply.setInt(4, change.partition());
                apply.setLong(5, change.stamp());
                apply.addBatch();
            }
            apply.executeBatch();
        }
    }
}
