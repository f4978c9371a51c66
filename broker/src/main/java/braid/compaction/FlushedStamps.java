package braid.compaction;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.history.StoredFile;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.shard.Shard;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How far a shard may trim at one moment and lose no latest value. Finding that out anew visits every table that keeps its values, so
 * frequent questions go to {@link UnflushedTables}.
 */
public final class FlushedStamps {
    private final Shard shard;
    private final Catalog catalog;

    /** For each table with changes after those that its files have, how far those reach. */
    private final Map<Integer, Long> behind = new HashMap<>();

    /** The tables that were found to keep no values. */
    private final BitSet unkept = new BitSet();

    /** Knows no table yet. */
    FlushedStamps(Shard shard, Catalog catalog) {
        this.shard = shard;
        this.catalog = catalog;
    }

    public static FlushedStamps ofAllTables(Shard shard, Catalog catalog) {
        FlushedStamps flushed = new FlushedStamps(shard, catalog);
        Stream.concat(TableValues.tablesIn(shard).stream(), Keeping.tablesIn(catalog).stream())
                .distinct()
                .forEach(flushed::review);
        return flushed;
    }

    void review(int table) {
        TableValues values = new TableValues(shard, table);
        unkept.set(table, !values.areKept(catalog));
        if (!unkept.get(table) && values.areDiscarded(catalog)) {
            behind.put(
                    table,
                    Stamps.NONE); // It keeps its values anew, and the files that are still listed are about to go.
        } else if (!unkept.get(table) && !values.reach(Long.MAX_VALUE)) {
            behind.put(table, values.through());
        } else {
            behind.remove(table);
        }
    }

    Set<Integer> behind() {
        return behind.keySet();
    }

    /** Returns whether a write to a table can make a difference. */
    boolean mayFallBehind(int table) {
        return !unkept.get(table) && !behind.containsKey(table);
    }

    public boolean allow(TableStamps trim) {
        return blocking(trim).findAny().isEmpty();
    }

    /** Returns as much of a trim as can be made now, so that trims keep step with flushes that are behind. */
    public TableStamps partOf(TableStamps trim) {
        OptionalLong flushed = blocking(trim).min();
        return flushed.isEmpty()
                ? trim
                : trim.atMost(shard.logs().history().endedFiles().stream()
                        .mapToLong(StoredFile::end)
                        .filter(end -> end <= flushed.getAsLong())
                        .reduce(Stamps.NONE, Math::max));
    }

    private LongStream blocking(TableStamps trim) {
        return behind.entrySet().stream()
                .filter(each -> each.getValue() < trim.of(each.getKey()))
                .mapToLong(Map.Entry::getValue);
    }
}
