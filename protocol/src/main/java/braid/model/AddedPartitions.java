package braid.model;

import java.util.ArrayList;
import java.util.List;

/**
 * Where the partitions lie that a pinned table gains after its creation. Each has its slot from the beginning, so readers watch
 * it before it exists, and adding it takes no hand-off.
 *
 * <p>A table that began with n partitions gains them in <em>doublings</em>: n to 2n, 2n to 4n, and so on. Each doubling is dealt
 * evenly, and in order, to the slots just after those of the first n. So some slots have one range of each doubling, and a
 * stream needs no further shard unless a move between shards parts these neighbours.
 */
final class AddedPartitions {
    private AddedPartitions() {}

    static long slotOf(Table table, int partition) {
        int first = table.ranges();
        int siblings = Integer.highestOneBit(partition / first);
        int place = partition - first * siblings;
        int neighbour = place / siblings;
        long slot = table.slotOf(neighbour);
        long end = Math.min(
                Layout.evenStartOf(neighbour + 1L, first, table.shards()),
                (slot / Table.SLOTS_PER_SHARD + 1) * Table.SLOTS_PER_SHARD);
        return Math.min(slot + siblings + place % siblings, end - 1);
    }

    /** Returns those in a range of slots, of a table that has grown to {@code limit} partitions. */
    static PartitionSet in(Table table, long fromSlot, long toSlot, int limit) {
        List<PartitionSet> doublings = new ArrayList<>();
        for (int start = table.ranges(); start < limit; start *= 2) {
            int end = Math.min(2 * start, limit);
            doublings.add(PartitionSet.range(
                    PartitionIds.of(table.id(), firstFrom(table, fromSlot, start, end)),
                    PartitionIds.of(table.id(), firstFrom(table, toSlot, start, end))));
        }
        return PartitionSet.union(doublings);
    }

    private static int firstFrom(Table table, long slot, int start, int end) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) / 2;
            if (slotOf(table, middle) < slot) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
