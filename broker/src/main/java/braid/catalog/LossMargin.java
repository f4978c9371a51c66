package braid.catalog;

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
public final class LossMargin {
    /** The margin is a table's retention less one part in this many. */
    public static final int PARTS = 4;

    /** A commit's date and the stamp of its entry come from different clocks. Nothing is restored so soon after its backup. */
    private static final long LEAST_RESTORE_MILLIS = 1_000;

    /**
     * A table whose records a loss gives new offsets.
     *
     * @param soundUntilMillis a consumer that had reached its offset by then was spared nothing that it lacks now
     */
    public record Renumbered(int table, long soundUntilMillis) {}

    private LossMargin() {}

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
     * Returns the tables that the losses of one command renumber. A move takes along only each key's last record, so it leaves no margin.
     *
     * @param mayMove whether the cluster allows moves of partitions
     */
    public static List<Renumbered> exceededBy(List<Catalog.Recovery> losses, CatalogCopy catalog, boolean mayMove) {
        List<Catalog.Recovery> keeping = losses.stream()
                .filter(loss -> loss.isRestore() || (loss.concernsAnyShard() && loss.stamp() != Stamps.NONE))
                .toList();
        if (keeping.isEmpty() || !Keeping.hasAllFields(catalog)) {
            return List.of();
        }
        long from = keeping.stream()
                .mapToLong(loss -> beginningOf(loss, catalog))
                .min()
                .orElseThrow();
        long now = keeping.get(0).millis();
        boolean clocksWentBack = now < from - LEAST_RESTORE_MILLIS;
        return catalog.all(Keeping.KIND, "").stream()
                .filter(each -> each.compaction() != null)
                .map(Keeping::table)
                .map(table -> new Renumbered(
                        table, from + (mayMove || hasChanged(catalog, table, from, now) ? 0 : millisOf(catalog, table))))
                .filter(each -> clocksWentBack || each.soundUntilMillis <= Math.max(now, from))
                .toList();
    }

    /** Returns the millisecond up to which nothing is lost. A backup is of one moment, though an idle shard's last stamp is older. */
    private static long beginningOf(Catalog.Recovery loss, Catalog catalog) {
        return loss.restored().stream()
                .filter(stamp -> stamp != Catalog.Recovery.SPARED)
                .max(Long::compare)
                .map(last -> catalog.dates().millisOf(last) + LEAST_RESTORE_MILLIS)
                .orElseGet(() -> catalog.dates().millisOf(loss.stamp()));
    }

    /** Returns whether the margin may have been another at some time. A recovery of the catalog dates all its facts ahead, which says nothing. */
    private static boolean hasChanged(CatalogCopy catalog, int table, long fromMillis, long toMillis) {
        return Stream.of(Schema.SETTINGS.key(""), RetentionRules.OF_TABLE.key(table))
                .mapToLong(key -> catalog.dates().millisOf(catalog.factAt(key).stamp()))
                .anyMatch(millis -> millis > fromMillis && millis <= toMillis);
    }
}
