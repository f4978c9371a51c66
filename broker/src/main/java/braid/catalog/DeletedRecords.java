package braid.catalog;

import braid.model.Stamps;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What Kafka's DeleteRecords has removed from a pinned table's topic.
 *
 * @param offsets by Kafka partition, the offset below which records are deleted. Positions would not do, since a forced
 *     recovery gives them to other records
 * @param through the stamp up to which the table has no other changes, and may be trimmed
 * @param recoveries how many forced recoveries and restores the cluster had had before that stamp was found
 */
public record DeletedRecords(int table, long[] offsets, long through, int recoveries) {
    /** By table id, once any of its records were deleted. */
    public static final Kind<DeletedRecords> KIND = new Kind<>("deleted-records/", DeletedRecords.class);

    public static DeletedRecords of(Catalog catalog, int table) {
        return Objects.requireNonNullElse(
                catalog.get(KIND, table), new DeletedRecords(table, new long[0], Stamps.NONE, 0));
    }

    /** Returns them by table. The map follows the catalog, and any thread may read it. */
    public static Map<Integer, DeletedRecords> follow(Catalog catalog) {
        Map<Integer, DeletedRecords> byTable = new ConcurrentHashMap<>();
        catalog.all(KIND, "").forEach(each -> byTable.put(each.table, each));
        catalog.onChange(
                KIND, name -> byTable.compute(Integer.parseInt(name), (table, earlier) -> catalog.get(KIND, table)));
        return Collections.unmodifiableMap(byTable);
    }

    /** Returns those whose stamp still holds. After a recovery, new changes may have old stamps. */
    public static List<DeletedRecords> trimmableIn(Catalog catalog) {
        return catalog.all(KIND, "").stream()
                .filter(each -> each.recoveries == catalog.recoveries().size())
                .toList();
    }

    public long offsetIn(int partition) {
        return partition >= 0 && partition < offsets.length ? offsets[partition] : 0;
    }

    /** Returns these, as they hold for a table that has gained a partition, whose shard's clock may be behind. */
    public DeletedRecords withoutStamp() {
        return new DeletedRecords(table, offsets, Stamps.NONE, recoveries);
    }

    public DeletedRecords and(DeletedRecords later) {
        long[] highest = new long[Math.max(offsets.length, later.offsets.length)];
        Arrays.setAll(highest, partition -> Math.max(offsetIn(partition), later.offsetIn(partition)));
        return new DeletedRecords(
                table,
                highest,
                recoveries == later.recoveries ? Math.max(through, later.through) : later.through,
                later.recoveries);
    }
}
