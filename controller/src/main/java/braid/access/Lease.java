package braid.access;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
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

    private final Loop loop;
    private final Catalog catalog;
    private final int self;
    private final Consumer<BraidException> onLapse;
    private long askedAt;
    private boolean renewing;
    private boolean wasHeld;

    Lease(Loop loop, Catalog catalog, int self, Consumer<BraidException> onLapse) {
        this.loop = loop;
        this.catalog = catalog;
        this.self = self;
        this.onLapse = onLapse;
        this.askedAt = loop.nowMicros();
        loop.every(LOOK_MICROS, this::look);
    }

    boolean isHeld() {
        return catalog.hasBeenCurrent() && loop.nowMicros() - askedAt < LIFE_MICROS;
    }

    BraidException lapsed() {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Node %d has not heard from the catalog lately, so it cannot tell which tokens are revoked. Try another node."
                        .formatted(self));
    }

    private void look() {
        if (wasHeld && !isHeld()) {
            onLapse.accept(lapsed());
        }
        wasHeld = isHeld();
        long now = loop.nowMicros();
        if (!renewing && now - askedAt >= RENEW_AFTER_MICROS) {
            renewing = true;
            CompletableFuture<?> renewal = catalog.refresh().thenRun(() -> {
                if (catalog.members().stream().anyMatch(member -> member.node() == self)) {
                    askedAt = now;
                }
            });
            Futures.whenDone(loop, renewal, done -> renewing = false, refusal -> renewing = false);
        }
    }
}
