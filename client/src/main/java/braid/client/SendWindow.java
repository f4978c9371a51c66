package braid.client;

import braid.link.DelayWindow;
import braid.model.ErrorCode;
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

    private static final long MOST_COVERED_MICROS = 2_000_000;

    private final DelayWindow window = new DelayWindow(MIN_BYTES, 2 * MIN_BYTES, MAX_BYTES, 1);
    private final UsualRate usual = new UsualRate(MOST_COVERED_MICROS);

    /** After a setback the next copy is likely to be refused too, or to be needless, so only one goes until it is answered. */
    private boolean probing;

    boolean hasRoom(int bytesSent) {
        return probing ? bytesSent == 0 : bytesSent < bytes();
    }

    /** Returns the size up to which a batch may be filled. It takes one change of any size. */
    int batchBytes() {
        return Math.min(Limits.BATCH_BYTES, bytes() / 2);
    }

    void onSaved(int batchBytes, long sentAt, long now, boolean wasFull, long wayMicros) {
        long slack = SLACK_MICROS + wayMicros;
        window.onAnswered(batchBytes, now - sentAt, slack, wasFull);
        usual.onAnswered(batchBytes, sentAt, now, !wasFull && !window.isSlow(now - sentAt, slack));
        probing = false;
    }

    void onUnanswered(long waitedMicros) {
        usual.onUnanswered(waitedMicros);
    }

    void inherit(SendWindow earlier, double part) {
        usual.inherit(earlier.usual, part);
    }

    void onSetback() {
        window.reset();
        usual.onUnanswered(0);
        probing = true;
    }

    /** Follows the setback. Only the leader calls a batch late, and it then tells its time, so the next ones are likely to be saved. */
    void onRefused(ErrorCode why) {
        if (why == ErrorCode.TIMED_OUT) {
            probing = false;
        } else if (why == ErrorCode.OVERLOADED) {
            usual.halve();
        }
    }

    private int bytes() {
        return probing ? window.bytes() : Math.max(window.bytes(), (int) Math.min(MAX_BYTES, usual.bytes()));
    }
}
