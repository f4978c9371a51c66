package braid.topic.offset;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.model.Feed;
import braid.model.ShardRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Remembers how many changes a stream had when a forced recovery cut it. Counting them reads history, and every answer
 * about an offset needs them, also while nothing is written. Only another recovery can change such a count.
 */
public final class EraStarts {
    private record Key(int feed, long identity, int stream, int lostBy, long stamp, List<Recovery> recoveries) {}

    private final Map<Key, Long> counted = new HashMap<>();

    public EraStarts(Catalog catalog) {
        catalog.onChange(() -> counted.keySet()
                .removeIf(key -> catalog.feed(key.feed) == null || !key.recoveries.equals(catalog.recoveries())));
    }

    /** Returns a stream's changes through a stamp. The recoveries must have been listed before anything is counted. */
    CompletableFuture<Long> get(
            Feed feed, int stream, long stamp, List<Recovery> recoveries, Supplier<CompletableFuture<Long>> count) {
        return get(new Key(feed.id(), feed.identity(), stream, Catalog.SHARD, stamp, recoveries), count);
    }

    /** Does the same for how many of a stream's changes an ended shard has lost, which its successors still count. */
    CompletableFuture<Long> lostBy(
            ShardRange ended,
            Feed feed,
            int stream,
            List<Recovery> recoveries,
            Supplier<CompletableFuture<Long>> count) {
        return get(new Key(feed.id(), feed.identity(), stream, ended.shard(), ended.until(), recoveries), count);
    }

    private CompletableFuture<Long> get(Key key, Supplier<CompletableFuture<Long>> count) {
        Long known = counted.get(key);
        return known != null
                ? CompletableFuture.completedFuture(known)
                : count.get().thenApply(changes -> counted.computeIfAbsent(key, absent -> changes));
    }
}
