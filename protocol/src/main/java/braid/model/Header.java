package braid.model;

import braid.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** A named value that travels with a change. Names may repeat. As in Kafka, a null value differs from an empty one. */
public record Header(String name, @Nullable Bytes value) {
    public @Nullable String valueText() {
        return value == null ? null : value.text();
    }
}
