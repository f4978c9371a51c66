package braid.history;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Gives a worker only as many reads as there is room for. What it has read piles up while the loop is busy. */
final class ReadLane {
    /** A read takes at least one entry, however little was asked for. */
    private static final int READ_BYTES = 1 << 20;

    private final WatchedWorker worker;
    private final LongSupplier roomBytes;
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private int underWay;

    ReadLane(WatchedWorker worker, LongSupplier roomBytes) {
        this.worker = worker;
        this.roomBytes = roomBytes;
    }

    boolean isHung() {
        return worker.isHung();
    }

    <T> CompletableFuture<T> submit(Supplier<T> read) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        waiting.add(turn);
        giveTurns();
        return turn.thenCompose(come -> worker.submit(read::get)).whenComplete((result, error) -> {
            underWay--;
            giveTurns();
        });
    }

    private void giveTurns() {
        while (!waiting.isEmpty() && underWay < Math.max(1, roomBytes.getAsLong() / READ_BYTES)) {
            underWay++;
            waiting.remove().complete(null);
        }
    }
}
