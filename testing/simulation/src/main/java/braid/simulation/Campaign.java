package braid.simulation;

import java.util.ArrayList;
import java.util.List;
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

    /** A seed that broke a promise, or crashed a node or a client. */
    public record Failure(long seed, Throwable cause) {}

    /** The totals, but for {@code failed}, are of the runs that passed. */
    public record Totals(long passed, long failed, long writes, long faults, long deliveries, long simulatedSeconds) {}

    private final Consumer<String> story;
    private final Consumer<Failure> onFailure;
    private final List<Simulation.Result> results = new ArrayList<>();
    private long failed;

    private Campaign(Consumer<String> story, Consumer<Failure> onFailure) {
        this.story = story;
        this.onFailure = onFailure;
    }

    /** Gives every later run of this process moves. */
    public static void forceMoves() {
        System.setProperty(RangeMoves.PROPERTY, "true");
    }

    /** Blocks until all have run. Failures are reported as they happen, one at a time. */
    public static Totals run(
            long firstSeed, long runs, int threads, Consumer<String> story, Consumer<Failure> onFailure) {
        Campaign campaign = new Campaign(story, onFailure);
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
            }
            passed(result);
        } catch (RuntimeException | AssertionError cause) {
            failed(new Failure(seed, cause));
        }
    }

    private synchronized void passed(Simulation.Result result) {
        results.add(result);
    }

    private synchronized void failed(Failure failure) {
        failed++;
        onFailure.accept(failure);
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
