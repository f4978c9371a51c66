package braid.recovery.forced;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Definition;
import braid.catalog.Schema.Proposal;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.Feed;
import braid.peer.NodeContext;
import braid.recovery.RecoveryProtocol.FoundFence;
import braid.shard.DropSweeper;
import braid.shard.Fences;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts the moves that a recovered catalog has lost. Their fences still stand, and streams wait there for an outcome. Each
 * shard's leader looks for them when it begins, and when it hears of a new epoch, which may also have dropped feeds.
 */
final class LostMoves {
    private static final Logger LOG = LoggerFactory.getLogger(LostMoves.class);

    private final NodeContext context;
    private final CatalogCopy catalog;

    LostMoves(NodeContext context, CatalogCopy catalog) {
        this.context = context;
        this.catalog = catalog;
    }

    void start(Shards shards, Editor editor) {
        shards.serve(FoundFence.class, (shard, found) -> editor.edit(draft -> abort(draft, found)));
        DropSweeper.start(context, shards, this::report);
    }

    private CompletableFuture<?> report(Shard shard) {
        return Futures.all(Fences.lastProposals(shard.registers()).entrySet().stream()
                .map(last -> new FoundFence(last.getKey(), last.getValue()))
                .filter(this::isUnknown)
                .map(found -> context.leaders().callOnce(found))
                .toList());
    }

    /** A proposal is recorded before it has a fence, so on the catalog's leader only a lost one is unknown. */
    private boolean isUnknown(FoundFence found) {
        Feed feed = catalog.feed(found.feed());
        Proposal open = catalog.get(Schema.PROPOSAL, found.feed());
        return feed != null && found.proposal() > (open == null ? feed.settled() : open.number());
    }

    /** An open proposal has a lower number, and so is called off with it. */
    private void abort(Draft draft, FoundFence found) {
        if (isUnknown(found)) {
            Definition definition = Objects.requireNonNull(catalog.get(Schema.FEED, found.feed()));
            Feed feed = definition.feed();
            LOG.warn("Aborting move {} of feed {}, which the catalog has lost", found.proposal(), feed.name());
            draft.remove(Schema.PROPOSAL, feed.id());
            draft.put(Schema.FEED, feed.id(), definition.settling(found.proposal(), feed.homes()));
        }
    }
}
