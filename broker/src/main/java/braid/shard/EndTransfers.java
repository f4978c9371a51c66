package braid.shard;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Position;
import braid.peer.Leaders;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link EndTransfer}s to a successor's leader in one term. Another leader does not know what its log has, and starts again. */
final class EndTransfers {
    private final Shard successor;
    private final Leaders leaders;
    private final long from;
    private final long to;
    private final long term;
    private final Map<Integer, EndTransfer> byGiver = new HashMap<>();
    private @Nullable CompletableFuture<?> ahead;

    EndTransfers(Shard successor, Leaders leaders, long from, long to) {
        this.successor = successor;
        this.leaders = leaders;
        this.from = from;
        this.to = to;
        this.term = successor.replica().term();
    }

    boolean isOutdated() {
        return !successor.replica().isLeader() || successor.replica().term() != term;
    }

    /** Those who ask again share the work. */
    CompletableFuture<?> takeAhead(List<Integer> givers) {
        if (ahead == null || ahead.isCompletedExceptionally()) {
            ahead = CompletableFuture.allOf(
                    givers.stream().map(giver -> from(giver).takeAhead()).toArray(CompletableFuture<?>[]::new));
        }
        return ahead;
    }

    /** Returns the ends that the successor's log still lacks, in stream order. */
    CompletableFuture<List<Position>> takeRest(List<Integer> givers) {
        return Futures.all(givers.stream().map(giver -> from(giver).takeRest()).toList())
                .thenApply(
                        rests -> rests.stream().flatMap(List::stream).sorted().toList());
    }

    void requireCurrent() {
        if (isOutdated()) {
            throw new BraidException(ErrorCode.NOT_LEADER, "Shard " + successor.id() + " has had an election.", 10);
        }
    }

    private EndTransfer from(int giver) {
        return byGiver.computeIfAbsent(giver, first -> new EndTransfer(successor, leaders, giver, from, to));
    }
}
