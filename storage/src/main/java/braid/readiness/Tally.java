package braid.readiness;

import braid.model.PartitionSet;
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

    /** Returns whether all ids from one to another are wanted, and count in the same sum. */
    public boolean takesWhole(PartitionSet wanted, long lowest, long highest) {
        return wanted.contains(lowest) && wanted.boundAfter(lowest) > highest && partOf(lowest) == partOf(highest);
    }

    public void add(long partition, long changes) {
        sums[partOf(partition)] += changes;
    }

    public long[] sums() {
        return sums;
    }

    private int partOf(long partition) {
        int at = Arrays.binarySearch(cuts, partition);
        return at >= 0 ? at + 1 : -at - 1;
    }
}
