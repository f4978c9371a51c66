package braid.postgres;

import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** How many of a table's rows are fetched at once. It outlives connections, since too many at once end one. */
final class FetchSizes {
    private static final int USUAL_ROWS = 100;

    /** After a chunk of at most this size, the next is fetched whole, which saves twenty round trips. */
    private static final int TINY_CHUNK_BYTES = 4 << 20;

    /** A fetch has ended its connection, and the next one will fit. That is no fault of the source. */
    static final class Shrunk extends SQLException {
        Shrunk(SQLException cause) {
            super(cause.getMessage(), cause.getSQLState(), cause);
        }
    }

    private final Set<String> withLargeRows = ConcurrentHashMap.newKeySet();
    private final Set<String> withTinyRows = ConcurrentHashMap.newKeySet();

    /** These have ended a connection, and are never fetched whole again. */
    private final Set<String> uneven = ConcurrentHashMap.newKeySet();

    int of(Chunk.Request request) {
        String table = request.table().id();
        if (withLargeRows.contains(table)) {
            return 1;
        }
        return request.isCopy() && withTinyRows.contains(table) ? Chunk.MOST_ROWS : USUAL_ROWS;
    }

    /** Returns whether the next fetch will be smaller. */
    boolean onLargeRows(Table table) {
        uneven.add(table.id());
        return withTinyRows.remove(table.id()) || withLargeRows.add(table.id());
    }

    void onCopied(Table table, Chunk chunk) {
        boolean isFull = chunk.rows().size() == Chunk.MOST_ROWS;
        if (isFull) {
            withLargeRows.remove(table.id());
        }
        if (isFull && chunk.bytes() <= TINY_CHUNK_BYTES && !uneven.contains(table.id())) {
            withTinyRows.add(table.id());
        } else {
            withTinyRows.remove(table.id());
        }
    }
}
