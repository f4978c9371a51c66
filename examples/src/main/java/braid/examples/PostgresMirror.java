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

/**
 * Keeps a second PostgreSQL equal to the one that a source follows. Make its tables first, empty, and with no foreign or
 * unique keys but the primary ones, since only the changes of one row are in order. It ends at a column that it lacks:
 * add that, and start it again.
 *
 * <p>Braid compares keys as bytes, and SQL does not: {@code 17} and {@code "17"}, or {@code "Ada"} and {@code "ada"}, can be one row. The
 * changes of two such keys come in any order. So each row belongs to the key that wrote it. Only that key deletes it, and another takes it
 * over only from a later position.
 */
public final class PostgresMirror {
    /** Keys are hashed, since they can be too long for an index. {@code braid_row} is the hash of the row's primary key as text. */
    private static final String OWNERS = """
            DO $$ BEGIN
                IF to_regclass('braid_owners') IS NULL AND EXISTS (
                        SELECT FROM braid_cursors WHERE group_name = current_setting('braid.group') AND cursor IS NOT NULL) THEN
                    RAISE 'This mirror is of release 0.7.0. Empty its tables, delete its rows of braid_cursors, and drop its group.';
                END IF;
            END $$;
            CREATE TABLE IF NOT EXISTS braid_owners (
                braid_key bytea PRIMARY KEY, braid_table regclass, braid_row bytea, braid_position text COLLATE "C",
                UNIQUE (braid_table, braid_row));
            SET timezone = 'UTC';
            SELECT set_config('lc_monetary', CASE scale(1::money::numeric) WHEN 2 THEN 'C' ELSE current_setting('lc_monetary') END, false)""";

    /** {@code typed} turns some of a row's JSON into SQL. A whole row is NULL in the columns that were added after it was saved. */
    private static final String VALUES = """
            CREATE FUNCTION pg_temp.base(type oid) RETURNS pg_type LANGUAGE sql STABLE AS $$
                WITH RECURSIVE chain AS (
                    SELECT t FROM pg_type t WHERE oid = type
                    UNION ALL SELECT base FROM chain JOIN pg_type base ON base.oid = (t).typbasetype)
                SELECT t FROM chain WHERE (t).typbasetype = 0 $$;
            CREATE FUNCTION pg_temp.input(value jsonb, is_bytes boolean, delimiter text) RETURNS text
            LANGUAGE plpgsql IMMUTABLE AS $$
            BEGIN
                IF jsonb_typeof(value) = 'array' THEN
                    RETURN '{' || array_to_string(ARRAY(
                        SELECT CASE WHEN jsonb_typeof(each) = 'array' THEN text
                            ELSE '"' || regexp_replace(text, '["\\\\]', '\\\\\\&', 'g') || '"' END
                        FROM jsonb_array_elements(value) each, pg_temp.input(each, is_bytes, delimiter) text), delimiter, 'NULL') || '}';
                END IF;
                RETURN CASE WHEN is_bytes AND value #>> '{}' NOT LIKE '[%' THEN '\\x' || encode(decode(value #>> '{}', 'base64'), 'hex') ELSE value #>> '{}' END;
            END $$;
            CREATE FUNCTION pg_temp.typed(t regclass, fields jsonb, is_whole boolean, OUT names text, OUT vals text)
            LANGUAGE sql STABLE AS $$
                SELECT string_agg(quote_ident(key), ', '), string_agg(format('pg_temp.input($1 -> %L, %L, %L)::%s',
                    key, 'bytea'::regtype IN (own.oid, element.oid), element.typdelim, coalesce(format_type(own.oid, -1), 'text')), ', ')
                FROM (SELECT jsonb_object_keys(fields) UNION SELECT attname FROM pg_attribute
                        WHERE is_whole AND attrelid = t AND attnum > 0 AND NOT attisdropped AND NOT attnotnull AND attgenerated = '') keys(key)
                    LEFT JOIN pg_attribute ON attrelid = t AND attname = key,
                    pg_temp.base(atttypid) own, pg_temp.base(CASE own.typelem WHEN 0 THEN own.oid ELSE own.typelem END) element $$""";

    /** A change that lacks a large value is followed by the whole row. A delete has no {@code change}. */
    private static final String APPLY = """
            CREATE FUNCTION pg_temp.row_hash(t regclass) RETURNS text LANGUAGE sql STABLE AS $$
                SELECT format('sha256(convert_to(ROW(%s)::text, ''UTF8''))', string_agg(quote_ident(attname), ', ' ORDER BY attnum))
                FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
                WHERE indrelid = t AND indisprimary $$;
            CREATE FUNCTION pg_temp.remove(t regclass, key jsonb, owner bytea, before text) RETURNS boolean LANGUAGE plpgsql AS $$
            DECLARE
                part record := pg_temp.typed(t, key, false);
                is_kept boolean;
            BEGIN
                EXECUTE format('WITH found AS (SELECT ctid AS place, %4$s AS hash, EXISTS (SELECT FROM braid_owners WHERE braid_table = $2
                            AND braid_row = %4$s AND braid_key <> $3 AND braid_position > $4) AS is_kept
                        FROM %1$s WHERE (%2$s) = (%3$s) FOR UPDATE),
                    rows AS (DELETE FROM %1$s WHERE (%2$s) = (%3$s) AND ctid IN (SELECT place FROM found WHERE NOT is_kept)),
                    owners AS (DELETE FROM braid_owners
                        WHERE braid_table = $2 AND braid_row = ANY (ARRAY(SELECT hash FROM found WHERE NOT is_kept)))
                    SELECT bool_or(is_kept) FROM found', t, part.names, part.vals, pg_temp.row_hash(t))
                    INTO is_kept USING key, t, owner, before;
                RETURN is_kept IS NOT TRUE;
            END $$;
            CREATE FUNCTION pg_temp.apply(source_table text, key text, change jsonb) RETURNS void LANGUAGE plpgsql AS $$
            DECLARE
                owner bytea := sha256(convert_to(source_table || ' ' || key, 'UTF8'));
                saved_at text := change #>> '{source,position}';
                t regclass;
                part record;
                hash bytea;
            BEGIN
                IF change ? 'unchanged' THEN RETURN; END IF;
                DELETE FROM braid_owners WHERE braid_key = owner RETURNING braid_table INTO t;
                PERFORM pg_temp.remove(t, key::jsonb, owner, '') FROM pg_class WHERE oid = t;
                IF change IS NULL THEN RETURN; END IF;
                t := format('%I.%I', change #>> '{source,schema}', change #>> '{source,table}');
                IF pg_temp.remove(t, key::jsonb, owner, saved_at) THEN
                    part := pg_temp.typed(t, change -> 'after', true);
                    EXECUTE format('INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s) RETURNING %s',
                        t, part.names, part.vals, pg_temp.row_hash(t)) INTO hash USING change -> 'after';
                    INSERT INTO braid_owners VALUES (owner, t, hash, saved_at) ON CONFLICT (braid_table, braid_row)
                        DO UPDATE SET braid_key = owner, braid_position = saved_at;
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
            try (PreparedStatement name = database.prepareStatement("SELECT set_config('braid.group', ?, false)")) {
                name.setString(1, arguments[2]);
                name.execute();
            }
            sql.execute(String.join(";", PostgresCursors.SCHEMA, OWNERS, VALUES, APPLY));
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
        try (PreparedStatement apply = database.prepareStatement("SELECT pg_temp.apply(?, ?, ?::jsonb)")) {
            for (Change change : batch) {
                apply.setString(1, change.table());
                apply.setString(2, change.keyText());
                apply.setString(3, change.isDelete() ? null : change.valueText());
                apply.execute();
            }
        }
    }
}
