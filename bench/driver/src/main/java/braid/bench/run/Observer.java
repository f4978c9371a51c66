package braid.bench.run;

/** Hears how a run is going, from any thread. Figures are those of all generators, but for {@code busyLogs}. */
public interface Observer {
    /** The second that ended at {@code second}. The waits are those of the first set's deliveries in it. */
    record Second(
            int second,
            long writes,
            long deliveries,
            int busyLogs,
            int logs,
            double p50Millis,
            double p99Millis,
            double maxMillis) {}

    void onSecond(Second second);

    /** An event has begun. */
    void onEvent(String description);
}
