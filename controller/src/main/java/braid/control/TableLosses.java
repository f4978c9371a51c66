package braid.control;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableRetention;
import braid.peer.Leaders;
import braid.retention.RetentionProtocol.CountKept;
import braid.retention.RetentionProtocol.MeasureTable;
import braid.retention.RetentionProtocol.TableSize;
import braid.shard.ShardProtocol.Counted;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;

/** Asks the shards what a table would lose by a shorter retention or a drop. A shard that is down goes uncounted. */
final class TableLosses {
    /** So many changes would go, and none that is younger than {@code safeLagMillis}. */
    record Losses(long changes, List<Integer> uncountedShards, long safeLagMillis) {
        static final Losses NONE = new Losses(0, List.of(), Long.MAX_VALUE);
    }

    private final Leaders leaders;
    private final Catalog catalog;
    private final int table;
    private final long nowMillis;
    private final List<Integer> shards;
    private final Set<Integer> silent = new TreeSet<>();

    TableLosses(Leaders leaders, Catalog catalog, int table, long nowMillis) {
        this.leaders = leaders;
        this.catalog = catalog;
        this.table = table;
        this.nowMillis = nowMillis;
        this.shards = List.copyOf(catalog.shardIds());
    }

    CompletableFuture<Losses> byDrop() {
        return count(shard -> Long.MAX_VALUE, 0);
    }

    CompletableFuture<Losses> under(TableRetention retention) {
        long millis = retention.millisUnder(catalog.retentionMillis());
        long tooOld = catalog.dates().firstStampAt(Math.max(0, nowMillis - millis), nowMillis);
        return cutsForSize(retention).thenCompose(cuts -> {
            long newest = cuts.values().stream().reduce(Stamps.NONE, Math::max);
            return count(
                    shard -> Math.max(tooOld, cuts.getOrDefault(shard, Stamps.NONE)),
                    newest > tooOld ? catalog.dates().ageMillis(newest, nowMillis) : millis);
        });
    }

    /** Returns by shard how far it would trim, if each lost the part by which the fullest node is over. */
    private CompletableFuture<Map<Integer, Long>> cutsForSize(TableRetention retention) {
        if (!retention.limitsSize()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return askEach(shard -> leaders.call(new MeasureTable(shard, table, Long.MAX_VALUE))
                        .thenApply(TableSize::bytes))
                .thenCompose(sizes -> {
                    Map<Integer, Long> byNode = new HashMap<>();
                    sizes.forEach((shard, bytes) ->
                            catalog.replicasOf(shard).forEach(node -> byNode.merge(node, bytes, Long::sum)));
                    double kept = (double) retention.bytes()
                            / byNode.values().stream().reduce(1L, Math::max);
                    return askEach(shard -> leaders.call(
                                    new MeasureTable(shard, table, (long) (kept * sizes.getOrDefault(shard, 0L))))
                            .thenApply(TableSize::excessThrough));
                });
    }

    private CompletableFuture<Losses> count(IntToLongFunction throughInShard, long safeLagMillis) {
        return askEach(shard -> leaders.call(
                                new CountKept(shard, PartitionSet.ofTables(table), throughInShard.applyAsLong(shard)))
                        .thenApply(Counted::changes))
                .thenApply(counts ->
                        new Losses(counts.values().stream().reduce(0L, Long::sum), List.copyOf(silent), safeLagMillis));
    }

    private CompletableFuture<Map<Integer, Long>> askEach(Function<Integer, CompletableFuture<Long>> question) {
        Map<Integer, Long> answers = new TreeMap<>();
        return Futures.all(shards.stream()
                        .filter(shard -> !silent.contains(shard))
                        .map(shard -> question.apply(shard)
                                .thenAccept(answer -> answers.put(shard, answer))
                                .exceptionally(down -> {
                                    silent.add(shard);
                                    return null;
                                }))
                        .toList())
                .thenApply(all -> answers);
    }
}
