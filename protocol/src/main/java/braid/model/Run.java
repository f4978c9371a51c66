package braid.model;

import braid.wire.Bytes;
import java.util.Comparator;

/**
 * Consecutive changes of one partition with one stamp. Only writers and consumers handle single changes.
 *
 * @param changes {@code count} changes in {@link ChangeFormat}
 */
public record Run(long stamp, long partition, long firstSequence, int count, Bytes changes) {
    public static final Comparator<Run> STREAM_ORDER = (a, b) -> {
        if (a.stamp != b.stamp) {
            return Long.compare(a.stamp, b.stamp);
        }
        return a.partition != b.partition
                ? Long.compare(a.partition, b.partition)
                : Long.compare(a.firstSequence, b.firstSequence);
    };

    public long lastSequence() {
        return firstSequence + count - 1;
    }

    /** Returns the position of the last change. */
    public Position end() {
        return new Position(stamp, partition, lastSequence());
    }

    /** Returns whether any change of the run comes after a position. */
    public boolean endsAfter(Position position) {
        return position.isBefore(stamp, partition, lastSequence());
    }

    boolean sharesPieceWith(Run other) {
        return stamp == other.stamp && PartitionIds.table(partition) == PartitionIds.table(other.partition);
    }
}
