package braid.postgres;

import static braid.postgres.Database.quote;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads the definitions of a source's tables, and keeps its publication in step with them. */
final class TableSurvey {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Each partition of a partitioned table counts as a table, so that attaching and dropping one is noticed. */
    private static final String TABLES = """
            SELECT format('%I.%I', n.nspname, c.relname) AS id, n.nspname, c.relname, c.oid, c.relfilenode,
                   r.oid AS membership,
                   coalesce((SELECT ARRAY[nspname, relname]::text[] FROM pg_class top
                       JOIN pg_namespace ON pg_namespace.oid = top.relnamespace
                       JOIN pg_index ON indrelid = top.oid AND indisprimary
                       WHERE c.relispartition AND top.oid = pg_partition_root(c.oid)),
                       ARRAY[n.nspname, c.relname]::text[]) AS root,
                   (SELECT coalesce(json_agg(json_build_object(
                               'number', attnum, 'name', attname, 'typeOid', atttypid::int8,
                               'type', format_type(atttypid, atttypmod), 'version', xmin::text::int8,
                               'collation', attcollation::int8, 'filledIn', atthasmissing) ORDER BY attnum), '[]')
                       FROM pg_attribute
                       WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') AS columns,
                   ARRAY(SELECT attname::text FROM unnest(i.indkey) WITH ORDINALITY k (number, place)
                       JOIN pg_attribute ON attrelid = c.oid AND attnum = number
                       WHERE place <= i.indnkeyatts ORDER BY place) AS key,
                   i.indimmediate AS immediate,
                   c.relreplident IN ('d', 'f') OR i.indisreplident AS identified,
                   c.relreplident = 'd' AND i.indimmediate IS NOT TRUE AS cannot_update,
                   c.relpersistence = 'p' AS logged,
                   has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT') AS readable,
                   (SELECT min(opcnamespace::regnamespace::text) FROM pg_opclass WHERE oid = ANY (i.indclass)
                       AND NOT has_schema_privilege(opcnamespace, 'USAGE')) AS closed_schema,
                   row_security_active(c.oid) AS secured,
                   coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NOT NULL AS filtered,
                   pg_has_role(c.relowner, 'USAGE') AS owns_table,
                   coalesce(pg_has_role(p.pubowner, 'USAGE'), true) AS owns_publication,
                   c.relowner::regrole AS owner
            FROM pg_class c
            JOIN pg_namespace n ON n.oid = c.relnamespace
            LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indisprimary
            LEFT JOIN pg_publication p ON p.pubname = ?
            LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
            WHERE c.relkind = 'r' AND n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'""";

    /**
     * One selected table.
     *
     * @param problem why the table cannot be captured, with the remedy
     * @param mustLeave whether the publication makes the table's updates fail, and this role can take it out
     */
    record Finding(Table table, Optional<String> problem, boolean mustLeave) {}

    private final Database database;
    private final SourceConfig source;
    private final Predicate<List<String>> selected;

    TableSurvey(Database database, SourceConfig source) {
        this.database = database;
        this.source = source;
        selected = source.selection();
    }

    List<Finding> all() throws SQLException {
        return database.rows(TABLES + " ORDER BY id", this::read, source.slot()).stream()
                .filter(found -> selected.test(found.table.plainNames()))
                .toList();
    }

    boolean isCurrent(Table table) throws SQLException {
        return database.rows(TABLES + " AND c.oid = ?", this::read, source.slot(), table.oid()).stream()
                .anyMatch(found -> found.problem.isEmpty() && found.table.equals(table));
    }

    /** Publishes the new tables. Each finding that it returns has a problem, or else is published. */
    List<Finding> publishAll() throws SQLException {
        List<Finding> findings = all();
        boolean altered = false;
        for (Finding found : findings) {
            if (found.mustLeave || awaitsPublication(found)) {
                alter(found.mustLeave ? "DROP" : "ADD", found.table);
                altered = true;
            }
        }
        List<Finding> settled = new ArrayList<>();
        for (Finding found : altered ? all() : findings) {
            String busy = found.table.id() + " is locked, and will be published once it is free.";
            settled.add(awaitsPublication(found) ? new Finding(found.table, Optional.of(busy), false) : found);
        }
        return settled;
    }

    private static boolean awaitsPublication(Finding found) {
        return found.problem.isEmpty() && found.table.membership() == 0;
    }

    private void alter(String verb, Table table) throws SQLException {
        try {
            database.execute("ALTER PUBLICATION " + source.slot() + " " + verb + " TABLE ONLY " + table.id());
        } catch (SQLException e) {
            if (!Migrations.gotInTheWay(e)) {
                throw e;
            }
        }
    }

    private Finding read(ResultSet row) throws SQLException {
        Table table = new Table(
                row.getString("id"),
                row.getString("nspname"),
                row.getString("relname"),
                List.of((String[]) row.getArray("root").getArray()),
                row.getLong("oid"),
                row.getLong("relfilenode"),
                row.getLong("membership"),
                columns(row.getString("columns")),
                List.of((String[]) row.getArray("key").getArray()));
        boolean mustLeave =
                table.membership() != 0 && row.getBoolean("cannot_update") && row.getBoolean("owns_publication");
        return new Finding(table, problem(table, row).map(problem -> table.id() + " " + problem), mustLeave);
    }

    private Optional<String> problem(Table table, ResultSet row) throws SQLException {
        String role = quote(source.url().user());
        String leaveOut = ", or exclude the table.";
        if (table.key().isEmpty()) {
            return Optional.of("has no primary key. Add one" + leaveOut);
        } else if (!row.getBoolean("immediate")) {
            return Optional.of("has a deferrable primary key, which two rows can share for a moment."
                    + " Make it NOT DEFERRABLE" + leaveOut);
        } else if (!table.layout().names().containsAll(table.key())) {
            return Optional.of("has a generated column in its primary key. Choose another key" + leaveOut);
        } else if (!row.getBoolean("identified")) {
            return Optional.of("does not log the keys of its deletes. Run ALTER TABLE " + table.id()
                    + " REPLICA IDENTITY DEFAULT.");
        } else if (!row.getBoolean("logged")) {
            return Optional.of("is unlogged. Run ALTER TABLE " + table.id() + " SET LOGGED" + leaveOut);
        } else if (!row.getBoolean("readable")) {
            return Optional.of("cannot be read. Run GRANT USAGE ON SCHEMA " + quote(table.schema()) + " TO " + role
                    + "; GRANT SELECT ON " + table.id() + " TO " + role + ".");
        } else if (row.getString("closed_schema") != null) {
            return Optional.of("has a key whose operators the role may not use. Run GRANT USAGE ON SCHEMA "
                    + row.getString("closed_schema") + " TO " + role + ".");
        } else if (row.getBoolean("secured")) {
            return Optional.of("hides rows by row-level security. Run ALTER ROLE " + role + " BYPASSRLS" + leaveOut);
        } else if (row.getBoolean("filtered")) {
            return Optional.of("is published only in part. Run ALTER PUBLICATION " + source.slot() + " DROP TABLE "
                    + table.id() + ".");
        } else if (table.membership() == 0 && !row.getBoolean("owns_publication")) {
            return Optional.of("is not in the publication, which another role owns. Run ALTER PUBLICATION "
                    + source.slot() + " ADD TABLE ONLY " + table.id() + ".");
        } else if (table.membership() == 0 && !row.getBoolean("owns_table")) {
            return Optional.of("can be published only by its owner. Run GRANT " + row.getString("owner") + " TO " + role
                    + ", or have the owner list it in a publication named " + source.slot() + ".");
        }
        return Optional.empty();
    }

    private static List<Table.Column> columns(String json) throws SQLException {
        try {
            return List.of(JSON.readValue(json, Table.Column[].class));
        } catch (JsonProcessingException e) {
            throw new SQLException("Cannot read a table's columns.", e);
        }
    }
}
