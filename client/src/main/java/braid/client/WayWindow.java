package braid.client;

import braid.link.DelayWindow;
import java.util.ArrayDeque;

/**
 * How much a writer may have in the queues that all sessions of a {@link Way} share. Their own windows cannot keep those short, since even
 * the least of them add up to seconds when there are many shards and writers. Under a backlog the sessions take turns, so that their
 * batches are few and large.
 *
 * <p>What went before an answered batch, or with it, has left the shared queues. So a shard that is slow or stuck holds up no other.
 */
final class WayWindow {
    private static final int LEAST_BYTES = 32 << 10;
    private static final int FIRST_BYTES = 128 << 10;
    private static final int MOST_BYTES = 256 << 20;

    /** A full window may hold only what went to stuck shards. So it still lets batches through at this rate, for their answers. */
    private static final double TRICKLE_BYTES_PER_MICRO = 0.032;

    private static final long LONGEST_TRICKLE_MICROS = 500_000;

    /** The batches of one message. */
    private static final class Round {
        final long sentAt;
        int bytes;

        Round(long sentAt) {
            this.sentAt = sentAt;
        }
    }

    private final DelayWindow window = new DelayWindow(LEAST_BYTES, FIRST_BYTES, MOST_BYTES, 1);
    private final UsualRate usual = new UsualRate();
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private long bytesUnderWay;
    private long fullAt = Long.MIN_VALUE;

    /** Returns whether a batch may go now, and if so counts it. Only a session that has nothing under way may trickle. */
    boolean tryTake(int bytes, long now, boolean mayTrickle) {
        Round last = rounds.peekLast();
        if (last != null && bytesUnderWay >= window.bytes()) {
            usual.onUnanswered(now - rounds.element().sentAt);
            if (bytesUnderWay >= usual.bytes()) {
                fullAt = now;
                double dueMicros = Math.min(bytes / TRICKLE_BYTES_PER_MICRO, LONGEST_TRICKLE_MICROS);
                if (!mayTrickle || now - last.sentAt < dueMicros) {
                    return false;
                }
            }
        }
        if (last == null || last.sentAt != now) {
            last = new Round(now);
            rounds.add(last);
        }
        last.bytes += bytes;
        bytesUnderWay += bytes;
        return true;
    }

    void onAnswered(long sentAt, long now) {
        int bytes = 0;
        while (!rounds.isEmpty() && rounds.element().sentAt <= sentAt) {
            bytes += rounds.remove().bytes;
        }
        if (bytes == 0) {
            return;
        }
        bytesUnderWay -= bytes;
        boolean wasFull = fullAt >= sentAt;
        boolean isSlow = window.isSlow(now - sentAt, SendWindow.SLACK_MICROS);
        if (isSlow && usual.bytes() <= LEAST_BYTES) {
            window.suspectLongerWay(now - sentAt);
        }
        window.onAnswered(bytes, now - sentAt, SendWindow.SLACK_MICROS, wasFull);
        usual.onAnswered(bytes, sentAt, now, !wasFull && !isSlow);
    }

    /** Forgets what is under way, since that will not be answered here. */
    void clear() {
        rounds.clear();
        bytesUnderWay = 0;
    }
}
