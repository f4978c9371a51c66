package braid.bench.crew;

/**
 * How far another machine's clock is ahead of this one's. The other was read at some moment of a round trip, so taking
 * the middle is wrong by half the trip at most, however unequal the two ways are. Clocks drift, so an estimate ages.
 */
final class ClockEstimate {
    /** Twice the tolerance of a cheap crystal, as each clock may err in its own direction. */
    private static final double MAX_DRIFT = 200e-6;

    private static final long UNKNOWN = Long.MAX_VALUE / 2;

    private volatile long offset;
    private long errorWhenTaken = UNKNOWN;
    private long takenAt;
    private long worstError;

    /** Considers a round trip, from {@code sent} to {@code received} by this clock, that read {@code theirs}. */
    synchronized void offer(long sent, long theirs, long received) {
        long error = (received - sent) / 2 + 1;
        if (error < errorAt(received)) {
            worstError = errorWhenTaken == UNKNOWN ? 0 : Math.max(worstError, errorAt(received));
            offset = theirs - (sent + received) / 2;
            errorWhenTaken = error;
            takenAt = received;
        }
    }

    long offset() {
        return offset;
    }

    /** Returns the highest bound on the error since the last call. */
    synchronized long takeWorstError(long now) {
        long worst = Math.max(worstError, errorAt(now));
        worstError = 0;
        return worst;
    }

    private long errorAt(long now) {
        return errorWhenTaken + (long) (Math.abs(now - takenAt) * MAX_DRIFT);
    }
}
