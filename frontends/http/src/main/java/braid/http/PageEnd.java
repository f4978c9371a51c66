package braid.http;

import braid.host.Loop;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides when a page that has changes, and room for more, is sent: once it has all that could be read at the time of its
 * request. If it ended sooner, a reader could fall behind however fast it asked. If it ended later, it would hold back
 * changes that are late already. It waits for streams that are still opening, or a slow one would lose to the others in every page.
 *
 * <p>These times only choose where one page ends and the next begins.
 */
final class PageEnd {
    /** Changes younger than this may still be on their way. The page does not wait for them. */
    private static final long ON_THE_WAY_MILLIS = 50;

    /** Up to this age, changes that come no faster than they are written are taken to be the newest that there are. */
    private static final long SLOW_WAY_MILLIS = 1_000;

    private static final long PAUSE_MICROS = 25_000;

    /** The longest that a page holds a change, as when this node's clock is wrong. */
    private static final long HOLD_MICROS = 200_000;

    /** A reader that is far behind pays for an opening with each page. If that was slow, both times are up to so much longer. */
    private static final double MOST_STRETCH = 4;

    private final Loop loop;
    private final Runnable send;
    private final long askedAtMillis;
    private final long askedAtMicros;
    private final Set<Integer> opening;
    private Loop.Timer timer = () -> {};
    private long leastLagMillis = Long.MAX_VALUE;
    private long deadline = Long.MAX_VALUE;
    private long openingMicros = -1;
    private double stretch = 1;

    PageEnd(Loop loop, Collection<Integer> streams, Runnable send) {
        this.opening = new HashSet<>(streams);
        this.loop = loop;
        this.send = send;
        this.askedAtMillis = loop.wallMicros() / 1000;
        this.askedAtMicros = loop.nowMicros();
    }

    /** Hears that a stream has passed a hand-off, after which it opens anew. */
    void onPassed(int stream) {
        opening.add(stream);
    }

    /** Hears of each batch. */
    void onHeardOf(int stream) {
        if (openingMicros < 0) {
            openingMicros = loop.nowMicros() - askedAtMicros;
        }
        if (opening.remove(stream) && opening.isEmpty() && deadline != Long.MAX_VALUE) {
            sendAfterAPause();
        }
    }

    /** Hears how far all streams have come, after each batch from the first that has a change. */
    void onBatch(long completeMillis) {
        long lagMillis = loop.wallMicros() / 1000 - completeMillis;
        // Stamps from the future say as little about the end of the stream as those from long ago.
        boolean farOff = Math.abs(lagMillis) > SLOW_WAY_MILLIS;
        stretch = farOff ? Math.max(1, Math.min(MOST_STRETCH, (double) openingMicros / PAUSE_MICROS)) : 1;
        deadline = Math.min(deadline, loop.nowMicros() + (long) (stretch * HOLD_MICROS));
        if (!farOff && completeMillis >= askedAtMillis - ON_THE_WAY_MILLIS) {
            sendAfter(0);
        } else if (farOff || lagMillis < leastLagMillis) {
            sendAfterAPause();
        }
        leastLagMillis = Math.min(leastLagMillis, lagMillis);
    }

    /** Hears that one of several streams has come to a hand-off. A resize brings the others to theirs at about the same time. */
    void onArrival() {
        deadline = Math.min(deadline, loop.nowMicros() + HOLD_MICROS);
        sendAfterAPause();
    }

    void cancel() {
        timer.cancel();
    }

    private void sendAfterAPause() {
        sendAfter(Math.min(
                opening.isEmpty() ? (long) (stretch * PAUSE_MICROS) : HOLD_MICROS, deadline - loop.nowMicros()));
    }

    private void sendAfter(long micros) {
        timer.cancel();
        timer = loop.schedule(Math.max(0, micros), send);
    }
}
