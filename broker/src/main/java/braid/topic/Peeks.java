package braid.topic;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.KafkaChecks.History;
import braid.protocol.KafkaChecks.PeekHistory;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.topic.TopicProtocol.PeekShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers {@link PeekHistory} from whichever replicas are left. What one has applied is committed, with or without a leader. */
final class Peeks {
    private static final long PATIENCE_MICROS = 500_000;

    private Peeks() {}

    static CompletableFuture<History> ofStream(NodeContext context, PeekHistory request) {
        context.leaders().requireRoom();
        long stamp = Stamps.ofMillis(Math.max(1, request.millis())) - 1;
        return context.catalog()
                .requireFeed(request.feed())
                .thenCompose(feed -> {
                    if (request.stream() < 0
                            || request.stream() >= feed.layouts().get(0).streams()) {
                        throw new BraidException(ErrorCode.NOT_FOUND, "The feed has no such stream.");
                    }
                    List<CompletableFuture<List<Boolean>>> shards = new ArrayList<>();
                    feed.partitionsOf(request.stream(), feed.layouts().get(0))
                            .forEach(
                                    (shard, set) -> shards.add(askReplicas(context, new PeekShard(shard, set, stamp))));
                    return Futures.all(shards);
                })
                .thenApply(shards -> {
                    boolean exists = shards.stream().anyMatch(answers -> answers.contains(true));
                    if (!exists && shards.stream().anyMatch(List::isEmpty)) {
                        throw new BraidException(ErrorCode.UNAVAILABLE, "No replica of a shard has answered.");
                    }
                    return new History(exists);
                });
    }

    static CompletableFuture<History> ofReplica(Shards shards, PeekShard request) {
        Shard shard = shards.get(request.shard());
        if (shard == null || !shard.replica().isTrusted()) {
            return Futures.refused(
                    ErrorCode.UNAVAILABLE, "This node has no sound copy of shard " + request.shard() + ".");
        }
        return shard.logs()
                .countThrough(request.partitions(), Math.min(request.stamp(), shard.closedStamp()))
                .thenApply(changes -> new History(changes > 0));
    }

    private static CompletableFuture<List<Boolean>> askReplicas(NodeContext context, PeekShard request) {
        return Futures.all(context.catalog().replicasOf(request.shard()).stream()
                        .map(node -> Futures.within(
                                context.loop(),
                                PATIENCE_MICROS,
                                context.peers().call(node, request).thenApply(found -> Optional.of(found.exists())),
                                Optional.<Boolean>empty()))
                        .toList())
                .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
    }
}
