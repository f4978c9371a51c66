package braid.control.tables;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableRetention;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.retention.ReplicaAges;
import braid.retention.RetentionProtocol.CountKept;
import braid.retention.RetentionProtocol.MeasureTable;
import braid.retention.RetentionProtocol.TableSize;
import braid.shard.ShardProtocol.Counted;
import braid.shard.time.ShardDates;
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
public final class TableLosses {
    /** So many changes would go, and none that is younger than {@code safeLagMillis}. */
    record Losses(long changes, List<Integer> uncountedShards, long safeLagMillis) {
        static final Losses NONE = new Losses(0, List.of(), Long.MAX_VALUE);
    }

    private final NodeContext context;
    private final Leaders leaders;
    private final Catalog catalog;
    private final int table;

    private final Set<Integer> silent = new TreeSet<>();

    TableLosses(NodeContext context, int table) {
        this.context = context;
        this.leaders = context.leaders();
        this.catalog = context.catalog();
        this.table = table;
    }

    /** Finds the end of the files that a trim by age would drop, or of the changes that are dated as old and will follow with theirs. */
    public static CompletableFuture<Long> olderThan(long millis, NodeContext context, int shard) {
        long now = context.clock().millis();
        return ShardDates.of(context, List.of(shard))
                .thenApply(own -> ShardDates.least(own, dates -> dates.firstStampAt(Math.max(0, now - millis), now)))
                .thenCombine(ReplicaAges.olderThan(millis, context, shard), Math::max);
    }

    CompletableFuture<Losses> byDrop() {
        return count(shard -> Long.MAX_VALUE, 0);
    }

    CompletableFuture<Losses> under(TableRetention retention) {
        long millis = retention.millisUnder(catalog.retentionMillis());
        return context.clock()
                .compare()
                .thenCompose(now -> cutsForSize(retention)
                        .thenCompose(cuts -> askEach(shard -> olderThan(millis, context, shard)
                                        .thenApply(old -> Math.max(old, cuts.getOrDefault(shard, Stamps.NONE))))
                                .thenCompose(through -> count(
                                        shard -> through.getOrDefault(shard, Stamps.NONE),
                                        through.values().stream()
                                                .filter(stamp -> stamp > Stamps.NONE)
                                                .mapToLong(
                                                        stamp -> catalog.dates().ageMillis(stamp, now))
                                                .reduce(millis, Math::min)))));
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
        return Futures.all(catalog.shardIds().stream()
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
