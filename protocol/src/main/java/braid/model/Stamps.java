package braid.model;

import java.time.Instant;

/** A stamp is a hybrid logical time: milliseconds since 1970, then a 20-bit count. */
public final class Stamps {
    /** Below every entry's stamp. */
    public static final long NONE = 0;

    private static final int COUNT_BITS = 20;

    private Stamps() {}

    /** Returns the first stamp of a millisecond, or the nearest stamp if the time is outside their range. */
    public static long ofMillis(long millis) {
        return Math.max(0, Math.min(millis, Long.MAX_VALUE >> COUNT_BITS)) << COUNT_BITS;
    }

    public static long toMillis(long stamp) {
        return stamp >> COUNT_BITS;
    }

    public static Instant toInstant(long stamp) {
        return Instant.ofEpochMilli(toMillis(stamp));
    }
}
