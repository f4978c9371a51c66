package braid.bench.run;

import braid.bench.load.Schedule;
import braid.bench.trace.Sightings;
import braid.bench.trace.Sightings.Delivered;
import braid.bench.workload.Workload;
import braid.host.real.Pauses;
import braid.model.TraceMark;
import braid.model.TraceMark.Point;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Collects the servers' marks of the measured span, and a random sample of the deliveries that they have marked. */
final class Traces {
    /** The sampled milliseconds add up to this, so that a trace's size does not grow with the run's length. */
    private static final double SAMPLED_SECONDS = 4;

    private static final int AT_MOST_ONE_IN = 8;
    private static final int DELIVERIES = 100_000;
    private static final int ASK_SECONDS = 2;

    private final Workload workload;
    private final RunClock clock;
    private final int oneIn;
    private final double deliveriesForEachTraced;
    private final Map<String, List<TraceMark>> marks = new TreeMap<>();
    private final Queue<Delivered> deliveries = new ConcurrentLinkedQueue<>();
    private long clockError;
    private volatile boolean isOn;

    Traces(Workload workload, RunClock clock) {
        this.workload = workload;
        this.clock = clock;
        oneIn = (int) Math.max(AT_MOST_ONE_IN, workload.measure() / SAMPLED_SECONDS);
        int teams = workload.teams().stream().mapToInt(Workload.TeamSet::count).sum();
        deliveriesForEachTraced = Math.max(1, workload.peakRate() * teams * workload.measure() / oneIn / DELIVERIES);
    }

    /** Starts collecting; the result completes after the measured span. */
    CompletableFuture<Void> start(Stage stage, Supplier<List<String>> servers) {
        return stage.spawn("The tracer", () -> {
            // It starts during the warm-up, so that the first pass through its code delays nothing that is measured.
            double second = -Math.min(workload.warmup(), 3 * ASK_SECONDS);
            for (; second < workload.measure(); second += ASK_SECONDS) {
                clock.sleepUntilSecond(second);
                collect(stage, servers.get(), oneIn);
            }
            clock.sleepUntilSecond(workload.measure() + 0.25);
            collect(stage, servers.get(), 0);
            isOn = false;
        });
    }

    /** Picks changes at random, so that each delivery of a sampled millisecond is as likely as any other. */
    void onDelivered(Stage stage, int stream, Deliveries taken) {
        if (!isOn) {
            return;
        }
        double at = ThreadLocalRandom.current().nextDouble(deliveriesForEachTraced);
        for (; at < taken.count; at += deliveriesForEachTraced) {
            int i = (int) at;
            long due = taken.dues[i] - Schedule.micros(workload.warmup());
            if (due >= 0 && due < Schedule.micros(workload.measure()) && TraceMark.isSampled(taken.stamps[i], oneIn)) {
                int shard = stage.target().logs().shardOf(taken.logs[i]);
                deliveries.add(new Delivered(shard, stream, taken.stamps[i], due, taken.times[i / Deliveries.STRETCH]));
            }
        }
    }

    synchronized Sightings sightings() {
        Map<String, List<TraceMark>> copy = new TreeMap<>();
        marks.forEach((process, own) -> copy.put(process, List.copyOf(own)));
        return new Sightings(ownName(), copy, List.copyOf(deliveries), clockError);
    }

    private void collect(Stage stage, List<String> servers, int next) {
        if (!isOn && next > 0) {
            isOn = true;
            Pauses.watchCollector(micros -> {
                if (isOn) {
                    add(ownName(), List.of(new TraceMark(Point.PAUSED, micros, 0, clock.now())), 0);
                }
            });
        }
        stage.target()
                .traces(servers, next, clock::now)
                .forEach((server, trace) -> add(server, trace.marks(), trace.errorMicros()));
    }

    private synchronized void add(String process, List<TraceMark> more, long error) {
        if (clock.now() > 0) {
            marks.computeIfAbsent(process, first -> new ArrayList<>()).addAll(more);
            clockError = Math.max(clockError, error);
        }
    }

    private String ownName() {
        return "generator " + clock.crew().share().index();
    }
}
