package braid.postgres;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a table, in the order of its key.
 *
 * @param bytes how much of the heap they can take
 * @param last whether no other row matched the request
 */
record Chunk(List<Row> rows, long bytes, boolean last) {
    static final int MOST_ROWS = 2000;

    /** With the 32 columns that a key can have, this stays below the limit on a statement's parameters. */
    static final int MOST_KEYS = 500;

    /** Of the heap. */
    private static final int MOST_BYTES = 16 << 20;

    /** Asks for the rows with these keys. If there are none, asks for the rows after a key, or else for the first. */
    record Request(Table table, List<List<String>> keys, List<String> after, Visibility.Demand demand) {
        boolean isCopy() {
            return keys.isEmpty();
        }
    }

    /** Must be called in a transaction, or the driver would fetch all rows at once. */
    static Chunk read(Database database, Request request, FetchSizes sizes) throws SQLException {
        try {
            Chunk chunk = read(database, request, sizes.of(request));
            if (request.isCopy()) {
                sizes.onCopied(request.table, chunk);
            }
            return chunk;
        } catch (SQLException e) {
            if (e.getCause() instanceof MessageLimit.LongAnswer && sizes.onLargeRows(request.table)) {
                throw new FetchSizes.Shrunk(e);
            }
            throw e;
        }
    }

    private static Chunk read(Database database, Request request, int rowsPerFetch) throws SQLException {
        Layout layout = request.table.layout();
        ChunkQuery query = new ChunkQuery(database, request);
        try (PreparedStatement statement = query.prepare()) {
            statement.setFetchSize(rowsPerFetch);
            try (ResultSet result = statement.executeQuery()) {
                List<Row> rows = new ArrayList<>();
                long bytes = 0;
                while (rows.size() < MOST_ROWS && bytes < MOST_BYTES) {
                    if (!result.next()) {
                        return new Chunk(rows, bytes, true);
                    }
                    @Nullable String[] values = new String[layout.names().size()];
                    for (int column = 0; column < values.length; column++) {
                        values[column] = query.valueOf(result, column);
                    }
                    Row row = new Row(layout, values, new BitSet());
                    rows.add(row);
                    bytes += row.bytes();
                }
                return new Chunk(rows, bytes, false);
            }
        }
    }
}
