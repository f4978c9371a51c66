package braid.connector;

import braid.postgres.CapturedChange;
import braid.postgres.Table;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Stands for the rows that one table of one source last wrote before a position, or in another generation. Other partitions' rows are
 * left alone.
 *
 * @param olderThan a position as text, which sorts as positions do
 */
record Sweep(String source, Table table, String olderThan) {
    static String boundOf(CapturedChange sweep) {
        try {
            return Json.MAPPER.readTree(sweep.value()).required("older_than").asText();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    StoredRows in(String target) {
        return new StoredRows(
                source,
                target,
                row -> table.schema().equals(row.schema())
                        && table.name().equals(row.table())
                        && (row.position().compareTo(olderThan) < 0 || !row.isOfGeneration(olderThan)));
    }
}
