package braid.client;

import braid.model.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * A worker's own record of its progress, such as a table in the database that the changes go to. It is called from
 * inside {@code poll}, on that thread. What it throws comes out of {@code poll}, and the next poll tries again.
 */
public interface CursorStore {
    /**
     * The worker has gained a stream. In one transaction, store the epoch unless a higher one is there, and read the
     * cursor. From then on, save progress only where the stored epoch is still this one: that stops an earlier holder.
     *
     * @return the stream's last saved cursor, or null to begin where the group starts
     */
    @Nullable
    Cursor gained(int stream, long epoch);

    /** The worker gets no more of a stream. If it is giving the stream up in good order, it can still save progress. */
    default void lost(int stream, long epoch) {}
}
