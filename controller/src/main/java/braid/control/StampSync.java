package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Schema;
import braid.link.Futures;
import braid.metadata.Editor;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.peer.ToShard;
import braid.shard.ShardProtocol.ReadClosedStamp;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.shard.move.MoveProtocol.CloseLog;
import braid.shard.time.DateProtocol.SpreadShifts;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * On the catalog's leader: keeps the shards' stamps in step. It tells all nodes of any shard's shifts, and now and then
 * closes every shard at the highest stamp of any.
 *
 * <p>A Kafka partition begins after the last trimmed change of any of its shards, since its offsets are dense. So what
 * sorts before a change must not be much younger than it, which without this would depend on the leaders' clocks.
 */
final class StampSync {
    private static final int ROUNDS_PER_RETENTION = 100;
    private static final long LOOK_MICROS = 1_000_000;

    private final NodeContext context;
    private long lastRoundMicros;

    StampSync(NodeContext context) {
        this.context = context;
        this.lastRoundMicros = context.loop().nowMicros();
    }

    void start(Editor editor, Shards shards) {
        editor.whileLeading(LOOK_MICROS, this::roundIfDue);
        shards.serve(
                SpreadShifts.class,
                (own, request) -> editor.edit(draft -> {
                    if (context.catalog().hasUnspreadShifts()) {
                        draft.put(Schema.DATES, Schema.HEARD, context.catalog().dates());
                    }
                }));
    }

    private CompletableFuture<?> roundIfDue() {
        long now = context.loop().nowMicros();
        if ((now - lastRoundMicros) / 1000 < context.catalog().retentionMillis() / ROUNDS_PER_RETENTION) {
            return completedFuture(null);
        }
        lastRoundMicros = now;
        List<Integer> shards = context.catalog().shardIds();
        return Futures.all(shards.stream()
                        .map(shard -> ask(new ReadClosedStamp(shard)))
                        .toList())
                .thenCompose(closed -> closeAtHighest(shards, closed));
    }

    private CompletableFuture<List<Long>> closeAtHighest(List<Integer> shards, List<Long> closed) {
        long highest = Collections.max(closed);
        return Futures.all(IntStream.range(0, closed.size())
                .filter(i -> closed.get(i) != Stamps.NONE && closed.get(i) < highest)
                .mapToObj(i -> ask(new CloseLog(shards.get(i), highest)))
                .toList());
    }

    /** A shard that does not answer is left for the next round. */
    private CompletableFuture<Long> ask(ToShard<Stamped> request) {
        return context.leaders().call(request).handle((answer, down) -> answer == null ? Stamps.NONE : answer.stamp());
    }
}
