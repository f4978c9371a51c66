package braid.model;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * A point in the one order that all streams follow: (stamp, partition, sequence). A reader at a position has had every
 * change up to and including it. Sequence numbers start at 1.
 */
public record Position(long stamp, long partition, long sequence) implements Comparable<Position> {
    public static final Position START = passed(Stamps.NONE);

    /** The most that a {@link Cursor} has room for. */
    private static final long LAST_SEQUENCE = (1L << 48) - 1;

    /** Returns the point after every change with this stamp, but before any hand-off at it. */
    public static Position endOf(long stamp) {
        return new Position(stamp, PartitionIds.END, 0);
    }

    /** Returns the point after every change with this stamp, and after any hand-off at it. */
    public static Position passed(long stamp) {
        return new Position(stamp, PartitionIds.END, 1);
    }

    public static Position readFrom(ByteReader in) {
        return new Position(in.readSigned(), in.readSigned(), in.readSigned());
    }

    public void writeTo(ByteWriter out) {
        out.writeSigned(stamp);
        out.writeSigned(partition);
        out.writeSigned(sequence);
    }

    /** Returns this point if a stream can have it, and otherwise the one that has the same changes before it. */
    public Position nearestValid() {
        if (stamp < Stamps.NONE) {
            return START;
        } else if (partition < 0) {
            return new Position(stamp, 0, 0);
        } else if (partition > PartitionIds.END) {
            return passed(stamp);
        }
        long valid = Math.max(0, Math.min(sequence, partition == PartitionIds.END ? 1 : LAST_SEQUENCE));
        return valid == sequence ? this : new Position(stamp, partition, valid);
    }

    /** Returns the highest stamp of which nothing is left to read. */
    public long completeStamp() {
        return partition == PartitionIds.END ? stamp : stamp - 1;
    }

    /** Counts some partitions' changes up to this point, given a way to count them up to the end of a stamp. */
    public CompletableFuture<Long> changesIn(
            PartitionSet set, BiFunction<PartitionSet, Long, CompletableFuture<Long>> counter) {
        // Within its stamp, a position is past the lower partitions and has not reached the higher ones.
        PartitionSet lower = set.within(0, partition);
        PartitionSet higher = set.within(partition + 1, PartitionIds.END);
        long own = set.contains(partition) ? sequence : 0;
        CompletableFuture<Long> none = CompletableFuture.completedFuture(0L);
        return (lower.isEmpty() ? none : counter.apply(lower, stamp))
                .thenCombine(
                        higher.isEmpty() ? none : counter.apply(higher, stamp - 1),
                        (below, above) -> below + own + above);
    }

    /** Returns whether the given change comes after this point. */
    public boolean isBefore(long otherStamp, long otherPartition, long otherSequence) {
        if (stamp != otherStamp) {
            return stamp < otherStamp;
        }
        return partition != otherPartition ? partition < otherPartition : sequence < otherSequence;
    }

    public boolean isBefore(Position other) {
        return isBefore(other.stamp, other.partition, other.sequence);
    }

    @Override
    public int compareTo(Position other) {
        return isBefore(other) ? -1 : other.isBefore(this) ? 1 : 0;
    }
}
