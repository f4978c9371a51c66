package braid.upkeep;

import braid.history.History;
import braid.history.Manifest;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.retention.Retention;
import braid.retention.RetentionProtocol.HeadStart;
import braid.retention.RetentionProtocol.TrimPending;
import braid.retention.RetentionProtocol.Wish;
import braid.retention.SegmentCleaner;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Earliest;
import braid.shard.ShardProtocol.FindTrim;
import braid.shard.ShardProtocol.FixStart;
import braid.shard.ShardProtocol.GivenEarliest;
import braid.shard.ShardProtocol.LastingEarliest;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.upkeep.UpkeepProtocol.EndedFiles;
import braid.upkeep.UpkeepProtocol.GetEndedFiles;
import braid.upkeep.UpkeepProtocol.GetOutline;
import braid.upkeep.UpkeepProtocol.GetPiece;
import braid.upkeep.UpkeepProtocol.OfferFiles;
import braid.upkeep.UpkeepProtocol.Outlined;
import braid.upkeep.UpkeepProtocol.Piece;
import braid.wire.Bytes;
import java.util.concurrent.CompletableFuture;

/** Looks after the history files of this node's shards, and hands out copies of them. */
public final class Upkeep implements Shards.Fetcher {
    /** Enough for nearly every window. One that ends in a very large entry takes several. */
    private static final int PIECE_BYTES = 1280 << 10;

    private final NodeContext context;
    private final Offers offers;
    private final Copier copier;

    public Upkeep(NodeContext context) {
        this.context = context;
        this.offers = new Offers(context.loop());
        this.copier = new Copier(context.loop(), context.peers(), context.self(), offers);
    }

    public void start(Shards shards) {
        SegmentCleaner cleaner = new SegmentCleaner(
                context.loop(), shards, shards.storage(), context.catalog()::shortestRetentionMillis);
        Repair repair = new Repair(context.loop(), shards, copier);
        Scrub scrub = new Scrub(context.loop(), shards, context.catalog()::retentionMillis);
        Retention retention = new Retention(context, shards, cleaner);
        context.loop().every(Retention.ROUND_MICROS, () -> {
            offers.round();
            repair.round();
            scrub.round();
            cleaner.round();
            retention.round();
        });
        shards.serve(
                Earliest.class,
                (shard, request) -> shard.logs()
                        .earliest(request.partitions())
                        .thenApply(shard.span()::unlessInherited)
                        .thenApply(Stamped::new));
        shards.serve(LastingEarliest.class, retention::lastingEarliest);
        shards.serve(GivenEarliest.class, retention::givenEarliest);
        shards.serve(FindTrim.class, retention::findTrim);
        shards.serve(FixStart.class, retention::fixStart);
        context.dispatcher().on(TrimPending.class, (link, pending) -> retention.onTrimPending(pending));
        context.dispatcher().on(HeadStart.class, (link, headStart) -> retention.onHeadStart(headStart));
        context.dispatcher().on(Wish.class, (link, wish) -> retention.onWish(link.node(), wish));
        context.dispatcher()
                .serve(
                        GetOutline.class,
                        (link, get) -> history(shards, get.shard())
                                .copies()
                                .outlineDespiteDamage(get.stamp())
                                .thenApply(Outlined::new));
        context.dispatcher()
                .serve(
                        GetPiece.class,
                        (link, get) -> history(shards, get.shard())
                                .copies()
                                .read(get.start(), get.part())
                                .thenApply(part -> piece(part, get.offset(), shards.writtenBytesPerSecond())));
        context.dispatcher()
                .serve(
                        GetEndedFiles.class,
                        (link, get) -> CompletableFuture.completedFuture(new EndedFiles(
                                history(shards, get.shard()).endedFiles(),
                                shards.storage().clock().millis())));
        context.dispatcher()
                .serve(
                        OfferFiles.class,
                        (link, offer) -> offers.onOffer(link.node(), offer, history(shards, offer.shard())));
        context.counters().add("history_copied_bytes_total", copier::bytesCopied);

        context.counters().add("history_rewritten_bytes_total", shards.storage()::bytesRewritten);
        context.counters().add("history_repairs_total", repair::count);
        context.counters().add("history_damaged_shards", repair::damagedShards);
    }

    @Override
    public CompletableFuture<Void> fetch(Shard shard, Bytes logsState, int fromNode) {
        return copier.fetch(shard, Manifest.decode(logsState), fromNode);
    }

    private History history(Shards shards, int id) {
        Shard shard = shards.get(id);
        if (shard == null) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE, "Node " + context.self() + " has no replica of shard " + id + ".");
        }
        return shard.logs().history();
    }

    private static Piece piece(Bytes part, int offset, long writtenBytesPerSecond) {
        int from = Math.max(0, Math.min(offset, part.length()));
        int length = Math.min(PIECE_BYTES, part.length() - from);
        return new Piece(part.slice(from, length), from + length == part.length(), writtenBytesPerSecond);
    }
}
