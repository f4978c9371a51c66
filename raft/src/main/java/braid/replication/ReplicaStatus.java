package braid.replication;

import braid.raft.FollowerView;
import braid.raft.Members;
import braid.raft.Role;
import java.util.List;

/**
 * What an operator can see of one replica.
 *
 * @param leader the node believed to lead, or {@link Replica#NO_LEADER}
 * @param lastIndex with {@code lastTerm} and {@code lastStamp}, what a forced recovery from this replica would keep
 * @param commitStamp of the last entry that is known here to be committed. Those after it may never have been.
 * @param followers on a leader, every other member; otherwise empty
 * @param waitingFor while the shard is stuck as seen from here, the voters whose return would help; otherwise empty
 * @param blank as in {@link braid.raft.HardState}
 * @param sureStamp of the last entry that the other voters cannot have replaced without this one
 * @param doubtful as in {@link braid.raft.HardState}
 */
public record ReplicaStatus(
        int shard,
        Role role,
        int leader,
        long term,
        boolean trusted,
        boolean inTouch,
        Members members,
        long lastIndex,
        long lastTerm,
        long lastStamp,
        long commitIndex,
        long commitStamp,
        List<FollowerView> followers,
        List<Integer> waitingFor,
        boolean blank,
        long sureStamp,
        boolean doubtful) {

    /** Returns whether this log is more up to date than another. */
    public boolean endsAfter(ReplicaStatus other) {
        return lastTerm != other.lastTerm ? lastTerm > other.lastTerm : lastIndex > other.lastIndex;
    }

    /** Returns whether this is a leader whose shard would keep a trusted majority without that node. */
    public boolean survivesLossOf(int node) {
        long others = followers.stream()
                .filter(each -> each.node() != node && each.trusted() && each.reachable())
                .filter(each -> members.isVoter(each.node()))
                .count();
        return role == Role.LEADER
                && others + (node == leader ? 0 : 1) > members.voters().size() / 2;
    }
}
