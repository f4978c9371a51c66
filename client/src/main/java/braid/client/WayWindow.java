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
    /** A batch costs a node as much as so many bytes. */
    private static final int BATCH_BYTES = 500;

    private static final int LEAST_BYTES = 16 << 10;
    private static final int MOST_BYTES = 256 << 20;

    /** These keep the queues shorter than the life of a copy. */
    private static final long SLACK_MICROS = 250_000;

    private static final long MOST_COVERED_MICROS = 400_000;

    /** If answers stay slow for so many round trips with the least window, the way has become longer. */
    private static final int TRIPS_AT_THE_LEAST = 3;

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

    private final DelayWindow window = new DelayWindow(LEAST_BYTES, 2 * LEAST_BYTES, MOST_BYTES, 1);
    private final UsualRate usual = new UsualRate(MOST_COVERED_MICROS);
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private long bytesUnderWay;
    private long fullAt = Long.MIN_VALUE;

    /** While all answers are slow, when their present round trip began. */
    private long slowTripAt = Long.MAX_VALUE;

    private int tripsAtTheLeast;
    private long lengthenedMicros;

    /** Returns the round trip of a way that has become longer, which says nothing of any one shard. Otherwise it is about 0. */
    long lengthenedMicros() {
        return lengthenedMicros;
    }

    /** Returns whether a batch may go now, and if so counts it. Only a session that has nothing under way may trickle. */
    boolean tryTake(int changeBytes, long now, boolean mayTrickle) {
        int bytes = changeBytes + BATCH_BYTES;
        Round last = rounds.peekLast();
        if (last != null && bytesUnderWay >= window.bytes()) {
            usual.onUnanswered(now - rounds.element().sentAt);
            if (bytesUnderWay >= usual.bytes()) {
                fullAt = now;
                double dueMicros = Math.min(changeBytes / TRICKLE_BYTES_PER_MICRO, LONGEST_TRICKLE_MICROS);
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
        lengthenedMicros = Math.min(lengthenedMicros, now - sentAt);
        boolean wasFull = fullAt >= sentAt;
        boolean isSlow = window.isSlow(now - sentAt, SLACK_MICROS);
        window.onAnswered(bytes, now - sentAt, SLACK_MICROS, wasFull);
        usual.onAnswered(bytes, sentAt, now, !wasFull && !isSlow);
        if (!isSlow) {
            slowTripAt = Long.MAX_VALUE;
            tripsAtTheLeast = 0;
        } else if (sentAt >= slowTripAt) {
            slowTripAt = now;
            onSlowTrip(now - sentAt);
        } else {
            slowTripAt = Math.min(slowTripAt, now);
        }
    }

    /** More than a hiccup, so the usual rate may be too much now. */
    private void onSlowTrip(long micros) {
        usual.halve();
        if (Math.max(window.bytes(), usual.bytes()) <= LEAST_BYTES && ++tripsAtTheLeast >= TRIPS_AT_THE_LEAST) {
            window.accept(micros, SLACK_MICROS);
            lengthenedMicros = micros;
        }
    }

    /** Forgets what is under way, since that will not be answered here. */
    void clear() {
        rounds.clear();
        bytesUnderWay = 0;
    }
}
