package braid.catalog;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.wire.Since;
import java.util.List;

/**
 * Marks a table in which a source vouches for all that comes before each record. That holds only where readers get one order by age.
 * So a feed that has such a table beside others has one stream, and its snapshots leave the table out.
 */
@Since(9)
public record ProgressTable(int table) {
    /** By table id. It outlives the source, as the records do. */
    @Since(9)
    public static final Kind<ProgressTable> KIND = new Kind<>("progress-table/", ProgressTable.class);

    /** Returns those of a feed's tables that vouch for others of them. */
    public static List<Table> vouchingAmong(List<Table> tables, Catalog catalog) {
        List<Table> vouching = tables.stream()
                .filter(table -> catalog.get(KIND, table.id()) != null)
                .toList();
        return vouching.size() == tables.size() ? List.of() : vouching;
    }

    /** Returns how many streams a feed of some tables gets if a number is wanted, where 0 is the default. */
    public static int streamsFor(List<Table> tables, int wanted, Catalog catalog) {
        List<Table> vouching = vouchingAmong(tables, catalog);
        if (vouching.isEmpty()) {
            return wanted;
        } else if (wanted > 1) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("A feed with '%s' has one stream, since a progress record would overtake the changes of the other streams."
                                    + " For more streams, leave that table out and read it by itself.")
                            .formatted(vouching.get(0).name()));
        }
        return 1;
    }
}
