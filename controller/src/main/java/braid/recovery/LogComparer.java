package braid.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Dispatcher;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.Peers;
import braid.raft.Eras;
import braid.recovery.LeftOutProtocol.LoggedTerms;
import braid.recovery.LeftOutProtocol.ReadTermIds;
import braid.replication.ReplicaStatus;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.shard.TermIds;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Finds where a log that a forced recovery has left out parts from the shard's present log, by the {@link TermIds} of both. */
record LogComparer(Shards shards, Peers peers) {
    void serve(Dispatcher dispatcher) {
        dispatcher.serve(ReadTermIds.class, (link, read) -> {
            ReplicaStatus replica = shards.replicas().status(read.ofShard());
            if (replica == null || Eras.of(replica.lastTerm()) != Eras.of(read.term())) {
                throw new BraidException(ErrorCode.UNAVAILABLE, "This node has no log of the shard's present history.");
            }
            return completedFuture(new LoggedTerms(TermIds.of(shardOf(replica))));
        });
    }

    /** Returns whether a replica has any change that is not trimmed. */
    boolean hasChanges(ReplicaStatus leftOut) {
        return lastChangeIn(leftOut) > shardOf(leftOut).logs().history().trimmedThrough();
    }

    long lastChangeIn(ReplicaStatus leftOut) {
        return shardOf(leftOut).lastLoggedChange();
    }

    /** Compares a replica with that of a node which has the shard's present history. */
    CompletableFuture<Comparison> compare(ReplicaStatus leftOut, Succession succession, int holder) {
        TermIds own = TermIds.of(shardOf(leftOut));
        long lastChange = lastChangeIn(leftOut);
        return peers.call(holder, new ReadTermIds(leftOut.shard(), succession.term()))
                .thenApply(present -> {
                    long shared = own.sharedWith(present.ids());

                    boolean lacksNothing = lastChange <= shared || succession.rulesOutCommitsAfter(shared, leftOut);
                    return new Comparison(leftOut.shard(), succession.term(), lacksNothing ? Comparison.ALL : shared);
                });
    }

    private Shard shardOf(ReplicaStatus replica) {
        return Objects.requireNonNull(shards.get(replica.shard()));
    }
}
