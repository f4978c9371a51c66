package braid.connector;

import braid.client.NamedWriter;
import braid.postgres.Budget;

/** Counts a source's writes against the budget of all sources until they are saved. It does so in steps, of which the first is free. */
final class UnsavedWrites {
    private static final long STEP_BYTES = 256 << 10;

    /** The client's own objects for a write. */
    private static final long OVERHEAD_BYTES = 200;

    private final NamedWriter writer;
    private final Budget budget;
    private long uncounted;

    UnsavedWrites(NamedWriter writer, Budget budget) {
        this.writer = writer;
        this.budget = budget;
    }

    /** Must follow each write. It waits while the node's sources have too much unsaved. */
    void add(long bytes) throws InterruptedException {
        uncounted += bytes + OVERHEAD_BYTES;
        if (uncounted >= STEP_BYTES) {
            Budget.Hold hold = budget.newHold();
            hold.take(uncounted);
            uncounted = 0;
            var unused = writer.flush().whenComplete((saved, failure) -> hold.close());
        }
    }
}
