package braid.testing;

import braid.host.ComputePool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Runs each job in one instant, with a wait before it and another, as long as its disk work takes, before the loop
 * hears the result. So a crash can find a job not begun, or done but not reported.
 */
final class SimWorker implements ComputePool {
    private static final long STALL_CHECK_MICROS = 20_000;

    private final SimProcess process;
    private final RandomGenerator random;
    private final String name;
    private final boolean usesDisk;
    private final ArrayDeque<Job<?>> jobs = new ArrayDeque<>();

    private record Job<T>(Callable<T> work, CompletableFuture<T> result) {
        /** Does the work, and returns what reports it. */
        Runnable perform() {
            try {
                T value = work.call();
                return () -> result.complete(value);
            } catch (Exception problem) {
                return () -> result.completeExceptionally(problem);
            }
        }
    }

    SimWorker(SimProcess process, RandomGenerator random, String name, boolean usesDisk) {
        this.name = name;
        this.usesDisk = usesDisk;
        this.process = process;
        this.random = random;
    }

    @Override
    public <T> CompletableFuture<T> submit(Callable<T> work) {
        Job<T> job = new Job<>(work, new CompletableFuture<>());
        jobs.add(job);
        if (jobs.size() == 1) {
            wake();
        }
        return job.result;
    }

    /** With helpers, the jobs run in a random order. */
    @Override
    public void runAll(List<? extends Runnable> all, int helpers) {
        List<Runnable> left = new ArrayList<>(all);
        while (!left.isEmpty()) {
            left.remove(helpers == 0 ? 0 : random.nextInt(left.size())).run();
        }
    }

    private void wake() {
        process.schedule(random.nextLong(10, random.nextInt(50) == 0 ? 5_000 : 300), this::begin);
    }

    private void begin() {
        SimDisk disk = process.host.disk();
        if (usesDisk && disk.stalls(name)) {
            process.schedule(STALL_CHECK_MICROS, this::begin);
            return;
        }
        process.charge(Prices::job);
        long busyBefore = disk.busyMicros();
        Runnable report = jobs.element().perform();
        long micros = disk.busyMicros() - busyBefore;
        disk.onJobUntil(process.host.world.nowMicros() + micros);
        process.schedule(micros, () -> {
            jobs.remove();
            if (!jobs.isEmpty()) {
                wake();
            }
            report.run();
        });
    }
}
