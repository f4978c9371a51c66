package braid.bench.run;

import braid.bench.load.Schedule;
import braid.model.StageTrace;
import braid.model.Stamps;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Collects the servers' traces of the measured span, and adds the two stages that only the benchmark sees. */
final class Traces {
    private static final int MAX_ROUNDS = 20_000;
    private static final int ASK_SECONDS = 4;

    private final Supplier<List<String>> servers;
    private final StageTrace own = new StageTrace(MAX_ROUNDS);
    private final Map<String, StageTrace> ofServers = new ConcurrentHashMap<>();

    /** What makes a time of the run's clock one of the wall clock, or 0 outside the measured span. */
    private volatile long toWall;

    Traces(Supplier<List<String>> servers) {
        this.servers = servers;
    }

    /** Starts collecting; the result completes after the measured span. */
    CompletableFuture<Void> start(Stage run) {
        return run.spawn("The tracer", () -> {
            double end = run.workload().measure();
            run.clock().sleepUntil(0);
            toWall = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())
                    - run.clock().now();
            for (double second = 0; second < end; second += ASK_SECONDS) {
                run.clock().sleepUntilSecond(Math.min(second + ASK_SECONDS, end));
                run.target()
                        .traces(servers.get())
                        .forEach((server, rounds) -> ofServers
                                .computeIfAbsent(server, key -> new StageTrace(MAX_ROUNDS))
                                .update(rounds));
            }
            toWall = 0;
        });
    }

    /** Records the changes of a batch's first round, as the servers do of a page's. */
    void onDelivered(Stage run, Deliveries taken) {
        long wall = toWall;
        if (wall == 0 || taken.count == 0 || !StageTrace.samples(taken.stamps[0])) {
            return;
        }
        long stamp = taken.stamps[0];
        long dues = 0;
        int count = 0;
        while (count < taken.count && Stamps.toMillis(taken.stamps[count]) == Stamps.toMillis(stamp)) {
            dues += taken.dues[count++];
        }
        long due = dues / count - Schedule.micros(run.workload().warmup());
        own.record(StageTrace.Stage.DUE, stamp, count, wall + due);
        own.record(StageTrace.Stage.DELIVERED, stamp, count, wall + taken.times[0]);
    }

    /** Returns the sum of what this generator and its share of the servers have recorded. */
    long[] export() {
        StageTrace sum = new StageTrace(MAX_ROUNDS);
        sum.add(own.export());
        ofServers.values().forEach(server -> sum.add(server.export()));
        return sum.export();
    }

    static Map<StageTrace.Stage, StageTrace.Summary> summarize(List<long[]> ofGenerators) {
        StageTrace sum = new StageTrace(MAX_ROUNDS);
        ofGenerators.forEach(sum::add);
        return sum.summarize(StageTrace.Stage.DELIVERED);
    }
}
