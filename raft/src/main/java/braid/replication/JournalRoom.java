package braid.replication;

import braid.raft.Members;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Decides which entries a follower takes while its disk has no room. They wait in the journal for a checkpoint, which
 * needs room. Unchecked, they would use up the journal's spare files, so that not even the catalog could save anything,
 * and then every byte that retention frees.
 */
final class JournalRoom {
    private static final int REFUSING_TICKS = 20;

    private final GroupCommit commits;
    private final int self;
    private final IntPredicate canSave;
    /** The log since the last checkpoints, and as much of it as the spare files have room to copy. */
    private long logBytes;

    private long copyableBytes;
    private int refusingTicks;

    JournalRoom(GroupCommit commits, int self, IntPredicate canSave) {
        this.commits = commits;
        this.self = self;
        this.canSave = canSave;
    }

    /** Returns whether entries have lately been refused. */
    boolean isRefusing() {
        return refusingTicks > 0;
    }

    void tick(List<HostedReplica> replicas, long copyable) {
        refusingTicks = Math.max(0, refusingTicks - 1);
        copyableBytes = copyable;
        logBytes = 0;
        for (HostedReplica replica : replicas) {
            var log = replica.raft().log();
            logBytes += log.bytesSinceCheckpoint(log.lastIndex());
        }
    }

    /** Counts entries of a shard, or returns false. A replica is {@code behind} if it would still lack committed ones. */
    boolean admit(int shard, Members members, long bytes, boolean behind) {
        boolean admitted = shard < 0
                || (!commits.isFull() && commits.freeSpace().admitEntries(bytes))
                || fitsTheReserve(members, bytes, behind);
        logBytes += admitted ? bytes : 0;
        refusingTicks = admitted ? refusingTicks : REFUSING_TICKS;
        return admitted;
    }

    /** A shard that cannot do without this node gets more. It refuses writes, so what it has under way is finished. */
    private boolean fitsTheReserve(Members members, long bytes, boolean behind) {
        if (members.hasMajority(node -> node != self && canSave.test(node))) {
            return logBytes + bytes <= copyableBytes * 3 / 4;
        }
        return logBytes + bytes <= copyableBytes || (!behind && commits.leavesRoomAfter(bytes));
    }
}
