package braid.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row before and after a change. An update has an old row only if its identity is full, has changed or is large. */
record RowImages(
        CapturedChange.Op op,
        @Nullable Row before,
        @Nullable Row after) {
    boolean hasValuesOf(List<String> key) {
        return (before == null || before.hasValuesOf(key)) && (after == null || after.hasValuesOf(key));
    }
}
