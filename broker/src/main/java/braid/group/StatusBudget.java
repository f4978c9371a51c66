package braid.group;

import braid.host.Heap;
import braid.host.HeapShare;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.protocol.GroupProtocol.GroupStatus;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The memory that a node has for requests whose answer is a group's status, which holds a record and open questions for
 * each stream. Until the coordinator has said how many there are, a request counts as one for the widest feed. One that
 * finds no room waits, and is refused if none comes, before it has had any effect. Those of a flood come last.
 */
final class StatusBudget {

    /** What a stream takes while it is measured. */
    private static final int STREAM_BYTES = 4 << 10;

    private static final int MOST_STREAMS = 32_768;
    private static final int MOST_WAITING = 4_096;
    private static final long PATIENCE_MICROS = 3_000_000;
    private static final int RETRY_MILLIS = 500;

    private final Loop loop;
    private final Heap heap;
    private final ArrayDeque<CompletableFuture<Void>> single = new ArrayDeque<>();
    private final ArrayDeque<CompletableFuture<Void>> flooding = new ArrayDeque<>();
    private long streams;
    private boolean admitting;

    StatusBudget(Loop loop, Heap heap) {
        this.loop = loop;
        this.heap = heap;
    }

    /** Asks for a status once there is room, and has it measured. */
    CompletableFuture<GroupStatus> run(
            boolean ofAFlood,
            Supplier<CompletableFuture<GroupStatus>> ask,
            Function<GroupStatus, CompletableFuture<GroupStatus>> measure) {
        return reserve(ofAFlood ? flooding : single).thenCompose(reserved -> {
            int[] counted = {Limits.STREAMS};
            return CompletableFuture.completedFuture(null)
                    .thenCompose(now -> ask.get())
                    .thenCompose(status -> {
                        giveBack(counted[0] - status.streams().size());
                        counted[0] = status.streams().size();
                        return measure.apply(status);
                    })
                    .whenComplete((status, error) -> giveBack(counted[0]));
        });
    }

    private CompletableFuture<Void> reserve(ArrayDeque<CompletableFuture<Void>> waiting) {
        if (waiting.size() >= MOST_WAITING) {
            return CompletableFuture.failedFuture(refusal());
        }
        CompletableFuture<Void> turn = new CompletableFuture<>();
        waiting.add(turn);
        admit();
        if (turn.isDone()) {
            return turn;
        }
        Loop.Timer timer = loop.schedule(PATIENCE_MICROS, () -> {
            waiting.removeIf(turn::equals);
            turn.completeExceptionally(refusal());
        });
        return turn.whenComplete((reserved, error) -> timer.cancel());
    }

    private void giveBack(int count) {
        streams -= count;
        admit();
    }

    /** A request that fails at once gives its room back from inside this loop. */
    private void admit() {
        if (admitting) {
            return;
        }
        admitting = true;
        long mostStreams =
                Math.max(Limits.STREAMS, Math.min(MOST_STREAMS, HeapShare.LAG_FOR_REQUESTS.of(heap) / STREAM_BYTES));
        while (!(single.isEmpty() && flooding.isEmpty()) && streams + Limits.STREAMS <= mostStreams) {
            CompletableFuture<Void> next = (single.isEmpty() ? flooding : single).remove();
            streams += Limits.STREAMS;
            next.complete(null);
        }
        admitting = false;
    }

    private BraidException refusal() {
        return new BraidException(
                ErrorCode.OVERLOADED, "This node is measuring the lag of too many streams at once.", RETRY_MILLIS);
    }
}
