package braid.upkeep;

import braid.host.Loop;
import java.util.concurrent.CompletableFuture;

/** Spaces out the copies of all a node's shards, by as much as their sources ask. */
final class CopyPace {
    private final Loop loop;
    private long nextPieceAtMicros = Long.MIN_VALUE;

    CopyPace(Loop loop) {
        this.loop = loop;
    }

    /** Completes when the pace allows for a piece that has just arrived, and that is worth so much time. */
    CompletableFuture<Void> paidFor(long micros) {
        long now = loop.nowMicros();
        nextPieceAtMicros = Math.max(nextPieceAtMicros, now) + micros;
        CompletableFuture<Void> paid = new CompletableFuture<>();
        loop.schedule(nextPieceAtMicros - now, () -> paid.complete(null));
        return paid;
    }
}
