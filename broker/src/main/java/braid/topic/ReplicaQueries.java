package braid.topic;

import static java.util.Objects.requireNonNull;

import braid.catalog.OffsetBases;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.ShardMap;
import braid.model.ShardRange;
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
            if (request.stream() < 0 || request.stream() >= feed.kafkaPartitions()) {
                throw new BraidException(ErrorCode.NOT_FOUND, "The feed has no such stream.");
            }
            ShardMap map = context.catalog().shardMap();
            long base =
                    OffsetBases.of(context.catalog(), feed, request.stream()).last();
            List<CompletableFuture<Optional<History>>> shards = new ArrayList<>();
            feed.partitionsOfKafka(request.stream(), map)
                    .forEach((shard, set) -> shards.add(ofShard(context, map, shard, set, stamp, request.line())));
            return Futures.all(shards).thenApply(answers -> historyOf(answers, request.line(), base));
        });
    }

    /** A shard's counts go on from its predecessors', so only an open one's adds to the end. One that follows a silent shard is as unsure. */
    private static CompletableFuture<Optional<History>> ofShard(
            NodeContext context, ShardMap map, int shard, PartitionSet set, long lastBeforeLine, StampBarrier line) {
        ShardRange range = requireNonNull(map.range(shard));
        long lowest = map.before(shard).isEmpty() ? Stamps.NONE : range.since();
        long sureThrough = map.before(shard).stream()
                .mapToLong(earlier -> line.stampIfSilent(earlier.shard()))
                .reduce(line.stampIfSilent(shard), Math::min);
        return askReplicas(
                        context,
                        new PeekShard(
                                shard,
                                set,
                                List.of(
                                        Math.max(lowest, lastBeforeLine),
                                        Math.max(lowest, sureThrough),
                                        Long.MAX_VALUE)))
                .thenApply(answer -> answer.map(Peeked::changes)
                        .map(counts -> new History(
                                lastBeforeLine >= lowest && counts.get(0) > 0,
                                counts.get(2) > counts.get(1),
                                range.isOpen() ? counts.get(2) : 0)));
    }

    private static History historyOf(List<Optional<History>> shards, StampBarrier line, long base) {
        List<History> answers = shards.stream().flatMap(Optional::stream).toList();
        boolean isWhole = answers.size() == shards.size();
        boolean exists = answers.stream().anyMatch(History::exists);
        if (!exists && !isWhole) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "No replica of a shard has answered.");
        }
        return new History(
                exists,
                answers.stream().anyMatch(History::hasNewer) || (!isWhole && line.silentShards() != 0),
                base + answers.stream().mapToLong(History::endOffset).sum());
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
