package braid.readiness;

import braid.model.Position;
import org.jspecify.annotations.Nullable;

/** The end of one partition's log. This is all that an idle partition costs, and one never written has none. */
final class PartitionLog {
    final long partition;
    final TableEnd table;
    long lastStamp;
    long lastSequence;

    /** The number of its newest run in the {@link RunBuffer}, from which each run leads to the one before. */
    long newestRun = RunBuffer.NONE;

    /** Its neighbours in the {@link ReadinessSet}. */
    @Nullable
    PartitionLog newer;

    @Nullable
    PartitionLog older;

    PartitionLog(long partition, TableEnd table) {
        this.partition = partition;
        this.table = table;
        table.include(partition);
    }

    Position endPosition() {
        return new Position(lastStamp, partition, lastSequence);
    }
}
