package braid.readiness;

import braid.index.TableTotal;
import braid.model.PartitionSet;
import org.jspecify.annotations.Nullable;

/**
 * Where one table's logs end in a shard, taken together. Most streams take all of those, and are then counted without a
 * walk.
 */
final class TableEnd {
    long changes;
    long lastStamp;

    /** How many of its partitions have changed since the last flush. */
    int unflushed;

    /** No partition that only the index has changed after this stamp. It is 0 if memory has them all. */
    long evictedThrough;

    /** The partition that changed last, if memory has any. */
    @Nullable
    PartitionLog newest;

    private long lowest = Long.MAX_VALUE;
    private long highest = Long.MIN_VALUE;
    private long lowestEvicted = Long.MAX_VALUE;
    private long highestEvicted = Long.MIN_VALUE;

    void include(long partition) {
        lowest = Math.min(lowest, partition);
        highest = Math.max(highest, partition);
    }

    /** Notes that memory lacks some partitions of a range, of which none changed after a stamp. */
    void onEvicted(long from, long through, long stamp) {
        lowestEvicted = Math.min(lowestEvicted, from);
        highestEvicted = Math.max(highestEvicted, through);
        evictedThrough = Math.max(evictedThrough, stamp);
    }

    boolean mayHaveEvicted(long partition) {
        return partition >= lowestEvicted && partition <= highestEvicted;
    }

    TableTotal total() {
        return new TableTotal(lowest, highest, changes, lastStamp);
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

    /** Returns the part of a set that lies among the table's written partitions. */
    PartitionSet partOf(PartitionSet set) {
        return lowest > highest ? PartitionSet.NONE : set.within(lowest, highest + 1);
    }

    boolean mayMeet(PartitionSet set) {
        return set.contains(lowest) || isSplitBy(set);
    }

    /** Returns the changes in a set that does not split the table. */
    long changesIn(PartitionSet set) {
        return set.contains(lowest) ? changes : 0;
    }
}
