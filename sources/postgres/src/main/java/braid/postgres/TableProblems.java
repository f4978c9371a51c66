package braid.postgres;

import static braid.postgres.Database.quote;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Tells from a row of the survey why a table cannot be captured, and what to do about it. */
record TableProblems(SourceConfig source, Table table, ResultSet row) {
    /**
     * Whether PostgreSQL would refuse the updates and deletes of the table {@code c} if it were published: it has no replica
     * identity, or from release 18 a generated column in it.
     */
    static final String BREAKS_WRITES = """
            NOT EXISTS (
                SELECT FROM (SELECT NULL::int2[] WHERE c.relreplident = 'f'
                    UNION ALL
                    SELECT (indkey::int2[])[0:indnkeyatts - 1] FROM pg_index
                    WHERE indrelid = c.oid AND indimmediate AND indisvalid
                        AND CASE c.relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END
                ) identity (columns)
                WHERE current_setting('server_version_num')::int < 180000 OR NOT EXISTS (
                    SELECT FROM pg_attribute
                    WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped
                        AND (columns IS NULL OR attnum = ANY (columns))))""";

    /** Of the table {@code c}, its schema {@code n}, its key's index {@code i}, the publication {@code p} and its entry {@code r}. */
    static final String COLUMNS = BREAKS_WRITES + """
             AS breaks_writes,
            i.indimmediate AS immediate,
            c.relreplident IN ('d', 'f') OR i.indisreplident AS identified,
            c.relpersistence = 'p' AS logged,
            has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT') AS readable,
            (SELECT min(opcnamespace::regnamespace::text) FROM pg_opclass WHERE oid = ANY (i.indclass)
                AND NOT has_schema_privilege(opcnamespace, 'USAGE')) AS closed_schema,
            row_security_active(c.oid) AS secured,
            coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NOT NULL AS filtered,
            pg_has_role(c.relowner, 'USAGE') AS owns_table,
            coalesce(pg_has_role(p.pubowner, 'USAGE'), true) AS owns_publication,
            c.relowner::regrole AS owner,
            pg_has_role(c.relowner, 'USAGE') IS FALSE AND EXISTS (
                SELECT FROM pg_roles WHERE rolsuper AND pg_has_role(c.relowner, oid, 'MEMBER')) AS of_superuser
            """;

    private static final String LEAVE_OUT = ", or exclude the table.";

    boolean breaksWrites() throws SQLException {
        return row.getBoolean("breaks_writes");
    }

    boolean needsSuperuser() throws SQLException {
        return table.membership() == 0 && row.getBoolean("of_superuser");
    }

    List<String> all() throws SQLException {
        List<String> found = new ArrayList<>();
        ofKey().ifPresent(found::add);
        if (!row.getBoolean("logged")) {
            found.add("is unlogged. Run ALTER TABLE " + table.id() + " SET LOGGED" + LEAVE_OUT);
        }
        if (!row.getBoolean("readable")) {
            found.add("cannot be read. Run GRANT USAGE ON SCHEMA " + quote(table.schema()) + " TO " + role()
                    + "; GRANT SELECT ON " + table.id() + " TO " + role() + ".");
        }
        if (row.getString("closed_schema") != null) {
            found.add("has a key whose operators the role may not use. Run GRANT USAGE ON SCHEMA "
                    + row.getString("closed_schema") + " TO " + role() + ".");
        }
        if (row.getBoolean("secured")) {
            found.add("hides rows by row-level security. Run ALTER ROLE " + role() + " BYPASSRLS" + LEAVE_OUT);
        }
        ofPublishing().ifPresent(found::add);
        return found.stream().map(problem -> table.id() + " " + problem).toList();
    }

    private Optional<String> ofKey() throws SQLException {
        String resetIdentity = " Run ALTER TABLE " + table.id() + " REPLICA IDENTITY DEFAULT";
        if (table.key().isEmpty()) {
            return Optional.of("has no primary key. Add one" + LEAVE_OUT);
        } else if (!row.getBoolean("immediate")) {
            return Optional.of("has a deferrable primary key, which two rows can share for a moment."
                    + " Make it NOT DEFERRABLE" + LEAVE_OUT);
        } else if (!table.layout().names().containsAll(table.key())) {
            return Optional.of("has a generated column in its primary key. Choose another key" + LEAVE_OUT);
        } else if (!row.getBoolean("identified")) {
            return Optional.of("does not log the keys of its deletes." + resetIdentity + ".");
        } else if (breaksWrites()) {
            return Optional.of("has a generated column in its replica identity, so PostgreSQL would refuse its updates"
                    + " if it were published." + resetIdentity + LEAVE_OUT);
        }
        return Optional.empty();
    }

    /** Never advises to publish a table whose writes would then fail, or to give the role a superuser's rights. */
    private Optional<String> ofPublishing() throws SQLException {
        String add = "Run ALTER PUBLICATION " + source.slot() + " ADD TABLE ONLY " + table.id();
        String drop = "Run ALTER PUBLICATION " + source.slot() + " DROP TABLE ONLY " + table.id() + ".";
        boolean ownsPublication = row.getBoolean("owns_publication");
        if (row.getBoolean("filtered")) {
            return Optional.of("is published only in part. " + drop);
        } else if (table.membership() != 0) {
            return breaksWrites() && !ownsPublication
                    ? Optional.of("refuses updates and deletes, since another role's publication has it. " + drop)
                    : Optional.empty();
        } else if (breaksWrites()) {
            return Optional.empty();
        } else if (!ownsPublication) {
            return Optional.of("is not in the publication, which another role owns. " + add + ".");
        } else if (needsSuperuser()) {
            return Optional.of("can be published only by its owner, a superuser. " + add + ", or give the table to"
                    + " another role.");
        } else if (!row.getBoolean("owns_table")) {
            return Optional.of("can be published only by its owner. Run GRANT " + row.getString("owner") + " TO "
                    + role() + ", or have the owner list it in a publication named " + source.slot() + ".");
        }
        return Optional.empty();
    }

    private String role() {
        return quote(source.url().user());
    }
}
