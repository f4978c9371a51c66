package braid.history;

import braid.host.Host;
import braid.host.MemoryUse;
import braid.link.Futures;
import braid.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The workers that read history for all a node's shards: one for each core, if the heap allows. Any serves any shard. */
final class ReadWorkers {
    private static final int FEWEST = 2;
    private static final int MOST = 16;
    private static final long POOL_BYTES_FOR_EACH = 4 << 20;
    private static final int MAX_WAITING_JOBS = 4096;

    private final Host host;
    private final HistoryReader reader;
    private final int[] waiting;
    private int waitingInAll;

    ReadWorkers(Host host, HistoryReader reader) {
        this.host = host;
        this.reader = reader;
        int most =
                (int) Math.min(MOST, host.memory().pool(MemoryUse.HISTORY_READS).ceiling() / POOL_BYTES_FOR_EACH);
        this.waiting = new int[Math.max(FEWEST, Math.min(most, host.cores()))];
    }

    int size() {
        return waiting.length;
    }

    /** Gives a job to the worker that has the fewest. Jobs are short and taken in turn, so readers share fairly. */
    <T> CompletableFuture<T> submit(Function<HistoryReader, T> job) {
        if (waitingInAll == MAX_WAITING_JOBS) {
            return Futures.refused(ErrorCode.OVERLOADED, "Too many readers are waiting for this node's history.");
        }
        int worker = leastBusy();
        count(worker, 1);
        return host.worker("history-read-" + worker)
                .submit(() -> job.apply(reader))
                .whenComplete((result, error) -> count(worker, -1));
    }

    private int leastBusy() {
        int best = 0;
        for (int worker = 1; worker < waiting.length; worker++) {
            best = waiting[worker] < waiting[best] ? worker : best;
        }
        return best;
    }

    private void count(int worker, int jobs) {
        waiting[worker] += jobs;
        waitingInAll += jobs;
    }
}
