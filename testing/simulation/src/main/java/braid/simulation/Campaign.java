package braid.simulation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs consecutive seeds on several threads, and adds up what they did. */
public final class Campaign {
    /** One seed in so many also runs a {@link LossSeries}. */
    private static final int SEEDS_PER_SERIES = 5;

    private static final int SEEDS_PER_REPORT = 100;

    /** A seed that broke a promise, or crashed a node or a client. */
    public record Failure(long seed, Throwable cause) {}

    /** The totals, but for {@code failed}, are of the runs that passed. */
    public record Totals(long passed, long failed, long writes, long faults, long deliveries, long simulatedSeconds) {}

    /** How far a campaign has come. All seeds before {@code oldestUnfinished} have run, so one that hangs shows there. */
    public record Progress(long passed, long failed, long oldestUnfinished) {}

    private final Consumer<String> story;
    private final Consumer<Failure> onFailure;
    private final List<Simulation.Result> results = new ArrayList<>();
    private final Consumer<Progress> onProgress;
    private final Set<Long> finishedEarly = new HashSet<>();
    private long oldestUnfinished;
    private long failed;

    private Campaign(
            long firstSeed, Consumer<String> story, Consumer<Failure> onFailure, Consumer<Progress> onProgress) {
        this.oldestUnfinished = firstSeed;
        this.onProgress = onProgress;
        this.story = story;
        this.onFailure = onFailure;
    }

    /** Gives every later run of this process moves. */
    public static void forceMoves() {
        System.setProperty(RangeMoves.PROPERTY, "true");
    }

    /** Makes the machines of every later run of this process pay for their work. */
    public static void chargeForWork() {
        System.setProperty(Charges.PROPERTY, "true");
    }

    /** Blocks until all have run. Failures and progress are reported as they happen, one at a time. */
    public static Totals run(
            long firstSeed,
            long runs,
            int threads,
            Consumer<String> story,
            Consumer<Failure> onFailure,
            Consumer<Progress> onProgress) {
        Campaign campaign = new Campaign(firstSeed, story, onFailure, onProgress);
        AtomicLong started = new AtomicLong();
        Runnable work = () -> {
            for (long run = started.getAndIncrement(); run < runs; run = started.getAndIncrement()) {
                campaign.runOne(firstSeed + run);
            }
        };
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            IntStream.range(0, threads)
                    .mapToObj(i -> CompletableFuture.runAsync(work, pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            pool.shutdownNow();
        }
        return campaign.totals();
    }

    private void runOne(long seed) {
        try {
            Simulation.Result result = Simulation.run(seed, story);
            if (seed % SEEDS_PER_SERIES == 0) {
                LossSeries.run(seed, story);
            } else if (seed % SEEDS_PER_SERIES == 1) {
                RivalHistories.run(seed, story);
            } else if (seed % SEEDS_PER_SERIES == 2) {
                GroupSetbacks.run(seed, story);
                RivalPartitioners.run(seed, story);
            } else if (seed % SEEDS_PER_SERIES == 3) {
                OldDisks.run(seed, story);
            } else {
                BadChanges.run(seed, story);
            }
            if (seed % 2 == 0) {
                RivalWriters.run(seed, story);
            } else {
                DroppedNames.run(seed, story);
            }
            passed(seed, result);
        } catch (RuntimeException | AssertionError cause) {
            failed(new Failure(seed, cause));
        }
    }

    private synchronized void passed(long seed, Simulation.Result result) {
        results.add(result);
        finished(seed);
    }

    private synchronized void failed(Failure failure) {
        failed++;
        onFailure.accept(failure);
        finished(failure.seed());
    }

    private void finished(long seed) {
        finishedEarly.add(seed);
        while (finishedEarly.remove(oldestUnfinished)) {
            oldestUnfinished++;
        }
        if ((results.size() + failed) % SEEDS_PER_REPORT == 0) {
            onProgress.accept(new Progress(results.size(), failed, oldestUnfinished));
        }
    }

    private synchronized Totals totals() {
        return new Totals(
                results.size(),
                failed,
                results.stream().mapToLong(Simulation.Result::writes).sum(),
                results.stream().mapToLong(Simulation.Result::faults).sum(),
                results.stream().mapToLong(Simulation.Result::deliveries).sum(),
                results.stream().mapToLong(Simulation.Result::simulatedMillis).sum() / 1000);
    }
}
