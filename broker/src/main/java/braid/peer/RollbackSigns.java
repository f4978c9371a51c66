package braid.peer;

import java.util.function.LongSupplier;

/**
 * Counts the cursors that this node has refused as from another history, though no restore or recovery is on record that could have
 * ended it. Then the disks were rolled back, and nobody has said so. Owned by the node's loop.
 */
public final class RollbackSigns {
    private static final long RECENT_MICROS = 3_600_000_000L;

    private final LongSupplier nowMicros;
    private long total;
    private long lastAt;
    private int recoveriesThen;

    RollbackSigns(LongSupplier nowMicros) {
        this.nowMicros = nowMicros;
    }

    /** Notes such a cursor, while the catalog has so many recoveries and restores. */
    public void add(int recoveries) {
        total++;
        lastAt = nowMicros.getAsLong();
        recoveriesThen = recoveries;
    }

    public long total() {
        return total;
    }

    /** Returns whether there was one in the last hour, and the catalog has recorded nothing since. */
    public boolean isUnexplained(int recoveries) {
        return total > 0 && recoveries == recoveriesThen && nowMicros.getAsLong() - lastAt < RECENT_MICROS;
    }
}
