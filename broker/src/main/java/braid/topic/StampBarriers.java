package braid.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.KafkaChecks.Reached;
import braid.protocol.KafkaChecks.StampBarrier;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Stamped;
import braid.topic.TopicProtocol.PeekShard;
import braid.topic.TopicProtocol.Peeked;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws a {@link StampBarrier} by closing every shard just past the highest stamp. Those who ask meanwhile share the next. */
final class StampBarriers {
    private static final long PATIENCE_MICROS = 1_000_000;

    /** A group stores these for each topic. In a further silent shard it takes every change for a newer one, and waits. */
    private static final int MAX_REACHED = 16;

    private final NodeContext context;
    private CompletableFuture<StampBarrier> last = completedFuture(StampBarrier.NONE);
    private @Nullable CompletableFuture<StampBarrier> next;

    StampBarriers(NodeContext context) {
        this.context = context;
    }

    CompletableFuture<StampBarrier> draw() {
        if (last.isDone()) {
            last = drawNow();
            return last;
        }
        if (next == null) {
            next = last.handle((line, failure) -> null).thenCompose(done -> {
                next = null;
                return draw();
            });
        }
        return next;
    }

    private CompletableFuture<StampBarrier> drawNow() {
        context.leaders().requireRoom();
        return Futures.all(closeAll(Stamps.NONE)).thenCompose(stamps -> {
            long highest = stamps.stream().mapToLong(Long::longValue).max().orElse(Stamps.NONE);
            if (highest == Stamps.NONE) {
                return Futures.refused(ErrorCode.UNAVAILABLE, "No shard has answered.");
            }
            long millis = Stamps.toMillis(highest) + 1;
            List<CompletableFuture<Long>> closed = closeAll(Stamps.ofMillis(millis));
            return Futures.all(IntStream.range(0, stamps.size())
                            .mapToObj(shard ->
                                    stamps.get(shard) == Stamps.NONE ? completedFuture(Stamps.NONE) : closed.get(shard))
                            .toList())
                    .thenCombine(
                            askSurvivors(stamps),
                            (answers, reached) -> new StampBarrier(millis, silentAmong(answers), reached));
        });
    }

    private CompletableFuture<List<Reached>> askSurvivors(List<Long> stamps) {
        return Futures.all(IntStream.range(0, stamps.size())
                .filter(shard -> stamps.get(shard) == Stamps.NONE)
                .limit(MAX_REACHED)
                .mapToObj(shard -> ReplicaQueries.askReplicas(
                                context, new PeekShard(shard, PartitionSet.NONE, List.of()))
                        .thenApply(best ->
                                new Reached(shard, best.map(Peeked::closedStamp).orElse(Stamps.NONE))))
                .toList());
    }

    private static long silentAmong(List<Long> stamps) {
        return IntStream.range(0, stamps.size())
                .filter(shard -> stamps.get(shard) == Stamps.NONE)
                .mapToLong(StampBarrier::bitOf)
                .reduce(0, (one, other) -> one | other);
    }

    /** Returns each shard's stamp, or none if it is silent. */
    private List<CompletableFuture<Long>> closeAll(long stamp) {
        return IntStream.range(0, context.catalog().foundingShards())
                .mapToObj(shard -> Futures.within(
                        context.loop(),
                        PATIENCE_MICROS,
                        context.leaders().call(new Close(shard, stamp)).thenApply(Stamped::stamp),
                        Stamps.NONE))
                .toList();
    }
}
