package braid.server;

import braid.model.BraidException;
import braid.shard.loss.Confirmations;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a request may still be acknowledged. Its answer waits for the slowest of its shards, and a forced recovery
 * may meanwhile have given up what the others had saved. Owned by the loop.
 */
public final class Assurance {
    private static final int NOTHING_SAVED = Integer.MAX_VALUE;

    private final FrontendContext context;
    private final long begunAt;
    private final BitSet shards = new BitSet();
    private int recoveriesAtFirstSave = NOTHING_SAVED;

    /** Two histories may have had equally many recoveries. */
    private long historyAtFirstSave;

    public Assurance(FrontendContext context) {
        this.context = context;
        this.begunAt = context.loop().nowMicros();
    }

    public void onPartSaved(int shard) {
        shards.set(shard);
        onSaved();
    }

    public void onSaved() {
        if (recoveriesAtFirstSave == NOTHING_SAVED) {
            recoveriesAtFirstSave = context.recoveries();
            historyAtFirstSave = context.catalogEpoch();
        }
    }

    /** To be called once all parts are saved. Completes if there was a moment at which none of them was lost. */
    public CompletableFuture<Void> confirm() {
        return context.loop().nowMicros() - begunAt > Confirmations.FRESH_MICROS
                ? context.confirm(shards, recoveriesAtFirstSave)
                : CompletableFuture.completedFuture(null);
    }

    /** Returns the refusal to give in place of an acknowledgement, or null. */
    public @Nullable BraidException doubt() {
        boolean isUnchanged =
                context.recoveries() == recoveriesAtFirstSave && context.catalogEpoch() == historyAtFirstSave;
        return isUnchanged || recoveriesAtFirstSave == NOTHING_SAVED ? null : Confirmations.doubt();
    }
}
