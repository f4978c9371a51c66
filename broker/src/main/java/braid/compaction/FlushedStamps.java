package braid.compaction;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.history.StoredFile;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.shard.Shard;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How far a shard may trim at one moment and lose no latest value. Finding that out visits every table that keeps its values, so one
 * answer serves for many trims.
 */
public final class FlushedStamps {
    /** A table with changes after those that its files have. */
    private record Behind(int table, long through) {}

    private final Shard shard;
    private final List<Behind> behind;

    public FlushedStamps(Shard shard, Catalog catalog) {
        this.shard = shard;
        this.behind = Stream.concat(TableValues.tablesIn(shard).stream(), Keeping.tablesIn(catalog).stream())
                .distinct()
                .map(table -> new TableValues(shard, table))
                .filter(values -> !values.reach(Long.MAX_VALUE) && values.areKept(catalog))
                .map(values -> new Behind(values.table(), values.through()))
                .toList();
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
        return behind.stream()
                .filter(each -> each.through < trim.of(each.table))
                .mapToLong(Behind::through);
    }
}
