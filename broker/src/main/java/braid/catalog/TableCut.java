package braid.catalog;

import braid.model.Stamps;
import braid.model.TableStamps;
import java.util.stream.Collectors;

/**
 * The stamp of the last change that a size limit has taken from a table, in any shard. A start at the earliest leaves out the table's changes
 * up to it in all shards, so what is left has one beginning, as a Kafka partition needs. Their files go only when a node needs the room.
 *
 * @param recoveries how many forced recoveries and restores the cluster had had. A later one may bring the changes back
 */
public record TableCut(int table, long through, int recoveries) {
    /** By table id. */
    public static final Kind<TableCut> KIND = new Kind<>("cuts/", TableCut.class);

    /** Returns those that still hold. */
    public static TableStamps allIn(Catalog catalog) {
        return TableStamps.of(
                Stamps.NONE,
                catalog.all(KIND, "").stream()
                        .filter(cut -> cut.recoveries == catalog.recoveries().size())
                        .collect(Collectors.toMap(TableCut::table, TableCut::through)));
    }
}
