package braid.history;

import braid.host.HeapShare;
import braid.host.Host;
import braid.link.Futures;
import braid.model.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The workers that read history for all a node's shards: one for each core, of which any serves any shard. They get only as
 * many jobs as there is room for, since what they have read piles up while the loop is busy.
 */
final class ReadWorkers {
    private static final int FEWEST = 2;
    private static final int MOST = 16;

    /** A worker expands a whole window, and keeps the arrays for that. */
    private static final int WORKER_BYTES = 8 << 20;

    /** A read takes at least one entry, however little was asked for. */
    private static final int READ_BYTES = 1 << 20;

    private static final int MOST_WAITING = 4096;

    private final Host host;
    private final HistoryReader reader;
    private final int size;
    private final List<WatchedWorker> started = new ArrayList<>();
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private int underWay;

    ReadWorkers(Host host, HistoryReader reader) {
        this.host = host;
        this.reader = reader;
        long fitting = HeapShare.HISTORY_READS.ampleOf(host) / WORKER_BYTES;
        this.size = (int) Math.max(FEWEST, Math.min(Math.min(MOST, fitting), host.cores()));
    }

    int size() {
        return size;
    }

    boolean isHung() {
        return started.stream().anyMatch(WatchedWorker::isHung);
    }

    /** Runs a reader's job. Jobs are short and taken in turn, so readers share fairly. */
    <T> CompletableFuture<T> submit(Function<HistoryReader, T> job) {
        if (waiting.size() + underWay >= MOST_WAITING) {
            return Futures.refused(ErrorCode.OVERLOADED, "Too many readers are waiting for this node's history.");
        }
        CompletableFuture<Void> turn = new CompletableFuture<>();
        waiting.add(turn);
        giveTurns();
        return turn.thenCompose(come -> leastBusy().submit(() -> job.apply(reader)))
                .whenComplete((result, error) -> {
                    underWay--;
                    giveTurns();
                });
    }

    private void giveTurns() {
        long room = Math.max(FEWEST, HeapShare.HISTORY_READS.of(host) / READ_BYTES);
        while (!waiting.isEmpty() && underWay < room) {
            underWay++;
            waiting.remove().complete(null);
        }
    }

    /** A worker is started only once all others are busy. */
    private WatchedWorker leastBusy() {
        if (started.size() < size && started.stream().allMatch(worker -> worker.jobs() > 0)) {
            started.add(new WatchedWorker(host.loop(), host.worker("history-read-" + started.size())));
        }
        return started.stream()
                .min(Comparator.comparingInt(WatchedWorker::jobs))
                .orElseThrow();
    }
}
