package braid.shard.loss;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.ShardProtocol.ReadSessionStart;
import braid.shard.move.MoveProtocol;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks shards whether they still have what they saved a while ago. This node's catalog cannot tell: the node may have been
 * paused or cut off during a forced recovery. Owned by the node's loop.
 */
public final class Confirmations {
    /** A shard cannot lose its majority, be seen to, and be recovered by force in less time. */
    public static final long FRESH_MICROS = 1_000_000;

    private final NodeContext context;

    /** By shard, the question that is out, and the one that all who have come since will share. */
    private final Map<Integer, CompletableFuture<Integer>> asked = new HashMap<>();

    private final Map<Integer, CompletableFuture<Integer>> next = new HashMap<>();

    public Confirmations(NodeContext context) {
        this.context = context;
    }

    /** Returns the refusal that takes the place of an acknowledgement. */
    public static BraidException doubt() {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "A shard was recovered by force during this write, so a part that was saved may be lost.");
    }

    /** Completes once each shard has shown a majority whose leader knows of no recovery but this node's first so many. */
    public CompletableFuture<Void> confirm(BitSet shards, int recoveries) {
        return Futures.all(shards.stream().mapToObj(this::lastRecoveryKnownTo).toList())
                .thenAccept(checksums -> {
                    if (checksums.stream().anyMatch(last -> LossJudge.isNews(last, recoveries, context.catalog()))) {
                        throw doubt();
                    }
                });
    }

    private CompletableFuture<Integer> lastRecoveryKnownTo(int shard) {
        CompletableFuture<Integer> answer = next.computeIfAbsent(shard, absent -> new CompletableFuture<>());
        askIfDue(shard);
        return answer;
    }

    private void askIfDue(int shard) {
        CompletableFuture<Integer> answer = asked.containsKey(shard) ? null : next.remove(shard);
        if (answer == null) {
            return;
        }
        asked.put(shard, answer);
        Futures.whenDone(
                context.loop(),
                context.leaders()
                        .call(new MoveProtocol.CloseLog(shard, Stamps.NONE))
                        .thenCompose(closed -> context.leaders().call(new ReadSessionStart(shard)))
                        .whenComplete((opened, failure) -> {
                            asked.remove(shard);
                            askIfDue(shard);
                        }),
                opened -> answer.complete(opened.lastRecovery()),
                answer::completeExceptionally);
    }
}
