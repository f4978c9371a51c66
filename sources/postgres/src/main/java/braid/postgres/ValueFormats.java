package braid.postgres;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the format of each type, looking through domains and arrays. */
final class ValueFormats {
    private static final String TYPE = """
            SELECT typbasetype, CASE WHEN typoutput = 'array_out'::regproc THEN typelem END,
                   (SELECT typdelim FROM pg_type e WHERE e.oid = t.typelem)
            FROM pg_type t WHERE oid = ?""";

    private static final String BUILT_IN_NAMED =
            "SELECT oid FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace AND typname = ?";

    /** A domain has a base, an array has an element, and the other types have 0 for both. */
    private record Type(long base, long element, String delimiter) {}

    private final Database database;
    private final Map<Long, ValueFormat> known = new HashMap<>(ValueFormat.BUILT_IN);

    /** The names of the built-in types beneath domains, as the slot has told them. */
    private final Map<Long, String> bases = new HashMap<>();

    private int transaction;

    ValueFormats(Database database) {
        this.database = database;
    }

    /** Says whose values follow. That transaction may have made their types. */
    void onBegin(PgOutput.Begin begin) {
        transaction = begin.xid();
    }

    void onDescribed(PgOutput.Type type) {
        if (type.schema().isEmpty()) {
            bases.put(type.oid(), type.name());
        }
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
        Optional<Type> found = find(typeOid);
        if (found.isEmpty()) {
            database.awaitVisible(transaction);
            found = find(typeOid);
        }
        if (found.isEmpty()) {
            return ofDropped(typeOid);
        }
        Type type = found.get();
        if (type.base != 0) {
            return of(type.base);
        }
        return type.element == 0 ? ValueFormat.TEXT : new ArrayFormat(of(type.element), type.delimiter.charAt(0));
    }

    private Optional<Type> find(long typeOid) throws SQLException {
        return database.rows(TYPE, row -> new Type(row.getLong(1), row.getLong(2), row.getString(3)), typeOid).stream()
                .findFirst();
    }

    /** Of the other dropped types, only the text is known. */
    private ValueFormat ofDropped(long typeOid) throws SQLException {
        List<Long> base = database.rows(BUILT_IN_NAMED, row -> row.getLong(1), bases.getOrDefault(typeOid, ""));
        return base.isEmpty() ? ValueFormat.TEXT : of(base.get(0));
    }
}
