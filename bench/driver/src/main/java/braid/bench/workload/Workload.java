package braid.bench.workload;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** One run. Times are seconds from the start of measurement; {@code workloads/FORMAT.md} defines every field. */
public record Workload(
        String about,
        long seed,
        int nodes,
        int streams,
        List<Table> tables,
        double retention,
        double warmup,
        double measure,
        int writers,
        boolean flood,
        List<Load> loads,
        List<TeamSet> teams,
        List<WorkloadEvent> events) {

    /** How long after the end of measurement every team must have everything. */
    public static final double GRACE_SECONDS = 60;

    public record Table(String name, int partitions) {}

    public record ValueBytes(double mean, double sigma, int max) {}

    /** Writes to one table, which is named by its place in {@link Workload#tables()}. */
    public record Load(
            int table,
            double rate,
            double from,
            double to,
            int busy,
            double partitionZipf,
            double churn,
            boolean sweep,
            int keys,
            double keyZipf,
            double deleteShare,
            ValueBytes valueBytes) {}

    /** Some tables, by their places in {@link Workload#tables()}, as streams. */
    public record Feed(List<Integer> tables, int streams, boolean isMain) {}

    /** Like teams. A {@code maxRate} or {@code reconnectEvery} of 0 means none. */
    public record TeamSet(
            String name,
            int count,
            int workers,
            Feed feed,
            double join,
            double maxRate,
            double reconnectEvery,
            double reconnectGap,
            double rewind) {}

    /** Returns whether partitions move between the main feed's streams. */
    public boolean reshuffles() {
        return has(WorkloadEvent.Move.class) || has(WorkloadEvent.SetStreams.class);
    }

    public boolean has(Class<? extends WorkloadEvent.Action> action) {
        return events.stream().map(WorkloadEvent::action).anyMatch(action::isInstance);
    }

    /** Returns whether a change can grow older than the retention before the run ends. */
    public boolean outlastsRetention() {
        return retention < warmup + measure + GRACE_SECONDS;
    }

    /** Returns the most writes a second that are ever due. */
    public double peakRate() {
        return peak(Load::rate);
    }

    /** Returns the most bytes of values that are written in a second. */
    public double peakValueBytes() {
        return peak(load -> load.rate * load.valueBytes.mean());
    }

    private double peak(ToDoubleFunction<Load> figure) {
        return loads.stream()
                .mapToDouble(load -> sumAt(load.from, figure))
                .max()
                .orElse(0);
    }

    private double sumAt(double time, ToDoubleFunction<Load> figure) {
        return loads.stream()
                .filter(load -> load.from <= time && time < load.to)
                .mapToDouble(figure)
                .sum();
    }
}
