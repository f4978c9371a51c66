package braid.readiness;

import braid.model.PartitionSet;
import org.jspecify.annotations.Nullable;

/**
 * Where one table's logs end in a shard, taken together. Most streams take all of those, and are then counted without a
 * walk.
 */
final class TableEnd {
    long changes;

    /** The partition that changed last. */
    @Nullable
    PartitionLog newest;

    private long lowest = Long.MAX_VALUE;
    private long highest = Long.MIN_VALUE;

    void include(long partition) {
        lowest = Math.min(lowest, partition);
        highest = Math.max(highest, partition);
    }

    /** Returns whether a set may have some of the table's written partitions and lack others. */
    boolean isSplitBy(PartitionSet set) {
        for (long bound : set.bounds()) {
            if (bound > lowest && bound <= highest) {
                return true;
            }
        }
        return false;
    }

    boolean mayMeet(PartitionSet set) {
        return set.contains(lowest) || isSplitBy(set);
    }

    /** Returns the changes in a set that does not split the table. */
    long changesIn(PartitionSet set) {
        return set.contains(lowest) ? changes : 0;
    }
}
