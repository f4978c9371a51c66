package braid.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Loop;
import braid.model.ShardMap;
import braid.model.ShardRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells what has become of a shard, for those whose word of it may be newer or older than this node's. Owned by the node's loop. */
public final class ShardNews {
    private static final long PATIENCE_MICROS = 250_000;

    private final Loop loop;
    private final Catalog catalog;
    private final Map<Integer, CompletableFuture<ShardMap>> awaited = new TreeMap<>();
    private @Nullable CompletableFuture<Void> refresh;

    /** An instance listens to the catalog for good. */
    public ShardNews(Loop loop, Catalog catalog) {
        this.loop = loop;
        this.catalog = catalog;
        catalog.onChange(() -> awaited.keySet().stream()
                .filter(this::hasEnded)
                .toList()
                .forEach(shard -> loop.execute(() -> answer(shard))));
    }

    /** Returns the map once it has the successors of a shard that has said {@code MOVED}, or after a while as it is. */
    public CompletableFuture<ShardMap> after(int shard) {
        if (hasEnded(shard)) {
            return completedFuture(catalog.shardMap());
        }
        return awaited.computeIfAbsent(shard, first -> {
            loop.schedule(PATIENCE_MICROS, () -> answer(shard));
            return new CompletableFuture<>();
        });
    }

    /** Returns whether this copy of the catalog has a shard. */
    public boolean exists(int shard) {
        return !catalog.replicasOf(shard).isEmpty();
    }

    /** Returns whether a shard has left the cluster with its history, or was lost with the catalog's past. */
    public CompletableFuture<Boolean> isGone(int shard) {
        if (exists(shard)) {
            return completedFuture(false);
        }
        if (refresh == null) { // Those who ask in one turn share it. It must begin after each of them has asked.
            refresh = completedFuture(null)
                    .thenComposeAsync(
                            now -> {
                                refresh = null;
                                return catalog.refresh();
                            },
                            loop);
        }
        return refresh.thenApply(current -> catalog.foundingShards() > 0 && !exists(shard));
    }

    private boolean hasEnded(int shard) {
        List<ShardRange> ranges = catalog.shardMap().ranges();
        ShardRange range = catalog.shardMap().range(shard);
        return range != null
                ? !range.isOpen()
                : !ranges.isEmpty()
                        && !exists(shard)
                        && shard < ranges.get(ranges.size() - 1).shard();
    }

    private void answer(int shard) {
        CompletableFuture<ShardMap> waiting = awaited.remove(shard);
        if (waiting != null) {
            waiting.complete(catalog.shardMap());
        }
    }
}
