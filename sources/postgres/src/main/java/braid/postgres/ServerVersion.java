package braid.postgres;

import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;

/** A version of PostgreSQL. */
record ServerVersion(int major, int minor) {
    /** The first whose pgoutput passes messages on, which the markers are. */
    private static final int OLDEST_MAJOR = 14;

    /**
     * Before these, a sender that meets a transaction which spans a table's publication leaves all later changes of that table out.
     * The releases just before them have a first fix, which can make decoding fail for good.
     */
    private static final Map<Integer, Integer> OLDEST_MINORS = Map.of(14, 19, 15, 14, 16, 10, 17, 6);

    static ServerVersion of(Database database) throws SQLException {
        int number = database.row("SHOW server_version_num", row -> row.getInt(1));
        return new ServerVersion(number / 10_000, number % 10_000);
    }

    Optional<String> problem() {
        if (major < OLDEST_MAJOR) {
            return Optional.of("The server is PostgreSQL " + major + ". Upgrade it to 14 or later.");
        }
        int oldest = OLDEST_MINORS.getOrDefault(major, 0);
        return minor >= oldest
                ? Optional.empty()
                : Optional.of(
                        "The server is PostgreSQL %d.%d, whose logical decoding can leave changes out. Update it to %d.%d or later."
                                .formatted(major, minor, major, oldest));
    }
}
