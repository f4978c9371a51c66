package braid.recovery.salvage;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.compaction.ValueLosses;
import braid.link.Dispatcher;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.Peers;
import braid.raft.Eras;
import braid.recovery.Succession;
import braid.recovery.salvage.LeftOutProtocol.LoggedTerms;
import braid.recovery.salvage.LeftOutProtocol.ReadTermIds;
import braid.replication.ReplicaStatus;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.shard.loss.TermIds;
import braid.upkeep.UpkeepProtocol.OfferFiles;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Finds where a log that a forced recovery has left out parts from the shard's present log, by the {@link TermIds} of both. */
record LogComparer(Shards shards, Peers peers, Catalog catalog) {
    /**
     * How much the cluster has of a left-out replica. It holds only while the replica and the shard's era stay as they were, so it
     * is used at once and never stored.
     *
     * @param term of the era that the shard was in
     * @param keptThrough the cluster lacks the replica's changes after this stamp
     * @param filesAreSpare whether the cluster can do without the replica's files of what both logs have
     * @param lostValues up to where the cluster may lack each table's latest values, whatever its log has
     */
    record Comparison(
            ReplicaStatus replica, long term, long keptThrough, boolean filesAreSpare, TableStamps lostValues) {
        /** The cluster lacks no change. */
        static final long ALL = Long.MAX_VALUE;

        Comparison(ReplicaStatus replica, long term, long keptThrough) {
            this(replica, term, keptThrough, true, TableStamps.NONE);
        }

        boolean findsNoLoss() {
            return keptThrough == ALL && lostValues.equals(TableStamps.NONE);
        }

        int shard() {
            return replica.shard();
        }
    }

    void serve(Dispatcher dispatcher) {
        dispatcher.serve(ReadTermIds.class, (link, read) -> {
            ReplicaStatus replica = shards.replicas().status(read.ofShard());
            if (replica == null || Eras.of(replica.lastTerm()) != Eras.of(read.term())) {
                throw new BraidException(ErrorCode.UNAVAILABLE, "This node has no log of the shard's present history.");
            }
            Shard shard = shardOf(replica);
            if (shards.lacksFiles(shard)) {
                throw new BraidException(ErrorCode.BUSY, "This node has yet to find out which latest values are left.");
            }
            return ValueLosses.in(shard)
                    .thenApply(lost -> new LoggedTerms(
                            TermIds.of(shard), AdoptedVersion.in(catalog) >= 9 ? lost.unlessUniform() : null));
        });
    }

    /** Returns whether a replica has any change or latest value. */
    boolean hasChanges(ReplicaStatus leftOut) {
        return ShardHoldings.areAnyIn(shardOf(leftOut));
    }

    private long lastChangeIn(ReplicaStatus leftOut) {
        return shardOf(leftOut).lastLoggedChange();
    }

    /**
     * Compares a replica with that of a node which has the shard's present history, and offers it the files that they share.
     *
     * @param onlyHolder whether no other has that history, so that this one must read all its files first
     */
    CompletableFuture<Comparison> compare(
            ReplicaStatus leftOut, Succession succession, int holder, boolean onlyHolder) {
        TermIds own = TermIds.of(shardOf(leftOut));
        long lastChange = lastChangeIn(leftOut);
        return peers.call(holder, new ReadTermIds(leftOut.shard(), succession.term()))
                .thenCompose(present -> {
                    long shared = own.sharedWith(present.ids());

                    boolean lacksNothing = lastChange <= shared || succession.rulesOutCommitsAfter(shared, leftOut);
                    long keptThrough = lacksNothing ? Comparison.ALL : shared;
                    return peers.call(
                                    holder,
                                    new OfferFiles(
                                            leftOut.shard(), shared, leftOut.commitStamp() <= shared, onlyHolder))
                            .handle((done, refusal) -> new Comparison(
                                    leftOut,
                                    succession.term(),
                                    keptThrough,
                                    refusal == null,
                                    TableStamps.stored(Stamps.NONE, present.lostValues())));
                });
    }

    private Shard shardOf(ReplicaStatus replica) {
        return Objects.requireNonNull(shards.get(replica.shard()));
    }
}
