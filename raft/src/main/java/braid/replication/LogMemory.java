package braid.replication;

import braid.host.MemoryUse;
import braid.host.NodeMemory;
import java.util.List;

/**
 * Bounds the memory that all of a node's logs take together. The bounds for each shard do not, since one disk that takes
 * nothing makes all of its shards reach theirs at once.
 */
final class LogMemory {

    private final NodeMemory.Pool sinceCheckpoints;
    private final NodeMemory.Pool forFollowers;
    private boolean backedUp;

    LogMemory(NodeMemory memory) {
        this.sinceCheckpoints = memory.pool(MemoryUse.LOG);
        this.forFollowers = memory.pool(MemoryUse.KEPT_LOG);
    }

    /** Returns whether followers here hold back their leaders, because their checkpoints do not get done. */
    boolean isBackedUp() {
        return backedUp;
    }

    void tick(List<HostedReplica> replicas) {
        long kept = 0;
        long overdue = 0;
        long recent = 0;
        for (HostedReplica replica : replicas) {
            kept += replica.raft().log().bytesBeforeCheckpoint();
            overdue += replica.overdueBytes();
            recent += replica.raft()
                    .log()
                    .bytesSinceCheckpoint(replica.raft().log().lastIndex());
        }
        sinceCheckpoints.set(recent);
        forFollowers.set(kept);
        backedUp = overdue > sinceCheckpoints.limit();
        long keptLimit = forFollowers.limit();
        for (HostedReplica replica : replicas) {
            if (kept > keptLimit) {
                replica.raft().keepAtMost(keptLimit / replicas.size());
            }
            replica.raft().holdBack(backedUp && replica.overdueBytes() > 0);
        }
    }
}
