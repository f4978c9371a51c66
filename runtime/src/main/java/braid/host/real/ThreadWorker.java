package braid.host.real;

import braid.host.Loop;
import braid.host.Worker;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A worker on daemon threads of its own. With more than one, its jobs finish in any order. */
final class ThreadWorker implements Worker {
    private final Loop loop;
    private final ExecutorService thread;
    private volatile boolean closed;

    ThreadWorker(Loop loop, String name, int threads) {
        this.loop = loop;
        this.thread = Executors.newFixedThreadPool(threads, new DefaultThreadFactory(name, true));
    }

    @Override
    public <T> CompletableFuture<T> submit(Callable<T> job) {
        CompletableFuture<T> result = new CompletableFuture<>();
        thread.execute(() -> {
            if (closed) {
                return;
            }
            try {
                T value = job.call();
                loop.execute(() -> result.complete(value));
            } catch (Throwable failure) {
                loop.execute(() -> result.completeExceptionally(failure));
            }
        });
        return result;
    }

    /** Waits for the job in hand and drops the rest. It is not interrupted, which would close its files. */
    void close() {
        closed = true;
        thread.shutdown();
        try {
            thread.awaitTermination(30, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
