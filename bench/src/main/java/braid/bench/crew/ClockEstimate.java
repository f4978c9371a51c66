package braid.bench.crew;

/**
 * How far another machine's clock is ahead of this one's. The other was read at some moment of a round trip, so taking
 * the middle is wrong by half the trip at most, however unequal the two ways are. Clocks drift, so an estimate ages.
 */
final class ClockEstimate {
    /** Twice the tolerance of a cheap crystal, as each clock may err in its own direction. */
    private static final double MAX_DRIFT = 200e-6;

    private volatile long offset;
    private long errorWhenTaken = Long.MAX_VALUE / 2;
    private long takenAt;
    private long worstError;

    /** Considers a round trip, from {@code sent} to {@code received} by this clock, that read {@code theirs}. */
    synchronized void offer(long sent, long theirs, long received) {
        long error = (received - sent) / 2 + 1;
        if (error < errorAt(received)) {
            offset = theirs - (sent + received) / 2;
            errorWhenTaken = error;
            takenAt = received;
        }
    }

    long offset() {
        return offset;
    }

    /** Notes that the estimate is in use at this time, and returns the highest bound on its error at any such time. */
    synchronized long worstErrorUpTo(long now) {
        worstError = Math.max(worstError, errorAt(now));
        return worstError;
    }

    private long errorAt(long now) {
        return errorWhenTaken + (long) (Math.abs(now - takenAt) * MAX_DRIFT);
    }
}
