package braid.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.LastIds;
import braid.catalog.Schema;
import braid.catalog.SkippedFeedIds;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.recovery.RecoveryProtocol.LastTable;
import braid.recovery.RecoveryProtocol.ReadLastTable;
import braid.replication.ReplicaStatus;
import braid.shard.Fences;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Hands out the ids of tables and feeds. A catalog that was restored or forced back to life may have lost the last ones, while shards
 * still have changes and fences under them. So in each history the counts first move past all that can be in use.
 */
public final class Ids {
    /** Feeds' ids are plentiful, so they leap. The length is random, or two recoveries from one copy would leap alike. */
    private static final int LEAST_LEAP = 1 << 18;

    private static final int MOST_LEAP = 1 << 22;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;

    public Ids(NodeContext context, CatalogCopy catalog, Editor editor) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
    }

    public void start(Shards shards) {
        shards.serve(ReadLastTable.class, this::lastTableIn);
    }

    /**
     * Returns whether a replica's changes may be under ids that now stand for other tables. That is so if its history was not
     * the shard's when the shards were last asked.
     */
    public static boolean mayClash(CatalogCopy catalog, ReplicaStatus replica) {
        long asked = LastIds.in(catalog).epoch();
        Succession succession = Succession.of(catalog, replica.shard());
        return (asked != 0 || wereUsedUnasked(catalog))
                && replica.shard() != Catalog.SHARD
                && replica.lastIndex() > 0
                && (succession.hasEnded(replica.term())
                        || (asked == catalog.charter().epoch()
                                && succession.lacks(replica.lastTerm())
                                && catalog.get(Schema.TAKEOVER, replica.shard()) == null));
    }

    /** Releases up to 0.4.0 handed out ids after a recovery of the catalog without asking. Only the facts' stamps show that. */
    private static boolean wereUsedUnasked(CatalogCopy catalog) {
        return catalog.charter().epoch() != 0
                && LastIds.in(catalog).epoch() == 0
                && catalog.factAt(LastIds.KIND.key("")).stamp()
                        > catalog.factAt(Schema.CHARTER.key("")).stamp();
    }

    /** Keeps what the stamps show through another recovery of the catalog, which gives all facts the same. */
    public static void restate(Draft draft, CatalogCopy catalog) {
        LastIds last = LastIds.in(catalog);
        if (wereUsedUnasked(catalog)) {
            draft.put(
                    LastIds.KIND,
                    "",
                    new LastIds(last.table(), last.feed(), catalog.charter().epoch(), last.branch()));
        }
    }

    /** Completes once ids can be handed out. After a recovery of the catalog, that takes an answer from every shard. */
    public CompletableFuture<?> prepare() {
        long epoch = catalog.charter().epoch();
        long branch = catalog.branch().number();
        if (LastIds.in(catalog).holdsFor(catalog)) {
            return completedFuture(null);
        } else if (!catalog.charter().formed()) { // It may not know its shards yet, and would ask none.
            return CompletableFuture.failedFuture(justRecovered());
        }
        List<Integer> asked = catalog.shardIds();
        return Futures.all(asked.stream()
                        .map(shard -> context.leaders().call(new ReadLastTable(shard, epoch)))
                        .toList())
                .exceptionally(error -> {
                    throw new BraidException(
                            ErrorCode.UNAVAILABLE,
                            "The catalog was restored or recovered by force, so every shard must first say which ids are in use. "
                                    + Futures.cause(error).getMessage());
                })
                .thenCompose(answers -> editor.edit(draft -> {
                    if (!asked.containsAll(catalog.shardIds())) {
                        throw new BraidException(
                                ErrorCode.BUSY, "Partitions have moved while the shards were asked for their ids.");
                    }
                    LastIds last = LastIds.in(catalog);
                    if (!last.holdsFor(catalog)
                            && catalog.charter().epoch() == epoch
                            && catalog.branch().number() == branch) {
                        int table = answers.stream().mapToInt(LastTable::table).reduce(last.table(), Math::max);
                        long feed = answers.stream().mapToLong(LastTable::feed).reduce(last.feed(), Math::max)
                                + context.loop().random().nextInt(LEAST_LEAP, MOST_LEAP);
                        LastIds leapt = new LastIds(table, (int) Math.min(feed, Integer.MAX_VALUE), epoch, branch);
                        draft.put(LastIds.KIND, "", leapt);
                        draft.put(SkippedFeedIds.KIND, last.feed(), new SkippedFeedIds(last.feed(), leapt.feed()));
                    }
                }));
    }

    public int nextTable(Draft draft) {
        LastIds last = prepared();
        if (last.table() >= Limits.TABLES) {
            throw new BraidException(ErrorCode.TOO_LARGE, "A cluster can have " + Limits.TABLES + " tables.");
        }
        draft.put(LastIds.KIND, "", new LastIds(last.table() + 1, last.feed(), last.epoch(), last.branch()));
        return last.table() + 1;
    }

    public int nextFeed(Draft draft) {
        LastIds last = prepared();
        if (last.feed() == Integer.MAX_VALUE) {
            throw new BraidException(ErrorCode.TOO_LARGE, "The cluster has used up its ids for feeds.");
        }
        draft.put(LastIds.KIND, "", new LastIds(last.table(), last.feed() + 1, last.epoch(), last.branch()));
        return last.feed() + 1;
    }

    /** A leader that has the new epoch takes no more writes for a lost table, and its next entry follows those that it took. Its era must be on record first, or it would pass for one that was not asked. */
    private CompletableFuture<LastTable> lastTableIn(Shard shard, ReadLastTable read) {
        if (catalog.charter().epoch() < read.epoch()
                || Succession.of(catalog, shard.id()).lacks(shard.replica().term())) {
            throw justRecovered();
        }
        return shard.close(Stamps.NONE).thenApply(closed -> {
            if (shard.span().hasEnded() && catalog.shardMap().isOpen(shard.id())) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE, "The successors of shard " + shard.id() + " are not on record yet.");
            }
            return new LastTable(shard.lastTable(), Fences.lastFeed(shard.registers()));
        });
    }

    private LastIds prepared() {
        LastIds last = LastIds.in(catalog);
        if (!last.holdsFor(catalog)) {
            throw justRecovered();
        }
        return last;
    }

    private static BraidException justRecovered() {
        return new BraidException(ErrorCode.UNAVAILABLE, "The catalog has only just been recovered.", 100);
    }
}
