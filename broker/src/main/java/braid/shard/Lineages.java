package braid.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.shard.ShardProtocol.ClosePast;
import braid.shard.ShardProtocol.Epoch;
import braid.shard.ShardProtocol.ReadEpoch;
import braid.shard.ShardProtocol.ReadSessionStart;
import java.util.concurrent.CompletableFuture;

/** How a shard's leader tells writers and readers whether its log is the one that they have known. */
public final class Lineages {
    private Lineages() {}

    /** Returns the refusal for a cursor whose history is not the shards'. */
    public static BraidException unsafe(long stamp, Catalog catalog) {
        return new BraidException(
                ErrorCode.CURSOR_UNSAFE,
                "Cannot read on from %s: a restore or a forced recovery has given up changes before it, which this reader may have seen. Check your copy, then read from an earlier cursor or time."
                        .formatted(catalog.dates().timeOf(stamp)));
    }

    static void serve(Shards shards, Catalog catalog) {
        shards.serve(
                ReadSessionStart.class,
                (shard, read) -> completedFuture(new SessionOpened(
                        shard.closedStamp(),
                        catalog.recoveries().size(),
                        shard.tenure().now(),
                        shard.sessions().forgottenThrough(),
                        lastRecoveryOf(shard.id(), catalog))));
        shards.serve(
                ClosePast.class,
                (shard, close) -> closedUnlessAt(shard, close.stamp() + 1, close.stamp() + 1)
                        .thenApply(closed -> epochAt(shard, close.stamp())));
        // A reader's stamp must never become an entry's, so this entry only shows where the log ends now.
        shards.serve(
                ReadEpoch.class,
                (shard, read) -> closedUnlessAt(shard, read.claimed(), Stamps.NONE)
                        .thenApply(closed -> {
                            if (closed < read.claimed()) {
                                throw unsafe(read.stamp(), catalog);
                            }
                            return epochAt(shard, read.stamp());
                        }));
    }

    /**
     * Refuses a batch that was sent before a forced recovery of its shard, or of the shard that sent it. It may be a late copy of one that was
     * acknowledged and then lost, which would now be saved after newer writes. Only its writer can tell.
     */
    static void requireCurrent(Batch batch, EraStart eraStart, Catalog catalog) {
        boolean ofShard = Batch.isPermanent(batch.session());
        int sender = ofShard ? (int) (batch.session() - Batch.permanentSession(0)) : batch.shard();
        // An HTTP writer keeps its count for good, and may have counted recoveries that the catalog has lost.
        boolean countsFromBefore = batch.sparse() && !ofShard && batch.recoveries() != Integer.MAX_VALUE;
        int known = countsFromBefore ? knownTo(batch, catalog) : batch.recoveries();
        if (catalog.wasRecoveredSince(known, batch.shard())
                || catalog.wasRecoveredSince(known, sender)
                || (countsFromBefore && batch.since() < eraStart.stamp())
                || (countsFromBefore && catalog.wasRestoredAfter(batch.since(), batch.shard()))) {
            throw new BraidException(
                    batch.sparse() && !ofShard ? ErrorCode.WRITER_FORGOTTEN : ErrorCode.FENCED,
                    "Shard %d was recovered by force since this writer began, and may have lost some of its writes."
                            .formatted(batch.shard()));
        }
    }

    /**
     * The HTTP writers of release 0.3.0 count no recoveries. Of that release's recoveries, which alone have a ticket and are no
     * restore, they are taken to know those whose kept logs ended before they began.
     */
    private static int knownTo(Batch batch, Catalog catalog) {
        if (batch.recoveries() != 0) {
            return batch.recoveries();
        }
        int known = 0;
        for (Catalog.Recovery recovery : catalog.recoveries()) {
            Schema.Forced forced = catalog.get(Schema.RECOVERY, known);
            if (forced == null
                    || forced.ticket() == 0
                    || recovery.isRestore()
                    || (recovery.concerns(batch.shard()) && recovery.stamp() >= batch.since())) {
                break;
            }
            known++;
        }
        return known;
    }

    private static int lastRecoveryOf(int shard, Catalog catalog) {
        int count = catalog.recoveries().size();
        while (count > 0 && !catalog.recoveries().get(count - 1).concerns(shard)) {
            count--;
        }
        return catalog.checksumOfRecovery(count);
    }

    private static CompletableFuture<Long> closedUnlessAt(Shard shard, long enough, long stamp) {
        return shard.closedStamp() >= enough ? completedFuture(shard.closedStamp()) : shard.close(stamp);
    }

    private static Epoch epochAt(Shard shard, long stamp) {
        return new Epoch((int) shard.marks().epochs.at(stamp).value());
    }
}
