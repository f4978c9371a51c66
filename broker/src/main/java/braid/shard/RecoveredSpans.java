package braid.shard;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.RecoveredRanges;
import braid.link.Futures;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.ReadProtocol.FindRecovered;
import braid.protocol.ReadProtocol.Recovered;
import braid.shard.ShardProtocol.EraBounds;
import braid.shard.ShardProtocol.ReadEras;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Says which of the present changes are older than a log that was given up, and which are newer. A put of salvaged changes asks.
 * They are newer from the first of these on: a later era of that shard, a restore that the log's node had not heard of, and the shard's end.
 */
final class RecoveredSpans {
    private static final EraBounds RETIRED = new EraBounds(Stamps.NONE, Long.MAX_VALUE, Stamps.NONE);

    private RecoveredSpans() {}

    static void serve(Shards shards, NodeContext context) {
        context.dispatcher().serve(FindRecovered.class, (link, question) -> find(context, question));
        shards.serve(
                ReadEras.class,
                (shard, read) -> shard.close(Stamps.NONE)
                        .thenApply(closed -> new EraBounds(
                                Math.min(shard.eras().last().stamp() - 1, closed),
                                shard.eras().startAfter(read.era()) - 1,
                                Math.min(TermIds.of(shard).endOfTerm(read.termId()), closed))));
    }

    private static CompletableFuture<Recovered> find(NodeContext context, FindRecovered question) {
        Catalog catalog = context.catalog();
        int founding = question.foundingShard();
        require(founding >= 0 && founding < catalog.foundingShards(), "There is no shard %d.", founding);
        ShardRange slots = ShardRange.founding(founding);
        Map<ShardRange, EraBounds> logs = new LinkedHashMap<>();
        return catalog.refresh()
                .thenCompose(fresh -> Futures.all(RecoveredRanges.rangesEver(catalog).stream()
                        .filter(range -> range.overlaps(slots.from(), slots.to()))
                        .map(range ->
                                erasOf(range.shard(), question, context).thenAccept(eras -> logs.put(range, eras)))
                        .toList()))
                .thenApply(all -> answer(question, logs, catalog));
    }

    private static CompletableFuture<EraBounds> erasOf(int shard, FindRecovered question, NodeContext context) {
        return context.catalog().shardMap().range(shard) == null
                ? completedFuture(RETIRED)
                : context.leaders().call(new ReadEras(shard, question.era(), question.termId()));
    }

    /** Takes all shards that have had any of the slots. The log's own is not among them if the catalog has lost its move. */
    private static Recovered answer(FindRecovered question, Map<ShardRange, EraBounds> logs, Catalog catalog) {
        List<Recovery> all = catalog.recoveries();
        int heardOf = catalog.recoveriesThrough(question.checksum());
        List<Recovery> since = all.subList(Math.max(0, heardOf), all.size());
        long keptThrough = Recovery.SPARED;
        long lastBreak = Stamps.NONE;
        long firstBreak = Long.MAX_VALUE;
        long termEnd = Stamps.NONE;
        for (Map.Entry<ShardRange, EraBounds> log : logs.entrySet()) {
            int shard = log.getKey().shard();
            EraBounds eras = log.getValue();
            keptThrough = Math.min(keptThrough, leastKept(since.stream(), shard));
            // A restore begins no era, and keeps the log up to its own stamp.
            long keptByLast = Recovery.concerning(List.of(shard), all).stream()
                    .mapToLong(recovery -> recovery.keptIn(shard))
                    .reduce(Stamps.NONE, (earlier, later) -> later);
            lastBreak = Math.max(lastBreak, Math.max(keptByLast, eras.beforeLast()));
            if (shard == question.shard()) {
                long restored = leastKept(since.stream().filter(each -> heardOf >= 0 && each.isRestore()), shard);
                firstBreak = Math.min(
                        Math.min(eras.beforeNext(), restored), log.getKey().until());
                termEnd = eras.termEnd();
            }
        }
        return new Recovered(keptThrough, Math.min(firstBreak, lastBreak), termEnd);
    }

    private static long leastKept(Stream<Recovery> recoveries, int shard) {
        return recoveries.mapToLong(recovery -> recovery.keptIn(shard)).min().orElse(Recovery.SPARED);
    }
}
