package braid.readiness;

import braid.model.Position;

/** The end of one partition's log. This is all that an idle partition costs, and one never written has none. */
final class PartitionLog extends Subtree {
    final long partition;

    long lastSequence;

    /** The number of its newest run in the {@link RunBuffer}, from which each run leads to the one before. */
    long newestRun = RunBuffer.NONE;

    PartitionLog(long partition) {
        this.partition = partition;
    }

    Position endPosition() {
        return new Position(lastStamp, partition, lastSequence);
    }

    @Override
    long lowest() {
        return partition;
    }

    @Override
    long highest() {
        return partition;
    }

    @Override
    long changes() {
        return lastSequence;
    }

    @Override
    PartitionLog latest() {
        return this;
    }
}
