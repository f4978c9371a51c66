package braid.postgres;

import braid.postgres.ChangeJson.Place;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends what was committed to new tables before the marker at which their capture begins. The slot's own plugin leaves out all that
 * precedes a table's publication, so a copy of the slot is read with test_decoding, which knows no publications. Where that cannot be
 * proved to give all of a table's changes, it announces the gap.
 *
 * <p>A successor does the same at the same positions, though its slot may begin elsewhere and its outcome differ. So the changes are
 * numbered backwards from a fixed index, and the notices come above that.
 */
final class FirstChanges {
    static final String AFTER_NAME = ": ";

    private static final Logger LOG = LoggerFactory.getLogger(FirstChanges.class);
    private static final long NOTICES_INDEX = 1L << 47;
    private static final int FETCH_BYTES = 256 << 10;

    /** A line is held as hexadecimal text, as bytes, as text, and as JSON in a buffer that doubles and in its copy. */
    private static final int COPIES_OF_A_LINE = 8;

    /** All tables wait meanwhile. */
    private static final String LIMIT = """
            SET LOCAL statement_timeout = '30s';
            SELECT set_config(name, '0', true) FROM pg_settings
            WHERE name IN ('transaction_timeout', 'idle_in_transaction_session_timeout')""";

    private static final String SPARE_SLOT = "('braidspare_' || pg_backend_pid())::name";

    /**
     * First the commits of some transactions, and then the changes of some tables and all truncations, each with its commit. A change
     * that is too long for the {@link MessageLimit} has no text.
     */
    private static final String LINES = """
            WITH lines AS MATERIALIZED (
                SELECT place, xid::text::int8, lsn - '0/0' AS lsn, data, substr(data, 7, greatest(colon - 7, 0)) AS name, colon,
                       substr(data, 1, 6) = 'COMMIT' AS is_commit
                FROM pg_logical_slot_peek_binary_changes(%s, '0/0'::pg_lsn + ?::numeric, NULL, 'include-timestamp', 'on')
                        WITH ORDINALITY line (lsn, xid, data, place),
                    position(': '::bytea IN data) colon
                WHERE substr(data, 1, 6) = 'COMMIT' OR substr(data, 1, 6) = 'table ' AND (substr(data, colon, 11) = ': TRUNCATE:'
                    OR substr(data, 7, colon - 7) IN (SELECT convert_to(id, getdatabaseencoding()) FROM unnest(?::text[]) id)))
            SELECT xid, lsn, 0 AS micros, NULL AS name, NULL AS text, NULL AS remaining, 0 AS longest
            FROM lines WHERE is_commit AND xid = ANY (?::int8[])
            UNION ALL
            SELECT xid, ended.lsn, (extract(epoch FROM substring(encode(ended.data, 'escape') FROM '[(]at (.*)[)]')::timestamptz) * 1e6)::int8,
                   convert(change.name, getdatabaseencoding(), ?::name), CASE WHEN length(text) <= 7 << 20 THEN text END,
                   row_number() OVER (ORDER BY change.place DESC), max(least(length(text), 7 << 20)) OVER ()
            FROM lines change JOIN lines ended USING (xid),
                convert(substr(change.data, change.colon + 2), getdatabaseencoding(), ?::name) text
            WHERE ended.is_commit AND NOT change.is_commit
            ORDER BY remaining DESC NULLS FIRST""".formatted(SPARE_SLOT);

    /** A table whose changes have all been passed on so far, and where the commit that made it ends. */
    private record Whole(Table table, DecodedText parser, long bornLsn) {}

    /** It outlives connections, since a server may end each one that reads these changes. */
    static final class Attempts {
        private static final int MOST = 3;

        private long markerLsn;
        private int count;

        boolean mayBegin(long lsn) {
            count = lsn == markerLsn ? count + 1 : 1;
            markerLsn = lsn;
            return count <= MOST;
        }
    }

    private final Attempts attempts;
    private final Database database;
    private final SourceConfig source;
    private final RowOutput rows;
    private final Output output;
    private final ChangeJson json;
    private final Budget memory;
    private final Map<String, Whole> whole = new HashMap<>();

    /** Nothing else may use the connection during a call. */
    FirstChanges(Database database, SourceConfig source, RowOutput rows, Budget memory, Attempts attempts) {
        this.attempts = attempts;
        this.database = database;
        this.source = source;
        this.rows = rows;
        this.output = rows.output();
        this.json = rows.json();
        this.memory = memory;
    }

    /**
     * Defines the tables, and sends their changes or a suspension.
     *
     * @param isResumed whether an earlier session may have begun, and saved a suspension without its end
     */
    void send(List<Table> tables, long markerLsn, boolean isResumed) throws SQLException, InterruptedException {
        whole.clear();
        Map<Table, Birth> births = new HashMap<>();
        for (Table table : tables) {
            Birth.of(table, database).ifPresent(birth -> births.put(table, birth));
        }
        if (!births.isEmpty() && attempts.mayBegin(markerLsn)) {
            decode(tables, births, markerLsn);
        }
        output.skipTo(NOTICES_INDEX);
        for (Table table : tables) {
            Place suspension = output.nextPlace();
            Place definition = output.nextPlace();
            boolean hasGap = !whole.containsKey(table.id());
            if (hasGap) {
                output.hand(json.suspend(suspension, table, table.id() + " " + Review.UNHEARD));
            }
            if (hasGap || isResumed) {
                output.hand(json.define(definition, table));
            }
        }
    }

    private void decode(List<Table> tables, Map<Table, Birth> births, long markerLsn)
            throws SQLException, InterruptedException {
        List<Long> xids = births.values().stream()
                .flatMap(birth -> Stream.of(birth.xid(), birth.schemaXid()))
                .toList();
        Object ids = database.connection()
                .createArrayOf("text", tables.stream().map(Table::id).toArray());
        String encoding = database.text().isRaw() ? "SQL_ASCII" : "UTF8";
        database.connection().setAutoCommit(false);
        try (PreparedStatement query =
                        database.prepare(LINES, List.of(markerLsn, ids, Database.arrayOf(xids), encoding, encoding));
                ResultSet lines = tryToRun(query)) {
            if (lines != null) {
                Map<Long, Long> commits = new HashMap<>();
                boolean hasLine = lines.next();
                for (; hasLine && lines.getString("name") == null; hasLine = lines.next()) {
                    commits.put(lines.getLong("xid"), lines.getLong("lsn"));
                }
                define(tables, births, commits);
                if (hasLine) {
                    passOnAll(lines);
                }
            }
        }
        database.connection().rollback();
        database.connection().setAutoCommit(true);
        database.execute(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = " + SPARE_SLOT);
    }

    /** Returns null if the server refuses. It decodes and sorts all before the first line, so any later failure is a passing one. */
    private @Nullable ResultSet tryToRun(PreparedStatement query) throws SQLException {
        try {
            String copy = "SELECT pg_copy_logical_replication_slot(?, " + SPARE_SLOT + ", true, 'test_decoding')";
            database.row(copy, row -> true, source.slot());
            database.execute(LIMIT);
            query.setFetchSize(1);
            return query.executeQuery();
        } catch (SQLException e) {
            if (database.connection().isClosed()) {
                throw e;
            }
            LOG.warn("The source {} cannot read the first changes of a new table: {}", source.name(), e.getMessage());
            return null;
        }
    }

    private void define(List<Table> tables, Map<Table, Birth> births, Map<Long, Long> commits)
            throws InterruptedException {
        for (Table table : tables) {
            Place place = output.nextPlace();
            Birth birth = births.get(table);
            Optional<Long> bornLsn = birth == null ? Optional.empty() : birth.among(commits);
            if (birth != null && bornLsn.isPresent()) {
                whole.put(table.id(), new Whole(table, birth.parser(), bornLsn.get()));
                output.hand(json.define(place, table));
            }
        }
    }

    private void passOnAll(ResultSet lines) throws SQLException, InterruptedException {
        int longest = lines.getInt("longest");
        lines.setFetchSize(Math.max(1, FETCH_BYTES / longest));
        try (Budget.Hold room = memory.newHold()) {
            room.take((long) COPIES_OF_A_LINE * Math.max(FETCH_BYTES, longest));
            do {
                passOn(lines);
            } while (!whole.isEmpty() && lines.next());
        }
    }

    private void passOn(ResultSet line) throws SQLException, InterruptedException {
        String name = textOf(line.getBytes("name"));
        byte[] text = line.getBytes("text");
        Whole found = whole.get(name);
        if (found == null) {
            whole.keySet().removeIf(id -> (", " + name + ", ").contains(", " + id + ", ")); // Truncated with others.
            return;
        }
        PgOutput.Begin commit =
                new PgOutput.Begin(line.getLong("lsn"), line.getLong("micros"), (int) line.getLong("xid"));
        Optional<RowImages> change = text == null || commit.commitLsn() < found.bornLsn
                ? Optional.empty()
                : found.parser.parse(textOf(text));
        if (change.isEmpty()) {
            whole.remove(name);
            return;
        }
        output.skipTo(NOTICES_INDEX - 2 * line.getLong("remaining"));
        Place deletion = new Place(output.nextPlace().position(), commit);
        rows.hand(
                found.table,
                change.get(),
                deletion,
                new Place(output.nextPlace().position(), commit));
    }

    private String textOf(byte[] bytes) throws SQLException {
        return database.text().decode(bytes, 0, bytes.length);
    }
}
