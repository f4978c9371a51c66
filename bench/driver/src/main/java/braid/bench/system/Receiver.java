package braid.bench.system;

import java.util.function.IntPredicate;

/** A worker, as its client sees it. Any thread may call it. */
public interface Receiver {
    /** How soon to offer again a batch that was not finished. */
    int RETRY_MILLIS = 10;

    /** Processes a batch. Returns false if the worker is slow and left some, which must be offered before any other. */
    boolean take(DeliveredBatch batch);

    /** The system refused the cursor of a stream, which has held these logs, as expired. */
    void onExpired(IntPredicate logs);

    /** The client has given up. */
    void onFailed(Throwable cause);
}
