package braid.readiness;

import org.jspecify.annotations.Nullable;

/** A node of the {@link ReadinessSet}: one partition, or a branch of neighbouring ones. */
abstract sealed class Subtree permits Branch, PartitionLog {
    @Nullable
    Branch parent;

    /** The stamp of its last change. */
    long lastStamp;

    /** Returns the lowest id of its partitions. */
    abstract long lowest();

    abstract long highest();

    /** Returns the sum of its partitions' last sequence numbers. */
    abstract long changes();

    /** Returns the partition that changed last. */
    abstract PartitionLog latest();
}
