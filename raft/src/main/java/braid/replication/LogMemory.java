package braid.replication;

import java.util.List;

/**
 * Bounds the memory that all of a node's logs take together. The bounds for each shard do not, since one disk that takes
 * nothing makes all of its shards reach theirs at once.
 */
final class LogMemory {
    /** For the log that leaders keep for followers that are behind. */
    private static final int KEPT_PART_OF_HEAP = 4;

    /** For the log that waits for this node's own checkpoints. */
    private static final int OVERDUE_PART_OF_HEAP = 8;

    private final long heapBytes;
    private boolean backedUp;

    LogMemory(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** Returns whether followers here hold back their leaders, because their checkpoints do not get done. */
    boolean isBackedUp() {
        return backedUp;
    }

    void tick(List<HostedReplica> replicas) {
        long kept = 0;
        long overdue = 0;
        for (HostedReplica replica : replicas) {
            kept += replica.raft().log().bytesBeforeCheckpoint();
            overdue += replica.overdueBytes();
        }
        backedUp = overdue > heapBytes / OVERDUE_PART_OF_HEAP;
        long keptLimit = heapBytes / KEPT_PART_OF_HEAP;
        for (HostedReplica replica : replicas) {
            if (kept > keptLimit) {
                replica.raft().keepAtMost(keptLimit / replicas.size());
            }
            replica.raft().holdBack(backedUp && replica.overdueBytes() > 0);
        }
    }
}
