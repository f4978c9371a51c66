package braid.catalog;

import braid.catalog.Catalog.Recovery;
import braid.model.ClusterSettings;
import braid.model.Stamps;
import braid.model.TableRetention;
import java.util.List;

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

    /** Returns 0 unless the topic is compacted. */
    public static long millisOf(Catalog catalog, int table) {
        ClusterSettings cluster = catalog.settings();
        return cluster == null || Keeping.of(catalog, table).compaction() == null
                ? 0
                : millisUnder(cluster, RetentionRules.of(catalog, table));
    }

    /** A size limit can trim at any age, so it leaves no margin. */
    public static long millisUnder(ClusterSettings cluster, TableRetention own) {
        return cluster.limitsSize() || own.limitsSize()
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
    public static List<LossMargin> exceededBy(List<Recovery> losses, Catalog catalog, boolean mayMove) {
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
        MarginChanges changes = MarginChanges.in(catalog);
        return catalog.all(Keeping.KIND, "").stream()
                .filter(each -> each.compaction() != null)
                .map(Keeping::table)
                .map(table -> new LossMargin(
                        table,
                        mayMove || clocksWentBack ? 0 : changes.leastSince(from, table, millisOf(catalog, table))))
                .filter(margin -> margin.isExceeded(from, now))
                .toList();
    }

    boolean isExceeded(long fromMillis, long toMillis) {
        return Math.max(0, toMillis - fromMillis) >= millis;
    }
}
