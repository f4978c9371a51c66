package braid.compaction;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.history.StoredFile;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.shard.Shard;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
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

    public FlushedStamps(Shard shard, Catalog catalog) {
        this.shard = shard;
        this.catalog = catalog;
        Stream.concat(TableValues.tablesIn(shard).stream(), Keeping.tablesIn(catalog).stream())
                .distinct()
                .forEach(this::review);
    }

    void review(int table) {
        TableValues values = new TableValues(shard, table);
        if (values.areKept(catalog) && !values.reach(Long.MAX_VALUE)) {
            behind.put(table, values.through());
        } else {
            behind.remove(table);
        }
    }

    boolean isBehind(int table) {
        return behind.containsKey(table);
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
