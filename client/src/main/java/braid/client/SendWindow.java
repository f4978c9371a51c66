package braid.client;

import braid.model.Limits;

/**
 * How much a session may have on its way to a shard. It grows while answers are quick and shrinks while they are slow,
 * so a backlog waits in its writer, where it costs nothing, and is not refused by a shard and sent again.
 */
final class SendWindow {
    static final int MIN_BATCH_BYTES = 8 << 10;

    private static final int MIN_BYTES = 2 * MIN_BATCH_BYTES;
    private static final int MAX_BYTES = 4 << 20;

    /** An answer is slow if it takes this much longer than twice the quickest. */
    private static final long SLACK_MICROS = 120_000;

    /** The quickest is forgotten this slowly, so that a way that has become longer for good does not keep it small. */
    private static final int MEMORY_ANSWERS = 1024;

    private int bytes = 2 * MIN_BYTES;
    private long quickest = Long.MAX_VALUE / 4;

    boolean hasRoom(int bytesSent) {
        return bytesSent < bytes;
    }

    /** Returns the size up to which a batch may be filled. It takes one change of any size. */
    int batchBytes() {
        return Math.min(Limits.BATCH_BYTES, bytes / 2);
    }

    /** Doubles or halves the window in a round trip. It grows only if more was waiting than it let through. */
    void onSaved(int batchBytes, long roundTripMicros, boolean wasFull) {
        quickest = Math.min(roundTripMicros, quickest + (roundTripMicros - quickest) / MEMORY_ANSWERS);
        if (roundTripMicros > 2 * quickest + SLACK_MICROS) {
            bytes = Math.max(MIN_BYTES, bytes - batchBytes / 2);
        } else if (wasFull) {
            bytes = Math.min(MAX_BYTES, bytes + batchBytes);
        }
    }

    void onSetback() {
        bytes = MIN_BYTES;
    }
}
