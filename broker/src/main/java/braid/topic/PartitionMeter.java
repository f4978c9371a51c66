package braid.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.history.History;
import braid.link.Futures;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.peer.NodeContext;
import braid.protocol.TopicAdminProtocol.MeasurePartitions;
import braid.protocol.TopicAdminProtocol.PartitionSize;
import braid.protocol.TopicAdminProtocol.PartitionSizes;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Estimates how much of a node's disk each Kafka partition takes. Partitions share their files, so each gets its table's bytes in
 * the ended files by its share of the changes there, and likewise a share of the open file.
 */
final class PartitionMeter {
    private PartitionMeter() {}

    /** Counts one partition at a time, since a count may read history. */
    static CompletableFuture<PartitionSizes> measure(NodeContext context, Shards shards, MeasurePartitions request) {
        context.leaders().requireRoom();
        Catalog catalog = context.catalog();
        List<PartitionSize> sizes = new ArrayList<>();
        CompletableFuture<?> done = Futures.all(shards.all().stream()
                .map(shard -> shard.logs().history().sizes().measure())
                .toList());
        for (String name : new LinkedHashSet<>(request.tables())) {
            Feed topic = catalog.feed(name);
            if (topic != null && topic.isTable()) {
                done = done.thenCompose(last -> addFrom(0, topic, context, shards, sizes));
            }
        }
        boolean takesReplicas = catalog.members().stream()
                .anyMatch(member -> member.node() == context.self() && member.takesReplicas());
        return done.thenCompose(
                        all -> context.host().calculator().submit(context.host().disk()::freeBytes))
                .thenApply(free -> new PartitionSizes(sizes, free, takesReplicas));
    }

    private static CompletableFuture<?> addFrom(
            int partition, Feed topic, NodeContext context, Shards shards, List<PartitionSize> sizes) {
        if (partition == topic.kafkaPartitions()) {
            return completedFuture(null);
        }
        List<CompletableFuture<Long>> parts = new ArrayList<>();
        topic.partitionsOfKafka(partition, context.catalog().shardMap()).forEach((id, set) -> {
            Shard shard = shards.get(id);
            if (shard != null) {
                parts.add(bytesOf(shard, topic.id(), set));
            }
        });
        return Futures.all(parts)
                .thenComposeAsync(
                        bytes -> {
                            if (!bytes.isEmpty()) {
                                sizes.add(new PartitionSize(
                                        topic.name(), partition, bytes.stream().reduce(0L, Long::sum)));
                            }
                            return addFrom(partition + 1, topic, context, shards, sizes);
                        },
                        context.loop());
    }

    private static CompletableFuture<Long> bytesOf(Shard shard, int table, PartitionSet set) {
        History history = shard.logs().history();
        long trimmed = history.trims().of(table);
        if (shard.logs().lastStampOf(table) <= trimmed) {
            return completedFuture(0L);
        }
        long openStart = history.latest().openStart();
        long inEndedFiles = history.sizes().bytesByTable().getOrDefault(table, 0L);
        return shareOf(inEndedFiles, shard, set, PartitionSet.ofTables(table), trimmed, openStart)
                .thenCombine(
                        shareOf(
                                history.openFileBytes(),
                                shard,
                                set,
                                PartitionSet.ALL,
                                openStart,
                                history.latest().through()),
                        Long::sum);
    }

    private static CompletableFuture<Long> shareOf(
            long bytes, Shard shard, PartitionSet part, PartitionSet whole, long after, long through) {
        Function<PartitionSet, CompletableFuture<Long>> count = set -> shard.logs()
                .countThrough(set, through)
                .thenCombine(shard.logs().countThrough(set, after), (all, earlier) -> all - earlier);
        return bytes == 0
                ? completedFuture(0L)
                : count.apply(part).thenCombine(count.apply(whole), (own, all) ->
                        (long) ((double) bytes * own / Math.max(1, all)));
    }
}
