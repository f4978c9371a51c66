package braid.replication;

import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.raft.EntryId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a replica's committed log drives. Called on the loop, never from inside a call to the {@link Replica}. */
public interface StateMachine {
    /** Makes the state machine of a replica that starts, from its last checkpoint if it has one. */
    interface Factory {
        StateMachine create(Replica replica, @Nullable Checkpoint checkpoint);
    }

    /**
     * Does the costly part of applying the next committed entry, and touches nothing but this machine's own state. It is
     * called on any thread, beside other machines, while the loop waits. {@link #apply} follows unless the replica is removed.
     */
    default void prepare(Entry entry) {}

    /** Applies the next committed entry. Every entry comes, also those with no payload. */
    void apply(Entry entry);

    /** Follows one or more calls of {@link #apply}. */
    void onApplied();

    /** Something that {@link Replica} reports has changed: leadership, the leader, trust or being in touch. */
    void onStatusChanged();

    /**
     * Copies from another node whatever a checkpoint refers to, and makes it durable. No entry is applied meanwhile.
     * If it fails with a {@link braid.model.BraidException}, the state is as before.
     */
    CompletableFuture<Void> fetch(Checkpoint checkpoint, int fromNode);

    /** Copies any files that the state or the log names and this node lacks. A follower has not caught up before. */
    default CompletableFuture<?> fetchNamedFiles() {
        return CompletableFuture.completedFuture(null);
    }

    /** Replaces the whole state by a checkpoint that has been fetched. */
    void restore(Checkpoint checkpoint);

    /** Returns the {@linkplain braid.raft.TermStart id} of the term in which an applied entry has a stamp. */
    default int termIdAt(long stamp) {
        return EntryId.UNKNOWN;
    }

    /** Returns the stamp after which the last {@linkplain braid.raft.TermStart cold start} was applied, or 0. */
    default long coldStartAfter() {
        return 0;
    }

    /** The replica has been removed from this node: delete what it stored. */
    void onRemoved();
}
