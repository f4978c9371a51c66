package braid.readiness;

import java.util.concurrent.atomic.LongAdder;

/** Counts the partitions that a node examines for news, and its visits to their logs, in memory and on disk. Safe on any thread. */
public final class Visits {
    private final LongAdder total = new LongAdder();
    private final LongAdder examined = new LongAdder();
    private final LongAdder empty = new LongAdder();

    /** Counts one visit, by the number of runs that it found after the reader's position. */
    public void count(int runsFound) {
        total.increment();
        if (runsFound == 0) {
            empty.increment();
        }
    }

    /** Counts the partitions that a search looked at, and those of them that readiness should have spared it. */
    public void countExamined(int partitions, int inVain) {
        examined.add(partitions);
        if (inVain > 0) {
            empty.add(inVain);
        }
    }

    public long examined() {
        return examined.sum();
    }

    public long total() {
        return total.sum();
    }

    /** Returns the visits and examinations that were wasted. Readiness exists to keep this at 0. */
    public long empty() {
        return empty.sum();
    }
}
