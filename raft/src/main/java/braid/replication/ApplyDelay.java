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

    boolean mayWait(long committed, long unappliedBytes, long now) {
        if (now - periodStart < PERIOD_MICROS) {
            return busy && unappliedBytes < maxBytes;
        }
        busy = now - periodStart < 2 * PERIOD_MICROS && committed - committedAtStart >= BUSY_ENTRIES;
        periodStart = now;
        committedAtStart = committed;
        return false;
    }
}
