package braid.history;

import braid.host.HeapShare;
import braid.host.Host;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Piece;
import braid.readiness.RunCollector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * The workers that read history for all a node's shards: one for each three cores, of which any serves any shard. They get only as
 * many jobs as there is room for, since what they have read piles up while the loop is busy.
 */
final class ReadWorkers {
    private static final int FEWEST = 2;
    private static final int MOST = 16;

    /** They start all at once, and before any pace. With more, live work would wait for cores, and catching up is no faster. */
    private static final int CORES_A_WORKER = 3;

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

    /** The bytes of the outsize reads that workers have done, and that the loop has not taken yet. */
    private final AtomicLong outsizeBytes = new AtomicLong();

    ReadWorkers(Host host, HistoryReader reader) {
        this.host = host;
        this.reader = reader;
        long fitting = HeapShare.HISTORY_READS.ampleOf(host) / WORKER_BYTES;
        this.size = (int) Math.max(FEWEST, Math.min(Math.min(MOST, fitting), host.cores() / CORES_A_WORKER));
    }

    int size() {
        return size;
    }

    boolean isHung() {
        return WatchedWorker.isAnyHung(started);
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

    /** Runs a job that reads changes. It is put off while outsize ones, which take far more than their turn stands for, fill the room. */
    CompletableFuture<RunCollector> read(Function<HistoryReader, RunCollector> job) {
        return submit(history -> {
                    long piled = outsizeBytes.get();
                    if (piled > 0 && piled >= HeapShare.HISTORY_READS.of(host) / 2) {
                        return Optional.<RunCollector>empty();
                    }
                    RunCollector read = job.apply(history);
                    outsizeBytes.addAndGet(Piece.outsizeBytesOf(read.pieces()));
                    return Optional.of(read);
                })
                .thenCompose(done -> {
                    done.ifPresent(read -> outsizeBytes.addAndGet(-Piece.outsizeBytesOf(read.pieces())));
                    return done.map(CompletableFuture::completedFuture).orElseGet(() -> read(job));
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
