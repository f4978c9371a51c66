package braid.client;

import braid.model.ShardRange;
import braid.model.Table;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The shards that take changes, as a writer has heard of them. It never changes, so any thread may read it. */
final class OpenShards {
    static final OpenShards NONE = new OpenShards(List.of());

    /** In the order of their slots. A shard's index here is its <em>place</em>. */
    final List<ShardRange> ranges;

    private final long[] starts;
    private final boolean cutsNoFoundingShard;

    OpenShards(List<ShardRange> open) {
        ranges =
                open.stream().sorted(Comparator.comparingLong(ShardRange::from)).toList();
        starts = ranges.stream().mapToLong(ShardRange::from).toArray();
        cutsNoFoundingShard = Arrays.stream(starts).allMatch(start -> start % Table.SLOTS_PER_SHARD == 0);
    }

    int placeOf(Table table, int partition) {
        if (starts.length == 1) {
            return 0;
        }
        // The founding shard takes fewer divisions to find than the slot.
        long slot = cutsNoFoundingShard
                ? table.foundingShardOf(partition) * Table.SLOTS_PER_SHARD
                : table.slotOf(partition);
        int found = Arrays.binarySearch(starts, slot);
        return found >= 0 ? found : -found - 2;
    }
}
