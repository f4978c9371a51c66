package braid.group;

import braid.host.Loop;
import braid.link.Futures;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds the ends of feeds for a node's coordinators. That writes to every shard, and thousands of groups can lose their workers at once.
 * So it takes one feed at a time, and those who wait for the same feed share the answer.
 */
final class FeedEnds {
    private final Loop loop;
    private final Function<Locate, CompletableFuture<Located>> locator;
    private final Map<Integer, CompletableFuture<Long>> waiting = new LinkedHashMap<>();
    private boolean asking;

    FeedEnds(Loop loop, Function<Locate, CompletableFuture<Located>> locator) {
        this.loop = loop;
        this.locator = locator;
    }

    /** Gives a stamp that all the feed's shards have closed, at or above every change that was read before the call. */
    CompletableFuture<Long> of(int feed) {
        CompletableFuture<Long> end = waiting.computeIfAbsent(feed, id -> new CompletableFuture<>());
        if (!asking) {
            asking = true;
            loop.execute(this::askNext);
        }
        return end;
    }

    /** A replica that restarts does not know that its last entry was committed. The second round keeps the end below any later safe point. */
    private CompletableFuture<Located> locateTwice(Locate request) {
        return locator.apply(request).thenCompose(end -> locator.apply(request).thenApply(beyond -> end));
    }

    private void askNext() {
        asking = !waiting.isEmpty();
        if (asking) {
            Map.Entry<Integer, CompletableFuture<Long>> next =
                    waiting.entrySet().iterator().next();
            int feed = next.getKey();
            CompletableFuture<Long> end = next.getValue();
            waiting.remove(feed);
            Futures.whenDone(
                    loop,
                    locateTwice(new Locate(feed, List.of(), Edge.LATEST))
                            .whenComplete((located, down) -> loop.execute(this::askNext)),
                    located -> end.complete(located.stamp()),
                    end::completeExceptionally);
        }
    }
}
