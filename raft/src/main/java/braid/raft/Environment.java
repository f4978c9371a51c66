package braid.raft;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The node around a {@link Raft}. No method may call back into it. Writes become durable in the order in which they are
 * made, at some time before the next {@link Raft#onSynced} that follows a {@link Raft#onSyncStarted}.
 */
public interface Environment {
    /** Sends a message. If it is lost, the receiver must get {@link Raft#onMessagesLost} before any later one. */
    void send(int node, RaftMessage message);

    /** Sends a message that may wait for the next one to that node, for as long as commits go on without it. */
    void sendAtLeisure(int node, RaftMessage message);

    /** Returns whether that node and this one hear each other. */
    boolean isReachable(int node);

    /** Returns whether a node has saved that this process runs as this node, and so refuses the earlier ones even after a power cut. */
    boolean remembersThisProcess(int node);

    /** Returns whether a node's process is known to have ended, and not just to be silent. */
    boolean isGone(int node);

    /** Returns whether there is room to send entries to a node. */
    boolean isWritable(int node);

    /** Returns whether the cluster's version has {@link RaftMessage.Append#vouched}. */
    boolean mayVouch();

    void writeState(HardState state);

    /** Writes entries, which replace all from the index of the first. */
    void writeEntries(List<Entry> entries, long commit);

    /** Writes a checkpoint, which replaces the entries up to its index, or all of them. */
    void writeCheckpoint(Checkpoint checkpoint, boolean replacesLog);

    /** Returns whether the disk is full, or has not finished a sync for a long time. */
    boolean isDiskStuck();

    /** Returns whether another node has said that its disk is full. */
    boolean isDiskFull(int node);

    /** Returns whether this disk is merely slow, and that of another node has lately been slow too. */
    boolean isDiskAsSlow(int node);

    /**
     * Returns whether a follower has room on its disk for entries, and if so counts them.
     *
     * @param behind whether it would still lack some that are committed
     */
    boolean admitEntries(Members members, long bytes, boolean behind);

    /** Starts to copy what a checkpoint refers to. {@link Raft#onFetched} or {@link Raft#onFetchFailed} follows. */
    void fetch(Checkpoint checkpoint, int fromNode);

    /** Returns the id of the term of a stamp that the checkpoint covers, or {@link EntryId#UNKNOWN}. */
    int termIdAt(long stamp);

    /** Returns the stamp after which the last cold start came that the checkpoint covers, or 0. */
    long coldStartAfter();

    /** A node's replica is of another history. If it leads, this node must stop. */
    void onOtherHistory(int node, boolean leads);

    /** This folder is a copy, with commits that the other voters' all lack. Returns whether it may bring them back; if not, the node stops. */
    boolean mayOutdateOtherCopies();

    /** This folder is a copy from before a start that other copies have had. Returns whether it may help to elect one; if not, the node stops. */
    boolean mayFollowNewerCopies();

    /** Returns whether the nodes within reach have just been asked if the cluster has given this replica up, and otherwise begins that. */
    boolean hasAskedAround();

    /** Returns whether the files that the log names are here. If not, they are on their way, and a flush follows. */
    default boolean hasNamedFiles() {
        return true;
    }

    RandomGenerator random();

    Budgets budgets();
}
