package braid.postgres;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds, for one survey, what the text of each type's values depends on. That can change with no trace in any row. */
final class TypeStamps {
    /** The types below this are PostgreSQL's own. */
    private static final long FIRST_USER_OID = 16_384;

    private static final List<Long> MONEY_AND_ITS_ARRAY = List.of(790L, 791L);

    /** By OID, the types whose values are printed as names, and their arrays. */
    private static final Set<Long> REG_TYPES = Set.of(
            24L, 1008L, 2202L, 2203L, 2204L, 2205L, 2206L, 2207L, 2208L, 2209L, 2210L, 2211L, 3734L, 3735L, 3769L,
            3770L, 4089L, 4090L, 4096L, 4097L, 4191L, 4192L);

    /**
     * The names that values of the reg types can have, each kind beside the types that print it. Relations come and go too often for a
     * copy each time, so only those count that were altered after they were made. A table's row type is altered only with its name,
     * schema or owner.
     */
    private static final String NAMES = """
            SELECT left(encode(sha256(convert_to(
                coalesce(string_agg(name, ' ' ORDER BY name COLLATE "C"), ''), getdatabaseencoding())), 'hex'), 16) FROM (
                SELECT 'regclass regtype regprocedure regoperator', t.oid || '@' || t.xmin || typname
                FROM pg_type t JOIN pg_class c ON c.oid = typrelid AND relpersistence <> 't' AND c.oid >= 16384
                LEFT JOIN pg_depend born ON classid = 'pg_type'::regclass AND objid = t.oid AND deptype = 'i'
                WHERE (t.xmin = born.xmin AND t.cmin = born.cmin) IS NOT TRUE
                UNION ALL SELECT 'regclass', c.oid || '.' || relnamespace || relname
                FROM pg_class c JOIN pg_attribute born ON attrelid = c.oid AND attnum = -1
                WHERE relkind = 'S' AND relpersistence <> 't' AND NOT c.xmin = born.xmin
                UNION ALL SELECT 'regclass', c.oid || '.' || relnamespace || relname
                FROM pg_class c JOIN pg_attribute born ON attrelid = c.oid AND attnum = 1
                WHERE relkind IN ('i', 'I') AND relpersistence <> 't' AND relfilenode IN (0, c.oid) AND NOT c.xmin = born.xmin
                UNION ALL SELECT 'regtype regprocedure regoperator', oid || '@' || xmin FROM pg_type
                    WHERE oid >= 16384 AND typrelid = 0 AND typarray <> 0
                UNION ALL SELECT 'regproc regprocedure', oid || '.' || pronamespace || proname FROM pg_proc
                    WHERE oid >= 16384 AND pronamespace::regnamespace::text !~ '^pg_temp'
                UNION ALL SELECT 'regoper regoperator', oid || '@' || xmin FROM pg_operator WHERE oid >= 16384
                UNION ALL SELECT 'regconfig', oid || '@' || xmin FROM pg_ts_config
                UNION ALL SELECT 'regdictionary', oid || '@' || xmin FROM pg_ts_dict
                UNION ALL SELECT 'regcollation', oid || '@' || xmin FROM pg_collation WHERE oid >= 16384
                UNION ALL SELECT 'regrole', oid || rolname FROM pg_roles
                UNION ALL SELECT NULL, oid || nspname FROM pg_namespace WHERE nspname !~ '^pg_'
            ) names (types, name)
            WHERE coalesce(string_to_array(types, ' ') && string_to_array(?, ' '), true)""";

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
                       THEN current_setting('lc_monetary') ELSE '' END,
                   (SELECT string_agg(typname, ' ') FROM part JOIN pg_type USING (oid) WHERE oid < 16384 AND typname ^@ 'reg')""";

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

    private String namesOf(@Nullable String regTypes) throws SQLException {
        return regTypes == null ? "" : database.row(NAMES, row -> row.getString(1), regTypes);
    }

    private Stamp of(long type) throws SQLException {
        Stamp stamp = known.get(type);
        if (stamp == null) {
            stamp = type < FIRST_USER_OID && !MONEY_AND_ITS_ARRAY.contains(type) && !REG_TYPES.contains(type)
                    ? new Stamp("", "")
                    : database.row(
                            PARTS,
                            row -> new Stamp(row.getString(1) + namesOf(row.getString(3)), row.getString(2)),
                            type);
            known.put(type, stamp);
        }
        return stamp;
    }
}
