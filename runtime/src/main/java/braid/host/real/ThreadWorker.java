package braid.host.real;

import braid.host.Background;
import braid.host.ComputePool;
import braid.host.Loop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** A worker on daemon threads of its own. With more than one, its jobs finish in any order. */
final class ThreadWorker implements ComputePool {
    private final Loop loop;
    private final ExecutorService thread;
    private final int threads;
    private volatile boolean closed;

    ThreadWorker(Loop loop, String name, int threads) {
        this.loop = loop;
        this.threads = threads;
        ThreadFactory factory = new DefaultThreadFactory(name, true);
        this.thread = Executors.newFixedThreadPool(threads, work -> factory.newThread(() -> runInBackground(work)));
    }

    @SuppressWarnings("ThreadPriorityCheck") // Nothing but the wait of others depends on it.
    private static void runInBackground(Runnable work) {
        Background.enter(new Yields(System::nanoTime, Thread::yield)::yieldIfDue);
        work.run();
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

    @Override
    public void runAll(List<? extends Runnable> jobs, int helpers) {
        int woken = Math.min(Math.min(helpers, threads), jobs.size() - 1);
        if (woken <= 0) {
            for (Runnable job : jobs) {
                job.run();
            }
            return;
        }
        // A task runs once, for whichever thread comes to it first.
        List<FutureTask<?>> tasks = jobs.stream()
                .<FutureTask<?>>map(job -> new FutureTask<>(job, null))
                .toList();
        Runnable takeAll = () -> tasks.forEach(FutureTask::run);
        for (int i = 0; i < woken; i++) {
            thread.execute(takeAll);
        }
        takeAll.run();
        tasks.forEach(ThreadWorker::await);
    }

    private static void await(FutureTask<?> task) {
        try {
            task.get();
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CompletionException(e);
        }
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
