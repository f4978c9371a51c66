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
        long overdue = 0;
        for (HostedReplica replica : replicas) {
            overdue += replica.overdueBytes();
        }
        backedUp = overdue > HeapShare.OVERDUE_LOGS.of(heap);
        for (HostedReplica replica : replicas) {
            replica.raft().holdBack(backedUp && replica.overdueBytes() > 0);
        }
        limitKept(replicas, HeapShare.KEPT_LOGS.of(heap));
    }

    /** What is kept just in case goes first. The shards whose followers need more share the rest. */
    private static void limitKept(List<HostedReplica> replicas, long limit) {
        if (keptBy(replicas) <= limit) {
            return;
        }
        long spare = limit / 2 / replicas.size();
        replicas.forEach(replica -> replica.raft().keepSpareAtMost(spare));
        if (keptBy(replicas) <= limit) {
            return;
        }
        List<HostedReplica> needy = replicas.stream()
                .filter(replica -> replica.raft().log().bytesBeforeCheckpoint() > spare)
                .toList();
        long each = (limit - spare * (replicas.size() - needy.size())) / needy.size();
        needy.forEach(replica -> replica.raft().keepAtMost(each));
    }

    private static long keptBy(List<HostedReplica> replicas) {
        long kept = 0;
        for (HostedReplica replica : replicas) {
            kept += replica.raft().log().bytesBeforeCheckpoint();
        }
        return kept;
    }
}
