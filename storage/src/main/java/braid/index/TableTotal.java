package braid.index;

import braid.model.PartitionIds;

/** One table's written partitions in a shard, taken together: their lowest and highest id, their changes, and the last stamp. */
public record TableTotal(long lowest, long highest, long changes, long lastStamp) {
    public static TableTotal of(PartitionEnd end) {
        return new TableTotal(end.partition(), end.partition(), end.changes(), end.stamp());
    }

    public int table() {
        return PartitionIds.table(lowest);
    }

    public TableTotal plus(TableTotal other) {
        return new TableTotal(
                Math.min(lowest, other.lowest),
                Math.max(highest, other.highest),
                changes + other.changes,
                Math.max(lastStamp, other.lastStamp));
    }
}
