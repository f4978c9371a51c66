package braid.index;

import braid.model.Position;
import java.util.Comparator;

/**
 * Where a partition's log ends.
 *
 * @param changes how many of its changes are new in the layer, or since the flush, that this comes from
 */
public record PartitionEnd(long partition, long stamp, long sequence, long changes) {
    public static final Comparator<PartitionEnd> BY_PARTITION = Comparator.comparingLong(PartitionEnd::partition);

    public Position position() {
        return new Position(stamp, partition, sequence);
    }

    /** Returns the later of two ends, with the changes of both. */
    public PartitionEnd plus(PartitionEnd other) {
        PartitionEnd later = position().isBefore(other.stamp, other.partition, other.sequence) ? other : this;
        return later.withChanges(changes + other.changes);
    }

    public PartitionEnd withChanges(long other) {
        return new PartitionEnd(partition, stamp, sequence, other);
    }
}
