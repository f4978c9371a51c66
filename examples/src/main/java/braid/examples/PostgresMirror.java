package braid.examples;

import static java.util.Objects.requireNonNull;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.BraidException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.regex.Pattern;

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

    /**
     * {@code typed} turns some of a row's JSON into SQL. A whole row is NULL in the columns that were added after it was saved.
     * {@code levels} counts the arrays in a type, which can be several by way of domains.
     */
    private static final String VALUES = """
            CREATE FUNCTION pg_temp.input(value jsonb, levels int, is_bytes boolean, delimiter text) RETURNS text
            LANGUAGE plpgsql IMMUTABLE AS $$
            BEGIN
                IF jsonb_typeof(value) = 'array' THEN
                    RETURN '{' || array_to_string(ARRAY(
                        SELECT CASE WHEN jsonb_typeof(each) = 'array' AND levels = 1 THEN text
                            ELSE '"' || regexp_replace(text, '["\\\\]', '\\\\\\&', 'g') || '"' END
                        FROM jsonb_array_elements(value) each,
                            pg_temp.input(each, greatest(levels - 1, 1), is_bytes, delimiter) text), delimiter, 'NULL') || '}';
                ELSIF is_bytes AND value #>> '{}' !~ '^[[{]' THEN
                    RETURN '\\x' || encode(decode(value #>> '{}', 'base64'), 'hex');
                END IF;
                RETURN value #>> '{}';
            END $$;
            CREATE FUNCTION pg_temp.cast_of(field text, type oid) RETURNS text LANGUAGE sql STABLE AS $$
                WITH RECURSIVE chain (t, levels) AS (
                    SELECT t, 0 FROM pg_type t WHERE oid = coalesce(type, 'text'::regtype)
                    UNION ALL SELECT inside, levels + ((t).typbasetype = 0)::int FROM chain JOIN pg_type inside
                        ON inside.oid = CASE WHEN (t).typbasetype <> 0 THEN (t).typbasetype
                            WHEN (t).typoutput = 'array_out'::regproc THEN (t).typelem END)
                SELECT format('pg_temp.input($1 -> %L, %s, %L, %L)::%s', field, max(levels), bool_or((t).oid = 'bytea'::regtype),
                    min((t).typdelim::text), min(format_type((t).oid, -1)) FILTER (WHERE levels = 0 AND (t).typbasetype = 0))
                FROM chain $$;
            CREATE FUNCTION pg_temp.typed(t regclass, fields jsonb, is_whole boolean, OUT names text, OUT vals text)
            LANGUAGE sql STABLE AS $$
                SELECT string_agg(quote_ident(key), ', ' ORDER BY key), string_agg(pg_temp.cast_of(key, atttypid), ', ' ORDER BY key)
                FROM (SELECT jsonb_object_keys(fields) UNION SELECT attname FROM pg_attribute
                        WHERE is_whole AND attrelid = t AND attnum > 0 AND NOT attisdropped AND NOT attnotnull AND attgenerated = '') keys(key)
                    LEFT JOIN pg_attribute ON attrelid = t AND attname = key $$""";

    /**
     * Reading the catalog and planning cost far more than a change. So {@code run} makes a function of each statement, which keeps its
     * plan, and reads the catalog once in a transaction for each table and set of fields. The plans must outlast a table's growth.
     */
    private static final String RUN = """
            SET enable_seqscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan;
            CREATE FUNCTION pg_temp.run(statement text, t regclass, fields jsonb, is_whole boolean, owner bytea, saved_at text)
            RETURNS boolean LANGUAGE plpgsql AS $$
            DECLARE
                setting text := 'braid.f' || md5(concat(is_whole, t::oid, jsonb_path_query_array(fields, '$.keyvalue().key')));
                name text := current_setting(setting, true);
                result boolean;
            BEGIN
                IF coalesce(name, '') = '' THEN
                    SELECT format(statement, t, names, vals, (
                            SELECT format('sha256(convert_to(ROW(%s)::text, ''UTF8''))', string_agg(quote_ident(attname), ', ' ORDER BY attnum))
                            FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
                            WHERE indrelid = t AND indisprimary), (SELECT 'ONLY' FROM pg_class WHERE oid = t AND relkind <> 'p'))
                        INTO statement FROM pg_temp.typed(t, fields, is_whole);
                    name := set_config(setting, 'pg_temp.f' || md5(statement), true);
                    IF to_regproc(name) IS NULL THEN
                        EXECUTE format('CREATE FUNCTION %s(jsonb, regclass, bytea, text, OUT result boolean) LANGUAGE plpgsql AS %L',
                            name, E'#variable_conflict use_column\\nBEGIN ' || statement || ' INTO result; END');
                    END IF;
                END IF;
                EXECUTE 'SELECT ' || name || '($1, $2, $3, $4)' INTO result USING fields, t, owner, saved_at;
                RETURN result;
            END $$""";

    /** A change that lacks a large value is followed by the whole row. A delete has no {@code change}. */
    private static final String APPLY = """
            CREATE PROCEDURE pg_temp.apply(source_table text, key text, change jsonb) LANGUAGE plpgsql AS $$
            DECLARE
                remove CONSTANT text := '
                    WITH found AS (SELECT ctid AS place, %4$s AS hash, EXISTS (SELECT FROM braid_owners WHERE braid_table = $2
                            AND braid_row = %4$s AND braid_key <> $3 AND braid_position > $4) AS is_kept
                        FROM %5$s %1$s WHERE (%2$s) = (%3$s) FOR UPDATE),
                    rows AS (DELETE FROM %5$s %1$s WHERE (%2$s) = (%3$s) AND ctid IN (SELECT place FROM found WHERE NOT is_kept)),
                    owners AS (DELETE FROM braid_owners
                        WHERE braid_table = $2 AND braid_row = ANY (ARRAY(SELECT hash FROM found WHERE NOT is_kept)))
                    SELECT bool_or(is_kept) IS NOT TRUE FROM found';
                put CONSTANT text := '
                    WITH added AS (INSERT INTO %1$s (%2$s) OVERRIDING SYSTEM VALUE VALUES (%3$s) RETURNING %4$s AS hash)
                    INSERT INTO braid_owners SELECT $3, $2, hash, $4 FROM added
                    ON CONFLICT (braid_table, braid_row) DO UPDATE SET braid_key = $3, braid_position = $4 RETURNING true';
                owner bytea := sha256(convert_to(source_table || ' ' || key, 'UTF8'));
                saved_at text := change #>> '{source,position}';
                t regclass;
                earlier regclass;
            BEGIN
                IF change ? 'unchanged' THEN RETURN; END IF;
                t := quote_ident(change #>> '{source,schema}') || '.' || quote_ident(change #>> '{source,table}');
                DELETE FROM braid_owners WHERE braid_key = owner RETURNING braid_table INTO earlier;
                IF earlier IS DISTINCT FROM t THEN
                    PERFORM pg_temp.run(remove, earlier, key::jsonb, false, owner, '') FROM pg_class WHERE oid = earlier;
                END IF;
                IF change IS NULL THEN RETURN; END IF;
                IF pg_temp.run(remove, t, key::jsonb, false, owner, saved_at) THEN
                    PERFORM pg_temp.run(put, t, change -> 'after', true, owner, saved_at);
                END IF;
            END $$""";

    /** Strings are matched only to pass over them. */
    private static final Pattern STRING_OR_MINUS_ZERO = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|(-0\\.0)(?!\\d)");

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
            sql.execute(String.join(";", PostgresCursors.SCHEMA, OWNERS, VALUES, RUN, APPLY));
            database.setAutoCommit(false);
            PostgresCursors cursors = new PostgresCursors(database, arguments[2]);
            GroupOptions options = GroupOptions.of(arguments[2], arguments[1])
                    .startingAt(Start.snapshot())
                    .ownCursors(cursors)
                    .minEpoch(cursors.highestEpoch() + 1);
            try (GroupWorker worker = join(braid, options)) {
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

    /** A snapshot waits for its tables' copies, which can outlast the client's timeout. */
    private static GroupWorker join(BraidClient braid, GroupOptions options) {
        while (true) {
            try {
                return braid.join(options);
            } catch (BraidException refusal) {
                if (!refusal.isRetryable()) {
                    throw refusal;
                }
                System.err.println("Waiting: " + refusal.getMessage());
            }
        }
    }

    private static void apply(Batch batch, Connection database) throws SQLException {
        try (PreparedStatement apply = database.prepareStatement("CALL pg_temp.apply(?, ?, ?::jsonb)")) {
            for (Change change : batch) {
                apply.setString(1, change.table());
                apply.setString(2, change.keyText());
                apply.setString(3, change.isDelete() ? null : quoteMinusZeros(requireNonNull(change.valueText())));
                apply.addBatch();
            }
            apply.executeBatch();
        }
    }

    /** PostgreSQL reads the numbers of JSON as decimals, which have no minus zero. */
    private static String quoteMinusZeros(String json) {
        return STRING_OR_MINUS_ZERO.matcher(json).replaceAll(found -> found.group(1) == null ? "$0" : "\"-0\"");
    }
}
