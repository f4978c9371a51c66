package braid.postgres;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Reads the definitions of a source's tables from the catalog, and takes no lock on them. Each partition of a partitioned table
 * counts as a table, so that attaching and dropping one is noticed.
 */
final class TableSurvey {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int NAMES_PER_PAGE = 10_000;

    /** A table can have 1,600 columns. */
    private static final int DEFINITIONS_PER_PAGE = 32;

    /** The first that sends the changes of a table which is attached to a published root, whatever it has cached. */
    private static final int SENDS_ATTACHED_SINCE = 15;

    /** Joins each table {@code c} with its {@code top}: the highest table that it is a partition of, or else itself. */
    private static final String WITH_TOPS = """
            FROM pg_class c
            JOIN pg_namespace n ON n.oid = c.relnamespace
            CROSS JOIN LATERAL (
                WITH RECURSIVE up (oid, schema, name, owner, names, ancestry, born) AS (
                    SELECT c.oid, n.nspname, c.relname, c.relowner, ARRAY[n.nspname || '.' || c.relname], '', true
                    UNION ALL
                    SELECT parent.oid, nspname, parent.relname, parent.relowner,
                           names || (nspname || '.' || parent.relname), ancestry || '/' || inhparent || '@' || link.xmin,
                           born AND link.xmin = (SELECT xmin FROM pg_type WHERE oid = child.reltype)
                    FROM up
                    JOIN pg_class child ON child.oid = up.oid AND child.relispartition
                    JOIN pg_inherits link ON inhrelid = up.oid AND NOT inhdetachpending
                    JOIN pg_class parent ON parent.oid = inhparent
                    JOIN pg_namespace ON pg_namespace.oid = parent.relnamespace
                    WHERE c.relispartition)
                SELECT * FROM up ORDER BY cardinality(names) DESC LIMIT 1) top
            """;

    private static final String OF_USERS = " n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'";
    private static final String NAMES =
            "SELECT c.oid, top.oid, top.names " + WITH_TOPS + " WHERE c.relkind = 'r' AND" + OF_USERS;

    private static final String ROOTS = """
            SELECT top.names, ARRAY[n.nspname, c.relname]::text[] AS name,
                   CASE WHEN EXISTS (SELECT FROM pg_index WHERE indrelid = top.oid AND indisprimary)
                       THEN ARRAY[top.schema, top.name] ELSE ARRAY[n.nspname, c.relname] END::text[] AS root
            """ + WITH_TOPS + " WHERE c.relkind = 'r' AND" + OF_USERS;

    private static final String DEFINITIONS = """
            SELECT format('%I.%I', n.nspname, c.relname) AS id, n.nspname, c.relname, c.oid, c.relfilenode, c.relnatts,
                   r.oid AS membership, top.names, top.ancestry, top.born,
                   top.oid AS top_oid, format('%I.%I', top.schema, top.name) AS top_id,
                   ARRAY[top.schema, top.name]::text[] AS top_name, pg_has_role(top.owner, 'USAGE') AS owns_top,
                   top.oid <> c.oid AND EXISTS (SELECT FROM pg_index WHERE indrelid = top.oid AND indisprimary) AS rooted,
                   (SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = top.oid) AS top_membership,
                   (SELECT coalesce(json_agg(json_build_object(
                               'number', attnum, 'name', attname, 'typeOid', atttypid::int8,
                               'type', format_type(atttypid, atttypmod), 'version', xmin::text::int8,
                               'collation', attcollation::int8, 'filledIn', atthasmissing) ORDER BY attnum), '[]')
                       FROM pg_attribute
                       WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') AS columns,
                   ARRAY(SELECT attname::text FROM unnest(i.indkey) WITH ORDINALITY k (number, place)
                       JOIN pg_attribute ON attrelid = c.oid AND attnum = number
                       WHERE place <= i.indnkeyatts ORDER BY place) AS key,
                   (SELECT oid FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p') AS key_constraint,
            """ + TableProblems.COLUMNS + WITH_TOPS + """
            LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indisprimary
            LEFT JOIN pg_publication p ON p.pubname = ?
            LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
            WHERE c.relkind = 'r'""";

    private static final String OF_MANY = DEFINITIONS + " AND c.oid = ANY (?::oid[]) ORDER BY id";

    /** Runs for each chunk. With an array for a parameter, the server would plan it anew each time. */
    private static final String OF_ONE = DEFINITIONS + " AND c.oid = ?";

    /**
     * One table.
     *
     * @param problems why it cannot be captured, each with its remedy
     * @param breaksWrites whether PostgreSQL refuses its updates and deletes while it is published
     * @param needsSuperuser whether only a superuser could publish it
     * @param top present for a partition
     */
    record Finding(
            Table table,
            boolean selected,
            List<String> problems,
            boolean breaksWrites,
            boolean needsSuperuser,
            Optional<Top> top) {
        Finding with(Table other, List<String> otherProblems) {
            return new Finding(other, selected, otherProblems, breaksWrites, needsSuperuser, top);
        }
    }

    /**
     * The highest table that another is a partition of.
     *
     * @param name with its schema
     * @param fromBirth whether the other has been its partition since the transaction that made it
     */
    record Top(long oid, String id, List<String> name, boolean owned, boolean fromBirth) {}

    /**
     * The selected tables, as one snapshot has them.
     *
     * @param selectedInPart the OIDs of the partitioned tables that have a partition which is not selected
     * @param unselected by OID, the name of each other table and then those of all that it is a partition of
     * @param sendsAttached whether the server is sure to send the changes of a table from when it is attached to a published root
     */
    record Result(
            List<Finding> findings,
            Snapshot snapshot,
            Set<Long> selectedInPart,
            Map<Long, List<String>> unselected,
            boolean sendsAttached) {
        Result with(List<Finding> others) {
            return new Result(others, snapshot, selectedInPart, unselected, sendsAttached);
        }

        /** Returns whether a table is still where it was, and only the source's patterns leave it out. */
        boolean excludes(Table table) {
            List<String> names = unselected.getOrDefault(table.oid(), List.of(""));
            return names.get(0).equals(table.schema() + "." + table.name())
                    && (!table.sharesKeys() || names.get(names.size() - 1).equals(String.join(".", table.root())));
        }
    }

    private record Listed(long oid, long top, List<String> names) {}

    private final Database database;
    private final SourceConfig source;
    private final Predicate<List<String>> selected;

    TableSurvey(Database database, SourceConfig source) {
        this.database = database;
        this.source = source;
        selected = source.selection();
    }

    Result all() throws SQLException {
        beginReading();
        Snapshot snapshot = database.snapshot();
        List<Long> wanted = new ArrayList<>();
        Set<Long> selectedInPart = new HashSet<>();
        Map<Long, List<String>> unselected = new HashMap<>();
        Database.RowReader<Listed> reader = row -> new Listed(row.getLong(1), row.getLong(2), texts(row, "names"));
        for (Listed table : database.rowsInPages(NAMES_PER_PAGE, NAMES, reader)) {
            if (selected.test(table.names)) {
                wanted.add(table.oid);
            } else {
                unselected.put(table.oid, table.names);
                if (table.top != table.oid) {
                    selectedInPart.add(table.top);
                }
            }
        }
        List<Finding> findings = find(OF_MANY, Database.arrayOf(wanted));
        database.connection().setAutoCommit(true);
        return new Result(
                findings, snapshot, selectedInPart, unselected, database.majorVersion() >= SENDS_ATTACHED_SINCE);
    }

    /** Returns all that a pattern can match, whether or not it is selected. */
    List<String> allNames() throws SQLException {
        beginReading();
        String sql = "SELECT nspname || '.' || relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace"
                + " WHERE relkind IN ('r', 'p') AND" + OF_USERS;
        List<String> names = database.rowsInPages(NAMES_PER_PAGE, sql, row -> row.getString(1));
        database.connection().setAutoCommit(true);
        return names;
    }

    /** Returns the root of each table that is not selected, by its schema and name. */
    Map<List<String>, List<String>> unselected() throws SQLException {
        record Rooted(List<String> name, List<String> root, boolean selected) {}
        beginReading();
        Database.RowReader<Rooted> reader =
                row -> new Rooted(texts(row, "name"), texts(row, "root"), selected.test(texts(row, "names")));
        List<Rooted> tables = database.rowsInPages(NAMES_PER_PAGE, ROOTS, reader);
        database.connection().setAutoCommit(true);
        return tables.stream().filter(table -> !table.selected).collect(Collectors.toMap(Rooted::name, Rooted::root));
    }

    /** Finds a table whether or not it is selected. */
    Optional<Finding> find(long oid) throws SQLException {
        return find(OF_ONE, oid).stream().findFirst();
    }

    boolean isCurrent(Table table) throws SQLException {
        return find(table.oid())
                .filter(found -> found.problems.isEmpty() && found.table.equals(table))
                .isPresent();
    }

    private void beginReading() throws SQLException {
        database.connection().setAutoCommit(false);
        database.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
    }

    private List<Finding> find(String sql, Object which) throws SQLException {
        TypeStamps types = new TypeStamps(database);
        return database.rowsInPages(DEFINITIONS_PER_PAGE, sql, row -> read(row, types), source.slot(), which);
    }

    private Finding read(ResultSet row, TypeStamps types) throws SQLException {
        boolean rooted = row.getBoolean("rooted");
        List<Table.Column> columns = columns(row.getString("columns"));
        Table table = new Table(
                row.getString("id"),
                row.getString("nspname"),
                row.getString("relname"),
                rooted ? texts(row, "top_name") : List.of(row.getString("nspname"), row.getString("relname")),
                row.getLong("oid"),
                row.getLong("relfilenode"),
                row.getLong("membership"),
                columns,
                texts(row, "key"),
                new Table.Stamps(
                        row.getLong("key_constraint"),
                        row.getInt("relnatts"),
                        rooted ? row.getString("ancestry") : "",
                        rooted ? row.getLong("top_membership") : 0,
                        types.labelsOf(columns),
                        types.currencyOf(columns)));
        Top top = new Top(
                row.getLong("top_oid"),
                row.getString("top_id"),
                texts(row, "top_name"),
                row.getBoolean("owns_top"),
                row.getBoolean("born"));
        TableProblems problems = new TableProblems(source, table, row);
        return new Finding(
                table,
                selected.test(texts(row, "names")),
                problems.all(),
                problems.breaksWrites(),
                problems.needsSuperuser(),
                Optional.of(top).filter(other -> other.oid != table.oid()));
    }

    private static List<String> texts(ResultSet row, String column) throws SQLException {
        return List.of((String[]) row.getArray(column).getArray());
    }

    private static List<Table.Column> columns(String json) throws SQLException {
        try {
            return List.of(JSON.readValue(json, Table.Column[].class));
        } catch (JsonProcessingException e) {
            throw new SQLException("Cannot read a table's columns.", e);
        }
    }
}
