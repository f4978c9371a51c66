package braid.shard.time;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.Dates;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.Shards;
import braid.shard.time.DateProtocol.DatesRead;
import braid.shard.time.DateProtocol.ReadDates;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Fetches the dates of some shards, by which a time is looked for in them. */
public final class ShardDates {
    private ShardDates() {}

    /**
     * Returns them by shard. A shard's lead only grows, so dates that are out of date lead to too early a stamp, never to
     * too late a one. To avoid even that, all shards first take the latest shift that any of them has.
     */
    public static CompletableFuture<Map<Integer, Dates>> of(NodeContext context, Collection<Integer> shards) {
        Catalog catalog = context.catalog();
        Dates known = catalog.dates();
        Map<Integer, Dates> all = new TreeMap<>();
        return Futures.all(shards.stream()
                        .map(shard -> context.leaders()
                                .call(new ReadDates(shard))
                                .thenAccept(read -> all.put(shard, read.dates())))
                        .toList())
                .thenCompose(read ->
                        catalog.dates().leadMillis() > known.leadMillis() ? of(context, shards) : completedFuture(all));
    }

    /** Returns the least of the stamps that the shards' dates give, or {@link Stamps#NONE} for no shard. */
    public static long least(Map<Integer, Dates> byShard, ToLongFunction<Dates> stampBy) {
        return byShard.values().stream().mapToLong(stampBy).min().orElse(Stamps.NONE);
    }

    public static void serve(Shards shards) {
        shards.serve(
                ReadDates.class,
                (shard, request) -> (shard.lacksAShift() ? shard.close(Stamps.NONE) : completedFuture(Stamps.NONE))
                        .thenApply(closed -> new DatesRead(shard.dates())));
    }
}
