package braid.client;

import braid.link.DelayWindow;
import braid.model.Limits;

/**
 * How much a session may have on its way to a shard. So a backlog waits in its writer, where it costs nothing, and is
 * not refused by a shard and sent again.
 */
final class SendWindow {
    static final int MIN_BATCH_BYTES = 8 << 10;

    private static final int MIN_BYTES = 2 * MIN_BATCH_BYTES;
    private static final int MAX_BYTES = 4 << 20;

    /** An answer is slow if it takes this much longer than twice the quickest. */
    private static final long SLACK_MICROS = 120_000;

    private final DelayWindow window = new DelayWindow(MIN_BYTES, 2 * MIN_BYTES, MAX_BYTES, 1);

    boolean hasRoom(int bytesSent) {
        return bytesSent < window.bytes();
    }

    boolean fits(int batchBytes) {
        return batchBytes <= window.bytes();
    }

    /** Returns the size up to which a batch may be filled. It takes one change of any size. */
    int batchBytes() {
        return Math.min(Limits.BATCH_BYTES, window.bytes() / 2);
    }

    void onSaved(int batchBytes, long roundTripMicros, boolean wasFull) {
        window.onAnswered(batchBytes, roundTripMicros, SLACK_MICROS, wasFull);
    }

    void onSetback() {
        window.reset();
    }
}
