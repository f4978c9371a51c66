package braid.postgres;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Finds, for one survey, what the text of each type's values depends on. That can change with no trace in any row. */
final class TypeStamps {
    /** The types below this are PostgreSQL's own. */
    private static final long FIRST_USER_OID = 16_384;

    private static final List<Long> MONEY_AND_ITS_ARRAY = List.of(790L, 791L);

    /** A label's row gets another xmin when it is renamed, also if it is renamed back. Attributes' names are not printed. */
    private static final String PARTS = """
            WITH RECURSIVE part (oid) AS (
                SELECT ?::oid
                UNION
                SELECT inside.oid FROM part JOIN pg_type t USING (oid) CROSS JOIN LATERAL (
                    VALUES (t.typbasetype), (t.typelem)
                    UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
                    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
                ) inside (oid) WHERE inside.oid <> 0)
            SELECT (SELECT coalesce(left(encode(sha256(string_agg(stamp, ' ' ORDER BY stamp COLLATE "C")::bytea), 'hex'), 16), '')
                    FROM (SELECT e.oid || '@' || e.xmin FROM part JOIN pg_enum e ON enumtypid = part.oid
                        UNION ALL
                        SELECT attrelid || '.' || attnum || ':' || atttypid
                        FROM part JOIN pg_type USING (oid) JOIN pg_attribute ON attrelid = typrelid AND attnum > 0
                    ) stamps (stamp)),
                   CASE WHEN EXISTS (SELECT FROM part WHERE oid = 'money'::regtype) AND current_setting('lc_monetary') <> 'C'
                       THEN current_setting('lc_monetary') ELSE '' END""";

    /** Each part is empty if the type has no such thing. */
    private record Stamp(String labels, String currency) {}

    private final Database database;
    private final Map<Long, Stamp> known = new HashMap<>();

    TypeStamps(Database database) {
        this.database = database;
    }

    /** See {@link Table.Stamps#labels}. */
    String labelsOf(List<Table.Column> columns) throws SQLException {
        Set<String> labels = new TreeSet<>();
        for (Table.Column column : columns) {
            labels.add(of(column.typeOid()).labels);
        }
        return String.join("", labels);
    }

    /** See {@link Table.Stamps#currency}. */
    String currencyOf(List<Table.Column> columns) throws SQLException {
        for (Table.Column column : columns) {
            String currency = of(column.typeOid()).currency;
            if (!currency.isEmpty()) {
                return currency;
            }
        }
        return "";
    }

    private Stamp of(long type) throws SQLException {
        Stamp stamp = known.get(type);
        if (stamp == null) {
            stamp = type < FIRST_USER_OID && !MONEY_AND_ITS_ARRAY.contains(type)
                    ? new Stamp("", "")
                    : database.row(PARTS, row -> new Stamp(row.getString(1), row.getString(2)), type);
            known.put(type, stamp);
        }
        return stamp;
    }
}
