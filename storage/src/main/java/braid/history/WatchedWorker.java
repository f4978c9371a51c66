package braid.history;

import braid.host.Loop;
import braid.host.Worker;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** A worker that can say whether its disk has stopped answering. Its jobs must be short. */
final class WatchedWorker implements Worker {
    private static final long HUNG_MICROS = 5_000_000;

    private final Loop loop;
    private final Worker worker;
    private int jobs;
    private long progressedAt;

    WatchedWorker(Loop loop, Worker worker) {
        this.loop = loop;
        this.worker = worker;
    }

    @Override
    public <T> CompletableFuture<T> submit(Callable<T> job) {
        if (jobs++ == 0) {
            progressedAt = loop.nowMicros();
        }
        CompletableFuture<T> result = worker.submit(job);
        var unused = result.whenComplete((value, error) -> {
            jobs--;
            progressedAt = loop.nowMicros();
        });
        return result;
    }

    boolean isHung() {
        return jobs > 0 && loop.nowMicros() - progressedAt >= HUNG_MICROS;
    }
}
