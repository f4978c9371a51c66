package braid.shard;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.RecoveredRanges;
import braid.link.Futures;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.ReadProtocol.FindRecovered;
import braid.protocol.ReadProtocol.Recovered;
import braid.shard.ShardProtocol.ReadEraStart;
import braid.shard.ShardProtocol.Stamped;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Says which part of a shard's log is older than its recoveries, and which is newer. A put of salvaged changes asks. */
final class RecoveredSpans {
    private RecoveredSpans() {}

    static void serve(Shards shards, NodeContext context) {
        context.dispatcher().serve(FindRecovered.class, (link, question) -> find(context, question));
        shards.serve(
                ReadEraStart.class,
                (shard, read) -> shard.close(Stamps.NONE)
                        .thenApply(
                                closed -> new Stamped(Math.min(shard.eraStart().stamp(), closed + 1))));
    }

    private static CompletableFuture<Recovered> find(NodeContext context, FindRecovered question) {
        Catalog catalog = context.catalog();
        int shard = question.shard();
        require(shard >= 0 && shard < catalog.foundingShards(), "There is no shard %d.", shard);
        return catalog.refresh()
                .thenCompose(fresh -> Futures.all(shardsEverIn(ShardRange.founding(shard), catalog).stream()
                        .map(each -> findIn(each, question.checksum(), context))
                        .toList()))
                .thenApply(all -> new Recovered(
                        all.stream().mapToLong(Recovered::keptThrough).min().orElseThrow(),
                        all.stream().mapToLong(Recovered::recoveredAt).max().orElseThrow()));
    }

    /** A question names a founding shard, and the answer holds for all that have had any of its slots. */
    private static Set<Integer> shardsEverIn(ShardRange slots, Catalog catalog) {
        Set<Integer> shards = new TreeSet<>();
        RecoveredRanges.shardsEver(catalog).forEachIn(slots.from(), slots.to(), (shard, from, to) -> shards.add(shard));
        return shards;
    }

    private static CompletableFuture<Recovered> findIn(int shard, int checksum, NodeContext context) {
        Catalog catalog = context.catalog();
        CompletableFuture<Stamped> asked = catalog.shardMap().range(shard) == null
                ? completedFuture(new Stamped(Stamps.NONE))
                : context.leaders().call(new ReadEraStart(shard));
        return asked.thenApply(eraStart -> {
            List<Catalog.Recovery> all = catalog.recoveries();
            long keptThrough = all.stream()
                    .skip(Math.max(0, catalog.recoveriesThrough(checksum)))
                    .mapToLong(recovery -> recovery.keptIn(shard))
                    .min()
                    .orElse(Catalog.Recovery.SPARED);
            // A restore begins no era, and keeps the log up to its own stamp.
            long keptByLast = Catalog.Recovery.concerning(List.of(shard), all).stream()
                    .mapToLong(recovery -> recovery.keptIn(shard))
                    .reduce(Stamps.NONE, (earlier, later) -> later);
            return new Recovered(keptThrough, Math.max(keptByLast, eraStart.stamp() - 1));
        });
    }
}
