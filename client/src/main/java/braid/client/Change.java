package braid.client;

import braid.model.Cursor;
import braid.model.Header;
import braid.model.Stamps;
import braid.wire.Bytes;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A put or a delete, which may be kept.
 *
 * @param value null for a delete
 * @param cursor resumes right after this change
 */
public record Change(
        String table,
        int partition,
        long sequence,
        long stamp,
        Bytes key,
        @Nullable Bytes value,
        List<Header> headers,
        Cursor cursor) {

    public boolean isDelete() {
        return value == null;
    }

    /** Returns when the change was saved, by the nodes' clocks. */
    public Instant time() {
        return Stamps.toInstant(stamp);
    }

    public String keyText() {
        return key.text();
    }

    public @Nullable String valueText() {
        return value == null ? null : value.text();
    }
}
