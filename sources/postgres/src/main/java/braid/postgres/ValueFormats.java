package braid.postgres;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the format of each type, looking through domains and arrays. A type that has been dropped since is text. */
final class ValueFormats {
    private static final String TYPE = """
            SELECT typbasetype, CASE WHEN typoutput = 'array_out'::regproc THEN typelem END,
                   (SELECT typdelim FROM pg_type e WHERE e.oid = t.typelem)
            FROM pg_type t WHERE oid = ?""";

    /** A domain has a base, an array has an element, and the other types have 0 for both. */
    private record Type(long base, long element, String delimiter) {}

    private final Database database;
    private final Map<Long, ValueFormat> known = new HashMap<>(ValueFormat.BUILT_IN);

    ValueFormats(Database database) {
        this.database = database;
    }

    ValueFormat of(long typeOid) throws SQLException {
        ValueFormat format = known.get(typeOid);
        if (format == null) {
            format = lookUp(typeOid);
            known.put(typeOid, format);
        }
        return format;
    }

    private ValueFormat lookUp(long typeOid) throws SQLException {
        List<Type> found =
                database.rows(TYPE, row -> new Type(row.getLong(1), row.getLong(2), row.getString(3)), typeOid);
        for (Type type : found) {
            if (type.base != 0) {
                return of(type.base);
            } else if (type.element != 0) {
                return new ArrayFormat(of(type.element), type.delimiter.charAt(0));
            }
        }
        return ValueFormat.TEXT;
    }
}
