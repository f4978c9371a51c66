package braid.catalog;

import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Table;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How many of a cluster's founding shards took changes at first. Each of those had the slots of the ones up to the next, too. A
 * cluster without this record began with all of them.
 */
public record FoundingLogs(int count) {
    /** There is one, named by the empty string. It never changes. */
    public static final Kind<FoundingLogs> KIND = new Kind<>("logs/", FoundingLogs.class);

    /** Returns the founding shard that took the changes in another's place. */
    public static int logOf(Catalog catalog, int foundingShard) {
        FoundingLogs logs = catalog.get(KIND, "");
        int shards = catalog.shards();
        return logs == null ? foundingShard : ((foundingShard + 1) * logs.count - 1) / shards * shards / logs.count;
    }

    /** Returns the ranges of the shards that take changes, in the order of their slots. */
    public List<ShardRange> rangesAmong(int shards) {
        long slots = shards * Table.SLOTS_PER_SHARD;
        return IntStream.range(0, count)
                .mapToObj(log -> new ShardRange(
                        log * shards / count,
                        log * slots / count,
                        (log + 1) * slots / count,
                        Stamps.NONE,
                        ShardRange.OPEN))
                .toList();
    }
}
