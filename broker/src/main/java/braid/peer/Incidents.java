package braid.peer;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Counts something that goes wrong now and then, and knows whether it has lately. Any thread may call. */
public final class Incidents {
    private final LongSupplier nowMicros;
    private final long recentMicros;
    private long total;
    private long lastAt;

    Incidents(LongSupplier nowMicros, Duration recent) {
        this.nowMicros = nowMicros;
        this.recentMicros = recent.toNanos() / 1000;
    }

    public synchronized void add() {
        total++;
        lastAt = nowMicros.getAsLong();
    }

    public synchronized long total() {
        return total;
    }

    public synchronized boolean anyLately() {
        return total > 0 && nowMicros.getAsLong() - lastAt < recentMicros;
    }
}
