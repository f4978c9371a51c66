package braid.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The making of a table that has had its name, its key and its file ever since. Only then are the changes that the log has under that
 * name all of the table's.
 *
 * @param xid the transaction that made it
 * @param schemaXid the last that changed its schema
 */
record Birth(long xid, long schemaXid, DecodedText parser) {
    /** A table's row type is altered with its name, schema or owner, and that type's dependence on the table never. */
    private static final String UNCHANGED = """
            SELECT born.xmin::text::int8, n.xmin::text::int8
            FROM pg_class c
            JOIN pg_namespace n ON n.oid = relnamespace
            JOIN pg_type t ON t.oid = reltype
            JOIN pg_depend born ON classid = 'pg_type'::regclass AND objid = t.oid AND deptype = 'i'
            JOIN pg_constraint k ON conrelid = c.oid AND contype = 'p'
            WHERE c.oid = ? AND format('%I.%I', nspname, relname) = ? AND relfilenode = c.oid
                AND t.xmin = born.xmin AND t.cmin = born.cmin AND k.xmin = born.xmin
                AND CASE WHEN n.xmin = born.xmin THEN n.cmin::text::int8 < born.cmin::text::int8
                    ELSE age(n.xmin) NOT BETWEEN 0 AND age(born.xmin) END""";

    private static final String COLUMNS = """
            SELECT format(' %I[%s]:', attname, format_type(atttypid, NULL)), attname, atttypid, attgenerated <> ''
            FROM pg_attribute WHERE attrelid = ? AND attnum > 0 AND NOT attisdropped ORDER BY attnum""";

    static Optional<Birth> of(Table table, Database database) throws SQLException {
        if (table.id().contains(FirstChanges.AFTER_NAME)) {
            return Optional.empty();
        }
        Database.RowReader<Birth> reader =
                row -> new Birth(row.getLong(1), row.getLong(2), new DecodedText(table, columnsOf(table, database)));
        return database.rows(UNCHANGED, reader, table.oid(), table.id()).stream()
                .findAny();
    }

    /** Takes where some transactions' commits end in a stretch of the log. Returns that of this one, if its schema stayed from there on. */
    Optional<Long> among(Map<Long, Long> commits) {
        return Optional.ofNullable(commits.get(xid)).filter(lsn -> commits.getOrDefault(schemaXid, 0L) <= lsn);
    }

    private static List<DecodedText.Column> columnsOf(Table table, Database database) throws SQLException {
        record Printed(String label, String name, long type, boolean generated) {}
        Database.RowReader<Printed> reader =
                row -> new Printed(row.getString(1), row.getString(2), row.getLong(3), row.getBoolean(4));
        Layout layout = table.layout();
        List<DecodedText.Column> columns = new ArrayList<>();
        for (Printed column : database.rows(COLUMNS, reader, table.oid())) {
            int place = layout.names().indexOf(column.name);
            if (place < 0 ? column.generated : layout.typeOids().get(place) == column.type) {
                columns.add(new DecodedText.Column(column.label, place));
            }
        }
        return columns;
    }
}
