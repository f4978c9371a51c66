package braid.raft;

/**
 * Keeps a replica from standing while a round that it has backed may yet be won. Trials are repeated within a few ticks, so where
 * messages take longer than that, each candidate would otherwise depose the one before. It waits once for each trial and each
 * binding round of a term, so a rival that cannot win holds up nobody for long.
 */
final class Patience {
    private static final int UNKNOWN = -1;
    private static final int MOST_TICKS = 20;

    /** Counts the ticks without a leader. */
    private long ticks;

    private long firstAskedAt = UNKNOWN;
    private long roundTripTicks = UNKNOWN;
    private long backedAt = Long.MIN_VALUE / 2;
    private long termOfBackedTrial = UNKNOWN;

    void tick() {
        ticks++;
    }

    /** There is a leader, and the next election may meet another network. */
    void reset() {
        firstAskedAt = UNKNOWN;
        roundTripTicks = UNKNOWN;
    }

    void onAsked() {
        firstAskedAt = firstAskedAt == UNKNOWN ? ticks : firstAskedAt;
    }

    void onAnswered() {
        if (roundTripTicks == UNKNOWN && firstAskedAt != UNKNOWN) {
            roundTripTicks = ticks - firstAskedAt;
        }
    }

    void onTrialBacked(long term) {
        if (term != termOfBackedTrial) {
            termOfBackedTrial = term;
            backedAt = ticks;
        }
    }

    void onVoted() {
        backedAt = ticks;
    }

    /** A round trip that spans one tick may have taken no time. */
    boolean isOver() {
        return ticks - backedAt >= Math.min(MOST_TICKS, (roundTripTicks - 1) * 3 / 2);
    }
}
