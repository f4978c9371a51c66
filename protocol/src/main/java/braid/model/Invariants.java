package braid.model;

import java.util.Arrays;

/** Checks that stay on in production. A failed one is a bug, and stops the node. */
public final class Invariants {
    private Invariants() {}

    /** Throws unless the condition holds; the values are listed after the message. */
    public static void check(boolean condition, String message, Object... values) {
        if (!condition) {
            throw new IllegalStateException(values.length == 0 ? message : message + ": " + Arrays.toString(values));
        }
    }
}
