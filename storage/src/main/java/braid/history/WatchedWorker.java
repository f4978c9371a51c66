package braid.history;

import braid.host.Disk;
import braid.host.Loop;
import braid.host.Worker;
import java.util.Collection;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** A worker that can say whether its disk has stopped answering. A job that still makes calls is only slow. */
final class WatchedWorker implements Worker {
    private static final long HUNG_MICROS = 5_000_000;
    private static final ThreadLocal<AtomicBoolean> CALLED_BY_JOB = ThreadLocal.withInitial(AtomicBoolean::new);

    private final Loop loop;
    private final Worker worker;
    private final AtomicBoolean hasCalled = new AtomicBoolean();
    private int jobs;
    private long progressedAt;

    WatchedWorker(Loop loop, Worker worker) {
        this.loop = loop;
        this.worker = worker;
    }

    /** Returns the disk that jobs must use. */
    static Disk watching(Disk disk) {
        return new WatchedDisk(disk, () -> CALLED_BY_JOB.get().set(true));
    }

    @Override
    public <T> CompletableFuture<T> submit(Callable<T> job) {
        if (jobs++ == 0) {
            progressedAt = loop.nowMicros();
        }
        CompletableFuture<T> result = worker.submit(() -> {
            CALLED_BY_JOB.set(hasCalled);
            try {
                return job.call();
            } finally {
                CALLED_BY_JOB.remove();
            }
        });
        var unused = result.whenComplete((value, error) -> {
            jobs--;
            progressedAt = loop.nowMicros();
        });
        return result;
    }

    int jobs() {
        return jobs;
    }

    /** No stream, since even an idle node asks twenty times a second. */
    static boolean isAnyHung(Collection<WatchedWorker> workers) {
        for (WatchedWorker worker : workers) {
            if (worker.jobs > 0 && worker.isHung()) {
                return true;
            }
        }
        return false;
    }

    boolean isHung() {
        if (hasCalled.getAndSet(false)) {
            progressedAt = loop.nowMicros();
        }
        return jobs > 0 && loop.nowMicros() - progressedAt >= HUNG_MICROS;
    }
}
