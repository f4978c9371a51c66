package braid.readiness;

import java.util.concurrent.atomic.LongAdder;

/** Counts a node's visits to partition logs, in memory and on disk. Safe on any thread. */
public final class Visits {
    private final LongAdder total = new LongAdder();
    private final LongAdder empty = new LongAdder();

    /** Counts one visit, by the number of runs that it found after the reader's position. */
    public void count(int runsFound) {
        total.increment();
        if (runsFound == 0) {
            empty.increment();
        }
    }

    public long total() {
        return total.sum();
    }

    /** Returns the visits that were wasted. Readiness exists to keep this at 0. */
    public long empty() {
        return empty.sum();
    }
}
