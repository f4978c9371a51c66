package braid.server;

import braid.model.BraidException;
import braid.model.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a request may still be acknowledged. Its answer waits for the slowest of its shards, and a forced recovery
 * may meanwhile have given up what the others had saved. Owned by the loop.
 */
public final class Assurance {
    private final FrontendContext context;
    private int recoveriesAtFirstSave = Integer.MAX_VALUE;

    public Assurance(FrontendContext context) {
        this.context = context;
    }

    public void onPartSaved() {
        recoveriesAtFirstSave = Math.min(recoveriesAtFirstSave, context.recoveries());
    }

    /** Returns the refusal to give in place of an acknowledgement, or null. */
    public @Nullable BraidException doubt() {
        return context.recoveries() > recoveriesAtFirstSave
                ? new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "A shard was recovered by force during this write, so a part that was saved may be lost.")
                : null;
    }
}
