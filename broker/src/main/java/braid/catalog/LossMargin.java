package braid.catalog;

import braid.catalog.Catalog.Recovery;
import braid.model.ClusterSettings;
import braid.model.Stamps;
import braid.model.TableRetention;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps a loss of history from hiding keys of a compacted topic. A consumer is spared a record that a later one has replaced, and would
 * lack that key for good if the later one were lost. So a record is left out only once its replacement is older than a <em>margin</em>,
 * and a shorter loss hides nothing. After a longer one nobody knows who was spared what, so it gives all records new offsets, and the
 * old ones are refused.
 */
public record LossMargin(int table, long millis) {
    /** The margin is a table's retention less one part in this many. */
    public static final int PARTS = 4;

    /** A commit's date and the stamp of its entry come from different clocks. Nothing is restored so soon after its backup. */
    private static final long LEAST_RESTORE_MILLIS = 1_000;

    /** Returns 0 unless the topic is compacted. It also has no margin if a size limit can trim it at any age. */
    public static long millisOf(Catalog catalog, int table) {
        ClusterSettings cluster = catalog.settings();
        TableRetention own = RetentionRules.of(catalog, table);
        return cluster == null
                        || cluster.limitsSize()
                        || own.limitsSize()
                        || Keeping.of(catalog, table).compaction() == null
                ? 0
                : own.millisUnder(cluster.retentionMillis()) / PARTS * (PARTS - 1);
    }

    /**
     * Returns the millisecond up to which a loss has taken nothing, or 0 if it has kept nothing or cannot renumber. A backup is of one
     * moment, though an idle shard's last stamp is older.
     */
    public static long beginningOf(Recovery loss, Catalog catalog) {
        if (!Keeping.hasAllFields(catalog) || !loss.concernsAnyShard()) {
            return 0;
        }
        return loss.restored().stream()
                .filter(stamp -> stamp != Recovery.SPARED)
                .max(Long::compare)
                .map(last -> catalog.dates().millisOf(last) + LEAST_RESTORE_MILLIS)
                .orElseGet(
                        () -> loss.stamp() == Stamps.NONE ? 0 : catalog.dates().millisOf(loss.stamp()));
    }

    /**
     * Returns the margins that any of one command's losses exceeds. A move takes along only each key's last record, so it leaves none.
     *
     * @param mayMove whether the cluster allows moves of partitions
     */
    public static List<LossMargin> exceededBy(List<Recovery> losses, CatalogCopy catalog, boolean mayMove) {
        List<Long> beginnings = losses.stream()
                .map(loss -> beginningOf(loss, catalog))
                .filter(millis -> millis != 0)
                .sorted()
                .toList();
        if (beginnings.isEmpty()) {
            return List.of();
        }
        long from = beginnings.get(0);
        long now = losses.get(0).millis();
        boolean clocksWentBack = now < beginnings.get(beginnings.size() - 1) - LEAST_RESTORE_MILLIS;
        return catalog.all(Keeping.KIND, "").stream()
                .filter(each -> each.compaction() != null)
                .map(Keeping::table)
                .map(table -> new LossMargin(
                        table,
                        mayMove || clocksWentBack || hasChanged(catalog, table, from, now)
                                ? 0
                                : millisOf(catalog, table)))
                .filter(margin -> margin.isExceeded(from, now))
                .toList();
    }

    boolean isExceeded(long fromMillis, long toMillis) {
        return Math.max(0, toMillis - fromMillis) >= millis;
    }

    /** Returns whether the margin may have been another at some time. A recovery of the catalog dates all its facts ahead, which says nothing. */
    private static boolean hasChanged(CatalogCopy catalog, int table, long fromMillis, long toMillis) {
        return Stream.of(Schema.SETTINGS.key(""), RetentionRules.OF_TABLE.key(table))
                .mapToLong(key -> catalog.dates().millisOf(catalog.factAt(key).stamp()))
                .anyMatch(millis -> millis > fromMillis && millis <= toMillis);
    }
}
