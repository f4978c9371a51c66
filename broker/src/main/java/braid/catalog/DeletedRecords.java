package braid.catalog;

import braid.model.Stamps;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What Kafka's DeleteRecords has removed from a table's topic.
 *
 * @param offsets by Kafka partition, the offset below which records are deleted. Positions would not do, since a forced
 *     recovery gives them to other records
 * @param through the stamp up to which the table has no other changes, and may be trimmed
 * @param recoveries how many forced recoveries and restores the cluster had had before that stamp was found
 */
public record DeletedRecords(long[] offsets, long through, int recoveries) {
    /** By table id, once any of its records were deleted. */
    public static final Kind<DeletedRecords> KIND = new Kind<>("deleted-records/", DeletedRecords.class);

    private static final DeletedRecords NONE = new DeletedRecords(new long[0], Stamps.NONE, 0);

    public static DeletedRecords of(Catalog catalog, int table) {
        return Objects.requireNonNullElse(catalog.get(KIND, table), NONE);
    }

    /** Returns by table how far it may be trimmed for its deleted records. After a recovery, new changes may have old stamps. */
    public static Map<Integer, Long> trimmableIn(Catalog catalog) {
        Map<Integer, Long> byTable = new TreeMap<>();
        for (String name : catalog.namesOf(KIND)) {
            int table = Integer.parseInt(name);
            DeletedRecords deleted = of(catalog, table);
            if (deleted.recoveries == catalog.recoveries().size()) {
                byTable.put(table, deleted.through);
            }
        }
        return byTable;
    }

    public long offsetIn(int partition) {
        return partition < offsets.length ? offsets[partition] : 0;
    }

    public DeletedRecords and(DeletedRecords later) {
        long[] highest = new long[Math.max(offsets.length, later.offsets.length)];
        Arrays.setAll(highest, partition -> Math.max(offsetIn(partition), later.offsetIn(partition)));
        return new DeletedRecords(
                highest,
                recoveries == later.recoveries ? Math.max(through, later.through) : later.through,
                later.recoveries);
    }
}
