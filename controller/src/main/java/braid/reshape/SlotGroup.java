package braid.reshape;

import braid.model.Table;

/**
 * Some slots of one shard that move together.
 *
 * @param to the slot after the last
 * @param weight what they count for when streams are evened out: their partitions, or their changes
 */
public record SlotGroup(long from, long to, long weight) {
    public int shard() {
        return (int) (from / Table.SLOTS_PER_SHARD);
    }

    public SlotGroup weighing(long newWeight) {
        return new SlotGroup(from, to, newWeight);
    }
}
