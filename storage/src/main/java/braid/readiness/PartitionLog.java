package braid.readiness;

import braid.index.PartitionEnd;
import braid.model.Position;
import org.jspecify.annotations.Nullable;

/** The end of the log of a partition that has changed lately. */
final class PartitionLog {
    final long partition;
    final TableEnd table;
    long lastStamp;
    long lastSequence;

    /** Its last sequence number in the index, if it has changed since the flush. */
    long flushedSequence;

    /** The number of its newest run in the {@link RunBuffer}, from which each run leads to the one before. */
    long newestRun = RunBuffer.NONE;

    /** Its neighbours in the {@link ReadinessSet}. */
    @Nullable
    PartitionLog newer;

    @Nullable
    PartitionLog older;

    /** The same among the partitions of its table. */
    @Nullable
    PartitionLog newerInTable;

    @Nullable
    PartitionLog olderInTable;

    PartitionLog(long partition, TableEnd table) {
        this.partition = partition;
        this.table = table;
        table.include(partition);
    }

    Position endPosition() {
        return new Position(lastStamp, partition, lastSequence);
    }

    PartitionEnd end() {
        return new PartitionEnd(partition, lastStamp, lastSequence, lastSequence - flushedSequence);
    }
}
