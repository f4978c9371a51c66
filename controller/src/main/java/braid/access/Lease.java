package braid.access;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Bounds how long a node serves tokens by a copy of the catalog that may lack their revocation. It lasts from the moment
 * at which the node last asked for the present catalog, and found itself a member there.
 */
final class Lease {
    private static final long LIFE_MICROS = 60_000_000;

    /** Another node counts this long, which allows for a slower clock and for the ending of links. */
    static final long SURELY_OVER_MICROS = LIFE_MICROS + 2_000_000;

    private static final long RENEW_AFTER_MICROS = 20_000_000;
    private static final long LOOK_MICROS = 500_000;

    private final NodeContext context;
    private final Consumer<BraidException> onLapse;
    private long askedAt;
    private boolean renewing;
    private boolean wasHeld;

    Lease(NodeContext context, Consumer<BraidException> onLapse) {
        this.context = context;
        this.onLapse = onLapse;
        this.askedAt = context.loop().nowMicros();
        context.loop().every(LOOK_MICROS, this::look);
    }

    boolean isHeld() {
        return context.catalog().hasBeenCurrent() && context.loop().nowMicros() - askedAt < LIFE_MICROS;
    }

    BraidException lapsed() {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Node %d has not heard from the catalog lately, so it cannot tell which tokens are revoked. Try another node."
                        .formatted(context.self()));
    }

    private void look() {
        if (wasHeld && !isHeld()) {
            onLapse.accept(lapsed());
        }
        wasHeld = isHeld();
        long now = context.loop().nowMicros();
        if (!renewing && now - askedAt >= RENEW_AFTER_MICROS) {
            renewing = true;
            CompletableFuture<?> renewal = context.catalog().refresh().thenRun(() -> {
                if (context.catalog().members().stream().anyMatch(member -> member.node() == context.self())) {
                    askedAt = now;
                }
            });
            Futures.whenDone(context.loop(), renewal, done -> renewing = false, refusal -> renewing = false);
        }
    }
}
