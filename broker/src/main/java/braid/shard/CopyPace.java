package braid.shard;

import braid.host.Loop;
import java.util.concurrent.CompletableFuture;

/**
 * Spaces out the copies of all a node's shards. History grows while it is copied, so the pace is on top of the writes:
 * a copy at twice their rate has caught up before the retention has passed once.
 */
public final class CopyPace {
    private static final long BYTES_PER_SECOND = 128_000_000;
    private static final int TIMES_THE_WRITES = 2;

    private final Loop loop;
    private long nextPieceAtMicros = Long.MIN_VALUE;

    public CopyPace(Loop loop) {
        this.loop = loop;
    }

    /** Completes when the pace allows for bytes that have just arrived from a node that is written at some rate. */
    public CompletableFuture<Void> paidFor(int bytes, long writtenBytesPerSecond) {
        long now = loop.nowMicros();
        long rate = BYTES_PER_SECOND + TIMES_THE_WRITES * writtenBytesPerSecond;
        nextPieceAtMicros = Math.max(nextPieceAtMicros, now) + bytes * 1_000_000L / rate;
        CompletableFuture<Void> paid = new CompletableFuture<>();
        loop.schedule(nextPieceAtMicros - now, () -> paid.complete(null));
        return paid;
    }
}
