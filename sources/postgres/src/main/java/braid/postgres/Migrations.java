package braid.postgres;

import java.sql.SQLException;
import java.util.Set;

/** The errors that a statement gets when another session is altering its table. */
final class Migrations {
    /** A lock timeout, a deadlock, no such table, no such schema, a publication that lacks or has the member, and no right. */
    private static final Set<String> STATES = Set.of("55P03", "40P01", "42P01", "3F000", "42704", "42710", "42501");

    private Migrations() {}

    static boolean gotInTheWay(SQLException e) {
        return e.getSQLState() != null && STATES.contains(e.getSQLState());
    }
}
