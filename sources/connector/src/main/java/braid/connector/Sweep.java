package braid.connector;

import braid.postgres.CapturedChange;
import braid.postgres.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Stands for the rows that one table of one source last wrote before a position, or in another generation. Other partitions' rows are
 * left alone.
 *
 * @param table its schema and name
 * @param olderThan a position as text, which sorts as positions do
 */
record Sweep(List<String> table, String olderThan) {
    static Sweep of(Table table, String olderThan) {
        return new Sweep(List.of(table.schema(), table.name()), olderThan);
    }

    static String boundOf(CapturedChange sweep) {
        try {
            return Json.MAPPER.readTree(sweep.value()).required("older_than").asText();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean takes(StoredRows.Row row) {
        return table.get(0).equals(row.schema())
                && table.get(1).equals(row.table())
                && (row.position().compareTo(olderThan) < 0 || !row.isOfGeneration(olderThan));
    }
}
