package braid.replication;

import braid.raft.Budgets;

/**
 * Decides how long a busy follower that nobody reads from may leave its entries unapplied. Several are much cheaper to
 * apply together, while the processor's caches are warm. A quiet one applies each at once.
 */
final class ApplyDelay {
    private static final long PERIOD_MICROS = 200_000;
    private static final int BUSY_ENTRIES = 5;

    private final long maxBytes;
    private long periodStart = Long.MIN_VALUE / 2;
    private long committedAtStart;
    private boolean busy;

    ApplyDelay(Budgets budgets) {
        maxBytes = budgets.appendBytes() / 16;
    }

    /** What is committed at the end of a period stays due until it is applied, however often this is asked. */
    boolean mayWait(long applied, long committed, long unappliedBytes, long now) {
        if (now - periodStart < PERIOD_MICROS) {
            return busy && applied >= committedAtStart && unappliedBytes < maxBytes;
        }
        busy = now - periodStart < 2 * PERIOD_MICROS && committed - committedAtStart >= BUSY_ENTRIES;
        periodStart = now;
        committedAtStart = committed;
        return false;
    }
}
