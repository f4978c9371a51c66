package braid.protocol;

import braid.model.BraidException;
import braid.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Checks what a client asked for. */
public final class Arguments {
    private Arguments() {}

    /** Refuses with {@code INVALID_ARGUMENT} unless the condition holds. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of its library.
    public static void require(boolean condition, String format, @Nullable Object... values) {
        if (!condition) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, format.formatted(values));
        }
    }
}
