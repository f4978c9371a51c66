package braid.model;

import java.util.stream.IntStream;

/**
 * The slots whose changes a shard takes, and for how long. A shard has the same slots for life: they pass to other shards
 * only by its end.
 *
 * @param from the first slot
 * @param to the slot after the last
 * @param since the last stamp of the shards that it follows, or {@link Stamps#NONE} if it follows none. All its changes are
 *     later.
 * @param until the last stamp that it answers for, or {@link #OPEN}. With {@link Stamps#NONE} it answers for none.
 */
public record ShardRange(int shard, long from, long to, long since, long until) {
    /** The {@link #until} of a shard that has not ended. */
    public static final long OPEN = Long.MAX_VALUE;

    /** Returns the range with which one of a cluster's founding shards begins. */
    public static ShardRange founding(int shard) {
        return new ShardRange(
                shard, shard * Table.SLOTS_PER_SHARD, (shard + 1) * Table.SLOTS_PER_SHARD, Stamps.NONE, OPEN);
    }

    public boolean isOpen() {
        return until == OPEN;
    }

    public boolean contains(long slot) {
        return slot >= from && slot < to;
    }

    /** Returns whether a partition's slot is among these. */
    public boolean has(Table table, int partition) {
        return hasFoundingSlots() ? table.foundingShardOf(partition) == shard : contains(table.slotOf(partition));
    }

    /** It takes fewer divisions to find a partition's founding shard than its slot. */
    boolean hasFoundingSlots() {
        return from == shard * Table.SLOTS_PER_SHARD && to == from + Table.SLOTS_PER_SHARD;
    }

    public boolean overlaps(long otherFrom, long otherTo) {
        return from < otherTo && otherFrom < to;
    }

    /** Returns the founding shards that had any of these slots. */
    public IntStream foundingShards() {
        return IntStream.rangeClosed((int) (from / Table.SLOTS_PER_SHARD), (int) ((to - 1) / Table.SLOTS_PER_SHARD));
    }

    public ShardRange endedAt(long stamp) {
        return new ShardRange(shard, from, to, since, stamp);
    }
}
