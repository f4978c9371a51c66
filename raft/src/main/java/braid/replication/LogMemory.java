package braid.replication;

import braid.host.Heap;
import braid.host.HeapShare;
import java.util.List;

/**
 * Bounds the memory that all of a node's logs take together. The bounds for each shard do not, since one disk that takes
 * nothing makes all of its shards reach theirs at once.
 */
final class LogMemory {

    private final Heap heap;
    private boolean backedUp;

    LogMemory(Heap heap) {
        this.heap = heap;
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
        backedUp = overdue > HeapShare.OVERDUE_LOGS.of(heap);
        long keptLimit = HeapShare.KEPT_LOGS.of(heap);
        for (HostedReplica replica : replicas) {
            if (kept > keptLimit) {
                replica.raft().keepAtMost(keptLimit / replicas.size());
            }
            replica.raft().holdBack(backedUp && replica.overdueBytes() > 0);
        }
    }
}
