package braid.examples;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Objects;

/**
 * Keeps a second PostgreSQL equal to the one that a source follows. Make its tables first, empty, and with no foreign or
 * unique keys but the primary ones, since only the changes of one row are in order. It ends at a column that it lacks:
 * add that, and start it again. Arrays of bytea or JSON would need conversions of their own.
 */
public final class PostgresMirror {
    /** {@code typed} turns some of a row's JSON into SQL. A change that lacks a large value is followed by the whole row. */
    private static final String FUNCTIONS = """
            CREATE FUNCTION pg_temp.typed(t regclass, fields jsonb, OUT names text, OUT vals text) LANGUAGE sql AS $$
                SELECT string_agg(quote_ident(key), ', '), string_agg(CASE
                    WHEN atttypid = 'bytea'::regtype THEN format('decode($1 ->> %L, ''base64'')', key)
                    WHEN atttypid IN ('json'::regtype, 'jsonb'::regtype) THEN format('($1 ->> %L)::json', key)
                    ELSE format('(jsonb_populate_record(NULL::%s, $1)).%I', t, key) END, ', ')
                FROM jsonb_object_keys(fields) key LEFT JOIN pg_attribute ON attrelid = t AND attname = key $$;
            CREATE FUNCTION pg_temp.apply(key jsonb, change jsonb) RETURNS void LANGUAGE plpgsql AS $$
            DECLARE
                t regclass := format('%I.%I', change #>> '{source,schema}', change #>> '{source,table}');
                part record := pg_temp.typed(t, key);
            BEGIN
                IF change ? 'unchanged' THEN RETURN; END IF;
                EXECUTE format('DELETE FROM %s WHERE (%s) = (%s)', t, part.names, part.vals) USING key;
                IF change ->> 'op' IN ('c', 'u', 'r') THEN
                    part := pg_temp.typed(t, change -> 'after');
                    EXECUTE format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)', t, part.names, part.vals)
                        USING change -> 'after';
                END IF;
            END $$""";

    private PostgresMirror() {}

    public static void main(String[] arguments) throws SQLException {
        if (arguments.length != 4) {
            System.err.println("Usage: PostgresMirror HOST:PORT,... FEED GROUP JDBC_URL");
            System.exit(2);
        }
        try (BraidClient braid = BraidClient.connect(arguments[0]);
                Connection database = DriverManager.getConnection(arguments[3]);
                Statement sql = database.createStatement()) {
            sql.execute(PostgresCursors.SCHEMA + ";" + FUNCTIONS);
            database.setAutoCommit(false);
            PostgresCursors cursors = new PostgresCursors(database, arguments[2]);
            GroupOptions options = GroupOptions.of(arguments[2], arguments[1])
                    .startingAt(Start.snapshot())
                    .ownCursors(cursors)
                    .minEpoch(cursors.highestEpoch() + 1);
            try (GroupWorker worker = braid.join(options)) {
                while (true) {
                    Batch batch = worker.poll(Duration.ofSeconds(1));
                    if (batch != null && cursors.advance(batch)) {
                        apply(batch, database);
                        database.commit();
                        worker.done(batch.cursor());
                    } else {
                        database.rollback();
                    }
                }
            }
        }
    }

    private static void apply(Batch batch, Connection database) throws SQLException {
        try (PreparedStatement apply = database.prepareStatement("SELECT pg_temp.apply(?::jsonb, ?::jsonb)")) {
            for (Change change : batch) {
                apply.setString(1, change.keyText());
                apply.setString(2, change.isDelete() ? headerOf(change) : change.valueText());
                apply.execute();
            }
        }
    }

    private static String headerOf(Change delete) {
        return Objects.requireNonNull(delete.headers().get(0).value()).text();
    }
}
