package braid.shard;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.DateProtocol.Redate;
import java.util.concurrent.CompletableFuture;

/**
 * Notices that a shard's stamps are far ahead of its leader's clock, and has the catalog's leader look at all the clocks.
 * Writes wait a moment for the answer, or they would be misdated. If only this clock is behind, they do so once.
 */
public final class DateCheck {
    /** Stamps that are less ahead stand still until the clocks have caught up. */
    public static final long LEAST_LEAD_MILLIS = 10_000;

    private static final long ASK_AGAIN_MICROS = 1_000_000;
    private static final long FORGET_MICROS = 10_000_000;
    private static final long PATIENCE_MICROS = 1_000_000;

    private final NodeContext context;
    private long askedAt = Long.MIN_VALUE / 2;
    private long leadWhenAsked;
    private long waitUntil = Long.MIN_VALUE;

    DateCheck(NodeContext context) {
        this.context = context;
    }

    /** Throws while a write should wait. */
    void requireDated(Shard shard) {
        DateNote note = shard.dateNote();
        boolean isLifting =
                note.hasCeiling() && note.ceiling() == context.catalog().dates().lastBoundary();
        if (isLifting || (check(shard) && context.loop().nowMicros() < waitUntil)) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "The clock of node " + context.self() + " has gone back, and is being checked.");
        }
    }

    /** Returns whether this node leads the shard and its stamps are ahead, and if so sees that the catalog is asked. */
    boolean check(Shard shard) {
        long stamp = shard.replica().lastStamp();
        long lead = context.catalog().dates().leadMillis();
        if (shard.id() == Catalog.SHARD
                || !shard.replica().isLeader()
                || Stamps.toMillis(stamp) - lead - context.loop().wallMicros() / 1000 < LEAST_LEAD_MILLIS) {
            return false;
        }
        long now = context.loop().nowMicros();
        if (now - askedAt >= ASK_AGAIN_MICROS || lead != leadWhenAsked) {
            boolean isNews = now - askedAt >= FORGET_MICROS || lead != leadWhenAsked;
            waitUntil = isNews ? now + PATIENCE_MICROS : waitUntil;
            askedAt = now;
            leadWhenAsked = lead;
            CompletableFuture<?> unused = context.leaders()
                    .call(new Redate(stamp))
                    .thenCompose(done -> context.catalog().refresh())
                    .thenRun(() -> waitUntil = Long.MIN_VALUE);
        }
        return true;
    }
}
