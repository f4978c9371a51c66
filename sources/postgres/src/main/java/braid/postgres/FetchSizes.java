package braid.postgres;

import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** How many of a table's rows are fetched at once. It outlives connections, since too many at once end one. */
final class FetchSizes {
    private static final int USUAL_ROWS = 100;

    /** A fetch has ended its connection, and the next one will fit. That is no fault of the source. */
    static final class Shrunk extends SQLException {
        Shrunk(SQLException cause) {
            super(cause.getMessage(), cause.getSQLState(), cause);
        }
    }

    private final Set<String> withLargeRows = ConcurrentHashMap.newKeySet();

    int of(Table table) {
        return withLargeRows.contains(table.id()) ? 1 : USUAL_ROWS;
    }

    /** Returns whether the next fetch will be smaller. */
    boolean onLargeRows(Table table) {
        return withLargeRows.add(table.id());
    }

    void onSmallRows(Table table) {
        withLargeRows.remove(table.id());
    }
}
