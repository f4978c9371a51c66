package braid.postgres;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** How many of a table's rows are fetched at once. It outlives connections, since too many at once end one. */
final class FetchSizes {
    private static final int USUAL_ROWS = 100;

    private final Set<String> withLargeRows = ConcurrentHashMap.newKeySet();

    int of(Table table) {
        return withLargeRows.contains(table.id()) ? 1 : USUAL_ROWS;
    }

    void onLargeRows(Table table) {
        withLargeRows.add(table.id());
    }

    void onSmallRows(Table table) {
        withLargeRows.remove(table.id());
    }
}
