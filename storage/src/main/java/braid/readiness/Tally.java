package braid.readiness;

import java.util.Arrays;

/** Adds up changes, with one sum for each run of partition ids between two cuts. */
public final class Tally {
    private final long[] cuts;
    private final long[] sums;

    /** Takes rising partition ids, each of which begins a new sum. The first sum is of the partitions below them all. */
    public Tally(long[] cuts) {
        this.cuts = cuts;
        this.sums = new long[cuts.length + 1];
    }

    public void add(long partition, long changes) {
        int at = Arrays.binarySearch(cuts, partition);
        sums[at >= 0 ? at + 1 : -at - 1] += changes;
    }

    public long[] cuts() {
        return cuts;
    }

    public long[] sums() {
        return sums;
    }
}
