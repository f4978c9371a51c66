package braid.server;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Finds out whether a frontend's client still waits for an answer. One that has left may have changed its group through
 * another node since. So a frontend first reads the group's ticket or revision, then asks here, and only then changes it.
 */
public final class ClientPresence {
    private static final long RECHECK_MICROS = 20_000;

    private ClientPresence() {}

    /** Completes if the client waits. After a stall, the sockets must first show who has left. Call it on the loop. */
    public static CompletableFuture<Void> confirm(FrontendContext context, BooleanSupplier waits) {
        boolean waking = context.isWaking();
        Optional<BraidException> refusal = waits.getAsBoolean()
                ? context.trouble()
                : Optional.of(new BraidException(ErrorCode.UNAVAILABLE, "The client has gone."));
        if (refusal.isPresent()) {
            return CompletableFuture.failedFuture(refusal.get());
        } else if (!waking) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> pause = new CompletableFuture<>();
        context.loop().schedule(RECHECK_MICROS, () -> pause.complete(null));
        return pause.thenCompose(over -> confirm(context, waits));
    }
}
