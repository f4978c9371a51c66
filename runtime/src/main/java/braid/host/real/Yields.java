package braid.host.real;

import braid.link.X;
import java.util.function.LongSupplier;

/**
 * Decides when one background thread offers its core to others. On a full machine each yield loses a time slice. So the thread then runs
 * for as long as it has waited, and keeps half of its speed.
 */
final class Yields {
    private static final long APART_NANOS = 100_000;

    private final LongSupplier nanos;
    private final Runnable offerCore;
    private long dueAt;

    Yields(LongSupplier nanos, Runnable offerCore) {
        this.nanos = nanos;
        this.offerCore = offerCore;
        this.dueAt = nanos.getAsLong();
    }

    void yieldIfDue() {
        long before = nanos.getAsLong();
        if (before - dueAt >= 0 && !X.on("noyield")) {
            offerCore.run();
            long after = nanos.getAsLong();
            dueAt = after + Math.max(APART_NANOS, after - before);
        }
    }
}
