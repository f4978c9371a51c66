package braid.catalog;

import braid.wire.Bytes;
import java.util.random.RandomGenerator;

/** The number that the catalog draws when it records a restore. Unlike a {@link HistoryName}, no two histories can share it. */
public final class HistoryId {
    /** Of a folder that has no copy of the catalog. */
    public static final long UNKNOWN = 0;
    /** Of a cluster's first history, and of those that releases up to 0.6.0 began. */
    static final long UNDRAWN = 1;

    private HistoryId() {}

    public static long draw(RandomGenerator random) {
        return random.nextLong(UNDRAWN + 1, Long.MAX_VALUE);
    }

    /** Returns what a named backup has until it hears of the restore's record. It shows which history the backup is of. */
    public static long ofBackup(String history) {
        return Long.MIN_VALUE | Integer.toUnsignedLong(Bytes.utf8(history).checksum());
    }

    public static boolean isRecorded(long id) {
        return id >= UNDRAWN;
    }

    /** Returns whether two ids are the same drawn one, or neither was drawn. */
    static boolean match(long one, long other) {
        return Math.max(one, UNDRAWN) == Math.max(other, UNDRAWN);
    }
}
