package braid.client;

/**
 * The rate of the times when a sender had no backlog and quick answers. Slow answers shrink its window, but a sender that has kept its
 * pace did not cause them, so it may keep that rate through a pause or a delay. A flood has no such rate.
 */
final class UsualRate {
    /**
     * The rate is granted for one and a half of the last round trip, and at least for this long. If a failover's whole
     * backlog went at once, one writer's oldest change would wait behind the newest of all others.
     */
    private static final long LEAST_COVERED_MICROS = 120_000;

    /** After a longer silence the leader is more likely gone than far. */
    private static final long MOST_UNANSWERED_MICROS = 300_000;

    /** The rate is learnt in about this time, and under a backlog it is forgotten in the other. */
    private static final double MEMORY_MICROS = 1_000_000;

    private static final double BACKLOG_MEMORY_MICROS = 10_000_000;

    private final long mostCoveredMicros;
    private double bytesPerMicro;
    private long coveredMicros = LEAST_COVERED_MICROS;
    private long unansweredMicros;
    private long answeredAt;

    UsualRate(long mostCoveredMicros) {
        this.mostCoveredMicros = mostCoveredMicros;
    }

    /** Returns how much may be under way for the sake of this rate. */
    long bytes() {
        return (long) (bytesPerMicro * Math.max(coveredMicros, unansweredMicros));
    }

    void onAnswered(long bytes, long sentAt, long now, boolean isUsual) {
        bytesPerMicro *=
                Math.max(0, 1 - Math.abs(now - answeredAt) / (isUsual ? MEMORY_MICROS : BACKLOG_MEMORY_MICROS));
        bytesPerMicro += isUsual ? bytes / MEMORY_MICROS : 0;
        coveredMicros = Math.max(LEAST_COVERED_MICROS, Math.min((now - sentAt) * 3 / 2, mostCoveredMicros));
        unansweredMicros = 0;
        answeredAt = now;
    }

    /** The round trip is at least as long as the oldest batch has waited. */
    void onUnanswered(long waitedMicros) {
        unansweredMicros = Math.min(waitedMicros * 3 / 2, MOST_UNANSWERED_MICROS);
    }

    void inherit(UsualRate earlier, double part) {
        bytesPerMicro += part * earlier.bytesPerMicro;
        answeredAt = Math.max(answeredAt, earlier.answeredAt);
    }

    void halve() {
        bytesPerMicro /= 2;
    }
}
