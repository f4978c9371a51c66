package braid.replication;

import braid.journal.RecordAddress;
import braid.model.Limits;
import braid.raft.Entry;
import braid.raft.Members;
import braid.raft.Raft;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This node's copy of one shard's log, as its state machine sees it. Used only on the loop. */
public interface Replica {
    int NO_LEADER = Raft.NO_LEADER;

    /** The most that an entry's payload may hold. A checkpoint has no limit, since its state is committed already. */
    int MAX_BYTES = Limits.FRAME_BYTES - (64 << 10);

    /**
     * A state machine lets the log grow to this many times the size of its last checkpoint before it saves another. A
     * checkpoint holds idle state too, and this keeps its share of the work small however much of that there is.
     */
    int LOG_BYTES_PER_CHECKPOINT_BYTE = 8;

    int shard();

    long term();

    /** Returns whether this replica leads, and has applied every entry of earlier terms, and takes proposals. */
    boolean isLeader();

    /** Returns the node believed to lead, or to be about to, or {@link #NO_LEADER}. */
    int leader();

    /** Returns whether this replica has caught up since its node started. Until then it must answer no reader. */
    boolean isTrusted();

    /** Returns whether it is a leader that hears from a majority, or a follower that hears from such a leader. */
    boolean isInTouch();

    Members members();

    /** Returns the stamp of the last entry in the log, committed or not. */
    long lastStamp();

    /** Returns the payload bytes in the log that are not applied yet, by which a leader pushes back. */
    long unappliedBytes();

    /** Returns the entries that are not applied yet. After a start, they include the last that were committed. */
    List<Entry> unapplied();

    /** Returns the last checkpoint and all entries after it. The result never changes, so another thread may read it. */
    StoredLog wholeLog();

    /**
     * Appends an entry, while {@link #isLeader()}. The proposal took effect if an entry with the returned index and
     * the present term is applied; once leadership is lost, its fate is unknown.
     *
     * @param stamp above {@link #lastStamp()}
     */
    long propose(long stamp, Bytes payload);

    /**
     * Completes, as an empty entry would, once the whole log is applied and a trusted majority has since shown that this
     * replica still leads. It writes nothing. The result is false if the leadership ends first.
     */
    CompletableFuture<Boolean> confirmLeadership();

    /** Does the same, but waits only for the entries that some replica has committed. No later one can have been acknowledged or read. */
    CompletableFuture<Boolean> confirmCommitted();

    /** Saves the state as it was after an applied entry, so that the log up to there can go. Completes when durable. */
    CompletableFuture<Void> checkpoint(long index, Bytes state);

    /**
     * Returns where the payload of an entry after the checkpoint lies in a kept segment of the journal, or {@link
     * RecordAddress#NOT_KEPT}. That segment has not been released. The bytes are there once {@link #whenSaved} completes.
     */
    long addressOf(long index);

    /** Completes once all that the journal has been given so far is durable. */
    CompletableFuture<Void> whenSaved();

    /**
     * Applies no further entry until something is done, but for a few seconds at most: what it waits for may itself need an
     * entry, as a full disk needs a trim. It lasts longer only while the disk is hung, or is full and the others have left the
     * replica behind. The replica is then out of touch.
     */
    void pauseApplying(CompletableFuture<?> until);

    /** Says whether readers wait here, so that each commit should be reported and applied at once, not in bulk. */
    void wantPromptCommits(boolean wanted);
}
