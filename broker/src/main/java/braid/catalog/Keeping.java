package braid.catalog;

import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.Feed;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Whether a table keeps each key's latest value beyond retention. Its three numbers are the tickets of operators' requests, or 0.
 *
 * @param changed of the last request
 * @param discarded of the last that gave the values up. Only that deletes them: a catalog that has lost this record does not
 * @param accepted of the last that took the values for the whole table, though changes had been trimmed before they were kept
 * @param compaction set if its Kafka topic is compacted
 */
public record Keeping(
        int table,
        boolean latest,
        long changed,
        long discarded,
        long accepted,
        @Nullable CompactionRules compaction) {
    /** By table id. A table that has never kept its latest values has none. */
    public static final Kind<Keeping> KIND = new Kind<>("keep/", Keeping.class);

    public static Keeping of(Catalog catalog, int table) {
        Keeping recorded = catalog.get(KIND, table);
        return recorded == null ? new Keeping(table, false, 0, 0, 0, null) : recorded;
    }

    /** Returns the ids of the tables that keep their latest values. */
    public static List<Integer> tablesIn(Catalog catalog) {
        return catalog.all(KIND, "").stream()
                .filter(Keeping::latest)
                .map(Keeping::table)
                .toList();
    }

    /** Returns whether Kafka's consumers of a feed read latest values where its history is gone. */
    public static boolean isCompacted(Catalog catalog, Feed feed) {
        return feed.isTable() && of(catalog, feed.id()).compaction != null;
    }

    /** Returns the ids of the tables whose topics are compacted. The set follows the catalog, and any thread may read it. */
    public static Set<Integer> followCompacted(Catalog catalog) {
        Set<Integer> tables = ConcurrentHashMap.newKeySet();
        Consumer<Keeping> note = keeping -> {
            if (keeping.compaction != null) {
                tables.add(keeping.table);
            } else {
                tables.remove(keeping.table);
            }
        };
        catalog.all(KIND, "").forEach(note);
        catalog.onChange(KIND, table -> note.accept(of(catalog, Integer.parseInt(table))));
        return Collections.unmodifiableSet(tables);
    }

    /** Makes a snapshot the remedy for an expired cursor, if the feed has one. */
    public static BraidException withRemedy(BraidException reason, Catalog catalog, Feed feed) {
        return reason.code() != ErrorCode.CURSOR_EXPIRED
                        || !feed.tables().stream().allMatch(table -> of(catalog, table.id()).latest)
                ? reason
                : new BraidException(
                        reason.code(),
                        reason.getMessage().replace(" Reload your copy, then read from earliest.", "")
                                + " Empty your copy, then read from snapshot, or move the group there with 'braid group seek --to snapshot'.");
    }
}
