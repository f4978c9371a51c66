package braid.topic;

import braid.catalog.OffsetBases;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.SlotShards;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.KafkaChecks.History;
import braid.protocol.KafkaChecks.PeekHistory;
import braid.protocol.KafkaChecks.StampBarrier;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.topic.TopicProtocol.PeekShard;
import braid.topic.TopicProtocol.Peeked;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers {@link PeekHistory} from whichever replicas are left. What one has applied is committed, with or without a leader. */
final class ReplicaQueries {
    private static final long PATIENCE_MICROS = 500_000;

    private ReplicaQueries() {}

    static CompletableFuture<History> ofStream(NodeContext context, PeekHistory request) {
        context.leaders().requireRoom();
        long stamp = Stamps.ofMillis(Math.max(1, request.line().millis())) - 1;
        return context.catalog().requireFeed(request.feed()).thenCompose(feed -> {
            if (request.stream() < 0
                    || request.stream() >= feed.layouts().get(0).streams()) {
                throw new BraidException(ErrorCode.NOT_FOUND, "The feed has no such stream.");
            }
            var partitions = feed.partitionsOf(request.stream(), feed.layouts().get(0), SlotShards.FOUNDING);
            long base =
                    OffsetBases.of(context.catalog(), feed, partitions.keySet()).last();
            List<CompletableFuture<Optional<Peeked>>> shards = new ArrayList<>();
            partitions.forEach((shard, set) -> shards.add(askReplicas(
                    context,
                    new PeekShard(shard, set, List.of(stamp, request.line().stampIfSilent(shard), Long.MAX_VALUE)))));
            return Futures.all(shards).thenApply(answers -> historyOf(answers, request.line(), base));
        });
    }

    private static History historyOf(List<Optional<Peeked>> shards, StampBarrier line, long base) {
        boolean isWhole = shards.stream().allMatch(Optional::isPresent);
        long beforeLine = sum(shards, 0);
        long notNewer = sum(shards, 1);
        long all = sum(shards, 2);
        if (beforeLine == 0 && !isWhole) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "No replica of a shard has answered.");
        }
        return new History(beforeLine > 0, all > notNewer || (!isWhole && line.silentShards() != 0), base + all);
    }

    private static long sum(List<Optional<Peeked>> shards, int stamp) {
        return shards.stream()
                .flatMap(Optional::stream)
                .mapToLong(shard -> shard.changes().get(stamp))
                .sum();
    }

    static CompletableFuture<Peeked> ofReplica(Shards shards, PeekShard request) {
        Shard shard = shards.get(request.shard());
        if (shard == null || !shard.replica().isTrusted()) {
            return Futures.refused(
                    ErrorCode.UNAVAILABLE, "This node has no sound copy of shard " + request.shard() + ".");
        }
        long closed = shard.closedStamp();
        return Futures.all(request.stamps().stream()
                        .map(stamp -> shard.logs().countThrough(request.partitions(), Math.min(stamp, closed)))
                        .toList())
                .thenApply(changes -> new Peeked(changes, closed));
    }

    /** Returns the answer of the replica that has come furthest. */
    static CompletableFuture<Optional<Peeked>> askReplicas(NodeContext context, PeekShard request) {
        return Futures.all(context.catalog().replicasOf(request.shard()).stream()
                        .map(node -> Futures.within(
                                context.loop(),
                                PATIENCE_MICROS,
                                context.peers().call(node, request).thenApply(Optional::of),
                                Optional.<Peeked>empty()))
                        .toList())
                .thenApply(answers ->
                        answers.stream().flatMap(Optional::stream).max(Comparator.comparingLong(Peeked::closedStamp)));
    }
}
