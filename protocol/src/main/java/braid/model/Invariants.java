package braid.model;

import java.util.Arrays;

/** Checks that stay on in production. A failed one is a bug, and stops the node. */
public final class Invariants {
    /** State that cannot be trusted any more, so that no request's boundary may let the node go on. */
    public static final class Broken extends IllegalStateException {
        private static final long serialVersionUID = 1;

        private Broken(String message) {
            super(message);
        }
    }

    private Invariants() {}

    /** Throws unless the condition holds; the values are listed after the message. */
    public static void check(boolean condition, String message, Object... values) {
        if (!condition) {
            throw new Broken(values.length == 0 ? message : message + ": " + Arrays.toString(values));
        }
    }
}
