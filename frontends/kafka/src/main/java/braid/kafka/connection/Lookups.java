package braid.kafka.connection;

import braid.host.real.MemoryBudget;
import java.util.concurrent.CompletableFuture;

/**
 * What the frontend is asking the cluster on behalf of requests that are not writes. One request can cause thousands of
 * calls, which go on after its connection has closed. They have a limit of their own within the budget's work, so that
 * heartbeats and fetches never wait for writes.
 */
public final class Lookups {
    /** A call's futures and messages, in the frontend and in the node. */
    public static final int CALL_BYTES = 1 << 10;

    /** A request of this size causes a few calls at most. */
    private static final int TINY_BYTES = 256;

    private final MemoryBudget budget;
    private long bytes;

    public Lookups(MemoryBudget budget) {
        this.budget = budget;
    }

    boolean admits(int requestBytes) {
        return bytes < budget.limit() / (requestBytes <= TINY_BYTES ? 4 : 16);
    }

    /** Counts memory until an answer has come, which must happen on the frontend's loop. */
    public void countUntil(CompletableFuture<?> answer, long more) {
        if (!answer.isDone()) {
            add(more);
            var unused = answer.whenComplete((value, failure) -> add(-more));
        }
    }

    private void add(long more) {
        bytes += more;
        budget.addWork(more);
    }
}
