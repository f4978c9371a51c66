package braid.catalog;

import braid.model.CompactionRules;
import braid.model.Feed;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Whether a table keeps each key's latest value beyond retention. Its three numbers are the tickets of operators' requests, or 0.
 *
 * @param changed of the last request
 * @param discarded of the last that gave the values up. Only that deletes them: a catalog that has lost this record does not
 * @param accepted of the last that took the values for the whole table, though changes had been trimmed before they were kept
 * @param compaction set if its topic is compacted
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
        return recorded == null ? none(table) : recorded;
    }

    public static Keeping none(int table) {
        return new Keeping(table, false, 0, 0, 0, null);
    }

    /** Returns the ids of the tables that keep their latest values. */
    public static List<Integer> tablesIn(Catalog catalog) {
        return catalog.all(KIND, "").stream()
                .filter(Keeping::latest)
                .map(Keeping::table)
                .toList();
    }

    /** Returns the records of the tables that keep their latest values. */
    public static Map<Integer, Keeping> byTable(Catalog catalog) {
        return catalog.all(KIND, "").stream()
                .filter(Keeping::latest)
                .collect(Collectors.toUnmodifiableMap(Keeping::table, each -> each));
    }

    /** Returns whether Kafka's consumers of a feed read latest values where its history is gone. */
    public static boolean isCompacted(Catalog catalog, Feed feed) {
        return feed.isTable() && of(catalog, feed.id()).compaction != null;
    }

    public static boolean hasSnapshots(Catalog catalog, Feed feed) {
        return feed.tables().stream().allMatch(table -> of(catalog, table.id()).latest);
    }

    /** Returns a number that two copies of the catalog share if they agree on what all tables keep. */
    public static long digestOf(Catalog catalog) {
        return catalog.all(KIND, "").stream().mapToLong(Keeping::changed).sum();
    }
}
