package braid.http;

import braid.model.BraidException;
import braid.model.ErrorCode;

/** Something that all connections draw on. */
final class Quota {
    private final long limit;
    private final String what;
    private long used;

    Quota(long limit, String what) {
        this.limit = limit;
        this.what = what;
    }

    /** Takes an amount, or throws {@code OVERLOADED}. */
    void take(long amount) {
        if (used + amount > limit) {
            throw new BraidException(
                    ErrorCode.OVERLOADED,
                    "This node is at its limit of " + limit + " " + what + ". Try later, or another node.",
                    1000);
        }
        used += amount;
    }

    void giveBack(long amount) {
        used -= amount;
    }
}
