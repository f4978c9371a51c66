package braid.client;

import braid.model.Cursor;
import braid.model.Header;
import braid.wire.Bytes;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A put or a delete, which may be kept.
 *
 * @param key empty only for a Kafka record whose key was empty or null
 * @param value null for a delete
 * @param cursor resumes right after this change
 * @param hasKey false for a Kafka record whose key was null
 * @param timestamp the time that a Kafka producer gave the record, or null
 * @param time when it was saved, by the nodes' clocks
 */
public record Change(
        String table,
        int partition,
        long sequence,
        long stamp,
        Bytes key,
        @Nullable Bytes value,
        List<Header> headers,
        Cursor cursor,
        boolean hasKey,
        @Nullable Instant timestamp,
        Instant time) {

    public boolean isDelete() {
        return value == null;
    }

    /** Returns whether this is a row of a snapshot. Its stamp and its time are then the snapshot's. */
    public boolean isInSnapshot() {
        return cursor.isInSnapshot();
    }

    public String keyText() {
        return key.text();
    }

    public @Nullable String valueText() {
        return value == null ? null : value.text();
    }
}
