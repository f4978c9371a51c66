package braid.peer;

import java.util.function.LongSupplier;

/**
 * Counts the Kafka producers with acks=0 that this node has hung up on. Such a producer has reported its records as
 * sent, and cannot be told that some are not saved. Any thread may call.
 */
public final class DroppedProducers {
    private static final long RECENT_MICROS = 3_600_000_000L;

    private final LongSupplier nowMicros;
    private long total;
    private long lastAt;

    DroppedProducers(LongSupplier nowMicros) {
        this.nowMicros = nowMicros;
    }

    public synchronized void add() {
        total++;
        lastAt = nowMicros.getAsLong();
    }

    public synchronized long total() {
        return total;
    }

    public synchronized boolean anyInTheLastHour() {
        return total > 0 && nowMicros.getAsLong() - lastAt < RECENT_MICROS;
    }
}
