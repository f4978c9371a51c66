package braid.postgres;

import java.sql.SQLException;
import java.util.Optional;

/**
 * A source's publication. It lists its tables one by one, since only a superuser may publish whole schemas, and since
 * PostgreSQL refuses the updates of a published table that has no key.
 *
 * @param version changes when it is made anew or its options are set, but not with its tables
 */
record Publication(String name, long version, boolean whole) {
    static Optional<Publication> find(Database database, SourceConfig source) throws SQLException {
        String sql = """
                SELECT xmin::text::int8,
                       pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot AND NOT puballtables
                FROM pg_publication WHERE pubname = ?""";
        return database
                .rows(sql, row -> new Publication(source.slot(), row.getLong(1), row.getBoolean(2)), source.slot())
                .stream()
                .findFirst();
    }

    static Publication findOrCreate(Database database, SourceConfig source) throws SQLException {
        if (find(database, source).isEmpty()) {
            database.execute("CREATE PUBLICATION " + source.slot());
        }
        return find(database, source).orElseThrow();
    }

    static boolean isOwn(Database database, SourceConfig source) throws SQLException {
        String sql = "SELECT FROM pg_publication WHERE pubname = ? AND pg_has_role(pubowner, 'USAGE')";
        return !database.rows(sql, row -> true, source.slot()).isEmpty();
    }

    static void dropIfOwn(Database database, SourceConfig source) throws SQLException {
        if (isOwn(database, source)) {
            database.execute("DROP PUBLICATION " + source.slot());
        }
    }

    Optional<String> problem() {
        return whole
                ? Optional.empty()
                : Optional.of("The publication " + name + " must list its tables and keep the default options."
                        + " Run DROP PUBLICATION " + name + ".");
    }
}
