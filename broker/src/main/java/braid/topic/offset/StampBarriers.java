package braid.topic.offset;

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
import braid.topic.broker.TopicProtocol.PeekShard;
import braid.topic.broker.TopicProtocol.Peeked;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws a {@link StampBarrier} by closing every shard just past the highest stamp. Those who ask meanwhile share the next. */
public final class StampBarriers {
    private static final long PATIENCE_MICROS = 1_000_000;

    /** A group stores these for each topic. In a further silent shard it takes every change for a newer one, and waits. */
    private static final int MAX_REACHED = 16;

    private final NodeContext context;
    private CompletableFuture<StampBarrier> last = completedFuture(StampBarrier.NONE);
    private @Nullable CompletableFuture<StampBarrier> next;

    public StampBarriers(NodeContext context) {
        this.context = context;
    }

    public CompletableFuture<StampBarrier> draw() {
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
        return context.leaders().acrossMoves(map -> drawIn(map.now().shards()));
    }

    private CompletableFuture<StampBarrier> drawIn(List<Integer> shards) {
        return Futures.all(closeAll(shards, Stamps.NONE)).thenCompose(stamps -> {
            long highest = stamps.stream().mapToLong(Long::longValue).max().orElse(Stamps.NONE);
            if (highest == Stamps.NONE) {
                return Futures.refused(ErrorCode.UNAVAILABLE, "No shard has answered.");
            }
            long millis = Stamps.toMillis(highest) + 1;
            List<CompletableFuture<Long>> closed = closeAll(shards, Stamps.ofMillis(millis));
            return Futures.all(IntStream.range(0, stamps.size())
                            .mapToObj(i -> stamps.get(i) == Stamps.NONE ? completedFuture(Stamps.NONE) : closed.get(i))
                            .toList())
                    .thenCombine(
                            askSurvivors(silentAmong(shards, stamps)),
                            (answers, reached) -> new StampBarrier(
                                    millis,
                                    silentAmong(shards, answers)
                                            .mapToLong(StampBarrier::bitOf)
                                            .reduce(0, (one, other) -> one | other),
                                    reached));
        });
    }

    private CompletableFuture<List<Reached>> askSurvivors(IntStream silent) {
        return Futures.all(silent.limit(MAX_REACHED)
                .mapToObj(shard -> ReplicaQueries.askReplicas(
                                context, new PeekShard(shard, PartitionSet.NONE, List.of()))
                        .thenApply(best ->
                                new Reached(shard, best.map(Peeked::closedStamp).orElse(Stamps.NONE))))
                .toList());
    }

    private static IntStream silentAmong(List<Integer> shards, List<Long> stamps) {
        return IntStream.range(0, stamps.size())
                .filter(i -> stamps.get(i) == Stamps.NONE)
                .map(shards::get);
    }

    /** Returns each shard's stamp, or none if it is silent. One that has ended is not silent, since others take its writes. */
    private List<CompletableFuture<Long>> closeAll(List<Integer> shards, long stamp) {
        return shards.stream()
                .map(shard -> {
                    CompletableFuture<Long> closed =
                            context.leaders().call(new Close(shard, stamp)).thenApply(Stamped::stamp);
                    return Futures.within(context.loop(), PATIENCE_MICROS, closed, Stamps.NONE)
                            .thenCompose(found -> closed.isDone() ? closed : completedFuture(found))
                            .exceptionallyCompose(error ->
                                    Futures.isRefusal(error, ErrorCode.MOVED) ? closed : completedFuture(Stamps.NONE));
                })
                .toList();
    }
}
