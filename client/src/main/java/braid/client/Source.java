package braid.client;

import braid.model.BraidException;
import braid.model.Feed;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Something to take batches from, one thread at a time: a {@link Reader} or a group's worker. It rides through every
 * passing failure. After a final one, {@code poll} throws a {@link BraidException}.
 */
public interface Source extends AutoCloseable {
    /** Returns the feed as it was when reading began. */
    Feed feed();

    /** Returns the next batch, or null if none comes in time or the source {@link #isFinished()}. */
    @Nullable
    Batch poll(Duration timeout);

    /** Returns the next batch, or null at once. */
    @Nullable
    Batch poll();

    /**
     * Calls back on the client's loop when it is worth polling: once soon, and then once after each time that {@code
     * poll} has returned null. An exception from the callback closes this source, and no other.
     */
    void onReady(Runnable callback);

    /** Returns the passing failure, or the wait for another worker, that holds a stream up just now, or null. Any thread may call. */
    @Nullable
    BraidException obstacle();

    /** Returns whether a source that reads until now has given everything. */
    boolean isFinished();

    @Override
    void close();
}
