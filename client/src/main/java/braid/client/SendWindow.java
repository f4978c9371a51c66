package braid.client;

import braid.link.DelayWindow;
import braid.model.ErrorCode;
import braid.model.Limits;

/**
 * How much a session may have on its way to a shard. So a backlog waits in its writer, where it costs nothing, and is
 * not refused by a shard and sent again.
 *
 * <p>Slow answers shrink the window, but a writer that has kept its pace did not cause them. So it may keep its <em>usual</em> rate,
 * that of the times when it had no backlog and quick answers, through a pause or a delay. A flood has no such rate.
 */
final class SendWindow {
    static final int MIN_BATCH_BYTES = 8 << 10;

    private static final int MIN_BYTES = 2 * MIN_BATCH_BYTES;
    private static final int MAX_BYTES = 4 << 20;

    /** An answer is slow if it takes this much longer than twice the quickest. */
    private static final long SLACK_MICROS = 120_000;

    /**
     * The window covers one and a half of the last round trip at the usual rate, within these bounds. If it took a failover's whole
     * backlog at once, one writer's oldest change would wait behind the newest of all others.
     */
    private static final long LEAST_COVERED_MICROS = 120_000;

    private static final long MOST_COVERED_MICROS = 2_000_000;

    /** After a longer silence the leader is more likely gone than far. */
    private static final long MOST_UNANSWERED_MICROS = 300_000;

    /** The usual rate is learnt in about this time, and under a backlog it is forgotten in the other. */
    private static final double MEMORY_MICROS = 1_000_000;

    private static final double BACKLOG_MEMORY_MICROS = 10_000_000;

    private final DelayWindow window = new DelayWindow(MIN_BYTES, 2 * MIN_BYTES, MAX_BYTES, 1);
    private double usualBytesPerMicro;
    private long coveredMicros = LEAST_COVERED_MICROS;
    private long unansweredMicros;
    private long savedAt;

    /** After a setback the next copy is likely to be refused too, or to be needless, so only one goes until it is answered. */
    private boolean probing;

    boolean hasRoom(int bytesSent) {
        return probing ? bytesSent == 0 : bytesSent < bytes();
    }

    boolean fits(int batchBytes) {
        return batchBytes <= bytes();
    }

    /** Returns the size up to which a batch may be filled. It takes one change of any size. */
    int batchBytes() {
        return Math.min(Limits.BATCH_BYTES, bytes() / 2);
    }

    void onSaved(int batchBytes, long sentAt, long now, boolean wasFull) {
        window.onAnswered(batchBytes, now - sentAt, SLACK_MICROS, wasFull);
        boolean isUsual = !wasFull && !window.isSlow(now - sentAt, SLACK_MICROS);
        usualBytesPerMicro *=
                Math.max(0, 1 - Math.abs(now - savedAt) / (isUsual ? MEMORY_MICROS : BACKLOG_MEMORY_MICROS));
        usualBytesPerMicro += isUsual ? batchBytes / MEMORY_MICROS : 0;
        coveredMicros = Math.max(LEAST_COVERED_MICROS, Math.min((now - sentAt) * 3 / 2, MOST_COVERED_MICROS));
        unansweredMicros = 0;
        savedAt = now;
        probing = false;
    }

    /** The round trip is at least as long as the oldest batch has waited. */
    void onUnanswered(long waitedMicros) {
        unansweredMicros = Math.min(waitedMicros * 3 / 2, MOST_UNANSWERED_MICROS);
    }

    void inherit(SendWindow earlier, double part) {
        usualBytesPerMicro += part * earlier.usualBytesPerMicro;
        savedAt = Math.max(savedAt, earlier.savedAt);
    }

    void onSetback() {
        window.reset();
        unansweredMicros = 0;
        probing = true;
    }

    /** Follows the setback. Only the leader calls a batch late, and it then tells its time, so the next ones are likely to be saved. */
    void onRefused(ErrorCode why) {
        if (why == ErrorCode.TIMED_OUT) {
            probing = false;
        } else if (why == ErrorCode.OVERLOADED) {
            usualBytesPerMicro /= 2;
        }
    }

    private int bytes() {
        int usual = (int) Math.min(MAX_BYTES, usualBytesPerMicro * Math.max(coveredMicros, unansweredMicros));
        return probing ? window.bytes() : Math.max(window.bytes(), usual);
    }
}
