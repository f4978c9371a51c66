package braid.catalog;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Table;
import java.util.List;
import java.util.Objects;

/**
 * The tables that were dropped. Their ids are never used again. One that a copy of the catalog merely lacks may be new, so only this
 * record lets a node discard changes.
 *
 * @param ids all partition ids of those tables, which takes one range for each gap between the other tables
 * @param partitions how many they had. Shards still remember where each of those ended
 */
public record DroppedTables(PartitionSet ids, long partitions) {
    /** There is one, named by the empty string, once a table has been dropped. */
    public static final Kind<DroppedTables> KIND = new Kind<>("dropped-tables/", DroppedTables.class);

    private static final DroppedTables NONE = new DroppedTables(PartitionSet.NONE, 0);

    static DroppedTables in(Catalog catalog) {
        return Objects.requireNonNullElse(catalog.get(KIND, ""), NONE);
    }

    /** Returns the answer to a write to such a table. */
    public static BraidException refusal() {
        return new BraidException(ErrorCode.NOT_FOUND, "The table of this write has been dropped.");
    }

    public boolean contains(int table) {
        return ids.hasSomeOf(table);
    }

    public DroppedTables and(Table table) {
        return new DroppedTables(
                PartitionSet.union(List.of(ids, PartitionSet.ofTables(table.id()))), partitions + table.partitions());
    }
}
