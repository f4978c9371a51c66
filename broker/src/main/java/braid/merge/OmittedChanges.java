package braid.merge;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.model.View;
import braid.peer.Leaders;
import braid.protocol.ReadProtocol.FindOmitted;
import braid.protocol.ReadProtocol.Omitted;
import braid.shard.ShardProtocol.Count;
import java.util.concurrent.CompletableFuture;

/** Tells a reader that starts at the earliest change whether retention has removed older ones. */
final class OmittedChanges {
    private OmittedChanges() {}

    static void serve(Dispatcher dispatcher, Catalog catalog, Leaders leaders) {
        dispatcher.serve(FindOmitted.class, (link, request) -> {
            leaders.requireRoom();
            return catalog.requireFeed(request.feed())
                    .thenCompose(feed -> leaders.acrossMoves(map -> anyBefore(request.start(), feed, map, leaders))
                            .thenApply(any -> new Omitted(any, Keeping.hasSnapshots(catalog, feed))));
        });
    }

    private static CompletableFuture<Boolean> anyBefore(Cursor start, Feed feed, ShardMap map, Leaders leaders) {
        View view = new View(feed.id(), start.feedIdentity(), start.stream(), start.firstLayout());
        if (start.feedIdentity() != feed.identity() || !view.existsIn(feed)) {
            return Futures.refused(ErrorCode.CURSOR_FOREIGN, "The cursor is not from a stream of this feed.");
        }
        long stamp = start.position().stamp();
        return Futures.all(view.partitionsAt(feed, map, stamp + 1).entrySet().stream()
                        .filter(part -> !part.getValue().isEmpty())
                        .map(part -> leaders.call(new Count(part.getKey(), part.getValue(), stamp)
                                .forReaderFrom(start.lineage().earliestAt())))
                        .toList())
                .thenApply(counts -> counts.stream().anyMatch(counted -> counted.changes() > 0))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                        ? completedFuture(true)
                        : CompletableFuture.failedFuture(error));
    }
}
