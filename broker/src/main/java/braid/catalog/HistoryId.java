package braid.catalog;

import java.util.random.RandomGenerator;

/** The number that the catalog draws when it records a restore. Unlike a {@link HistoryName}, no two histories can share it. */
public final class HistoryId {
    /** Of a folder that has no copy of the catalog. */
    public static final long UNKNOWN = 0;
    /** Of a folder that an operator has named, until it hears of the restore's record. */
    public static final long UNRECORDED = 1;
    /** Of a cluster's first history, and of those that releases up to 0.6.0 began. */
    static final long UNDRAWN = 2;

    private HistoryId() {}

    public static long draw(RandomGenerator random) {
        return random.nextLong(UNDRAWN + 1, Long.MAX_VALUE);
    }

    /** Returns whether two ids are the same drawn one, or neither was drawn. */
    static boolean match(long one, long other) {
        return Math.max(one, UNDRAWN) == Math.max(other, UNDRAWN);
    }
}
