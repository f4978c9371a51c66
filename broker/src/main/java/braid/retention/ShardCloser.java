package braid.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.CloseAllPast;
import braid.retention.RetentionProtocol.Silent;
import braid.shard.ShardProtocol.ClosePast;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Closes every shard past a stamp. Those who ask meanwhile share the next round. The catalog's leader does this for all nodes while
 * it answers, or every leader would need a link to every other. A shard that has ended unknown to this node does not count as closed.
 */
final class ShardCloser {
    private static final long PATIENCE_MICROS = 500_000;

    private final NodeContext context;

    /** By shard, a stamp that it is known to be past. */
    private final Map<Integer, Long> passed = new HashMap<>();

    private long wanted;
    private CompletableFuture<?> round = completedFuture(null);
    private @Nullable CompletableFuture<?> next;

    private ShardCloser(NodeContext context) {
        this.context = context;
    }

    static ShardCloser start(NodeContext context, Shards shards) {
        ShardCloser sync = new ShardCloser(context);
        shards.serve(
                CloseAllPast.class,
                (catalog, close) -> sync.fromHere(close.stamp()).thenApply(Silent::new));
        return sync;
    }

    /** Gives the shards that have not answered. */
    CompletableFuture<List<Integer>> closePast(long stamp) {
        CompletableFuture<Optional<Silent>> asked =
                context.leaders().call(new CloseAllPast(stamp)).thenApply(Optional::of);
        return Futures.within(context.loop(), 3 * PATIENCE_MICROS, asked, Optional.<Silent>empty())
                .thenCompose(answer ->
                        answer.isPresent() ? completedFuture(answer.get().shards()) : fromHere(stamp));
    }

    private CompletableFuture<List<Integer>> fromHere(long stamp) {
        wanted = Math.max(wanted, stamp);
        return nextRound().thenApply(done -> before(stamp));
    }

    private CompletableFuture<?> nextRound() {
        if (round.isDone()) {
            long stamp = wanted;
            round = Futures.all(
                    before(stamp).stream().map(shard -> close(shard, stamp)).toList());
            return round;
        }
        if (next == null) {
            next = round.thenCompose(done -> {
                next = null;
                return nextRound();
            });
        }
        return next;
    }

    private CompletableFuture<Long> close(int shard, long stamp) {
        CompletableFuture<Long> closed = context.leaders()
                .call(new ClosePast(shard, stamp))
                .thenApply(epoch -> passed.merge(shard, stamp, Math::max));
        return Futures.within(context.loop(), PATIENCE_MICROS, closed, 0L);
    }

    private List<Integer> before(long stamp) {
        return context.catalog().shardMap().now().shards().stream()
                .filter(shard -> passed.getOrDefault(shard, 0L) < stamp)
                .toList();
    }
}
