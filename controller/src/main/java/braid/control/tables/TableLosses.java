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
import braid.retention.RetentionProtocol.Part;
import braid.shard.ShardProtocol.Counted;
import braid.shard.time.ShardDates;
import java.util.ArrayList;
import java.util.Comparator;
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
                .thenCompose(now -> cutForSize(retention)
                        .thenCompose(cut -> askEach(shard ->
                                        olderThan(millis, context, shard).thenApply(old -> Math.max(old, cut)))
                                .thenCompose(through -> count(
                                        shard -> through.getOrDefault(shard, Stamps.NONE),
                                        through.values().stream()
                                                .filter(stamp -> stamp > Stamps.NONE)
                                                .mapToLong(
                                                        stamp -> catalog.dates().ageMillis(stamp, now))
                                                .reduce(millis, Math::min)))));
    }

    /** Returns the end of the newest file for which some node would have no room. New readers begin there in all shards. */
    private CompletableFuture<Long> cutForSize(TableRetention retention) {
        if (!retention.limitsSize()) {
            return CompletableFuture.completedFuture(Stamps.NONE);
        }
        return askEach(shard -> leaders.call(new MeasureTable(shard, table))).thenApply(sizes -> {
            Map<Integer, List<Part>> byNode = new HashMap<>();
            sizes.forEach((shard, size) -> catalog.replicasOf(shard)
                    .forEach(node -> byNode.computeIfAbsent(node, absent -> new ArrayList<>())
                            .addAll(size.parts())));
            return byNode.values().stream()
                    .mapToLong(parts -> newestBeyond(retention.bytes(), parts))
                    .reduce(Stamps.NONE, Math::max);
        });
    }

    private static long newestBeyond(long limitBytes, List<Part> parts) {
        parts.sort(Comparator.comparingLong(Part::end).reversed());
        long bytes = 0;
        for (Part part : parts) {
            bytes += part.bytes();
            if (bytes > limitBytes) {
                return part.end();
            }
        }
        return Stamps.NONE;
    }

    private CompletableFuture<Losses> count(IntToLongFunction throughInShard, long safeLagMillis) {
        return askEach(shard -> leaders.call(
                                new CountKept(shard, PartitionSet.ofTables(table), throughInShard.applyAsLong(shard)))
                        .thenApply(Counted::changes))
                .thenApply(counts ->
                        new Losses(counts.values().stream().reduce(0L, Long::sum), List.copyOf(silent), safeLagMillis));
    }

    private <T> CompletableFuture<Map<Integer, T>> askEach(Function<Integer, CompletableFuture<T>> question) {
        Map<Integer, T> answers = new TreeMap<>();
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
