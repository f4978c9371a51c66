package braid.http;

import braid.host.Loop;
import braid.model.Stamps;

/**
 * Decides when a page that has changes, and room for more, is sent: once it is complete through the time of its request,
 * or no more is coming. If it ended sooner, a reader could fall behind however fast it asked.
 *
 * <p>These times only choose where one page ends and the next begins.
 */
final class PageEnd {
    /** Changes younger than this may still be on their way. The page does not wait for them. */
    private static final long ON_THE_WAY_MICROS = 50_000;

    private static final long PAUSE_MICROS = 25_000;

    /** The longest that a page holds a change, as when this node's clock is ahead. */
    private static final long HOLD_MICROS = 200_000;

    private final Loop loop;
    private final Runnable send;
    private final long wantedStamp;
    private Loop.Timer timer = () -> {};
    private long deadline = Long.MAX_VALUE;

    PageEnd(Loop loop, Runnable send) {
        this.loop = loop;
        this.send = send;
        this.wantedStamp = Stamps.ofMillis((loop.wallMicros() - ON_THE_WAY_MICROS) / 1000);
    }

    /** Hears of each batch, from the first that has a change. */
    void onBatch(long completeStamp) {
        long now = loop.nowMicros();
        deadline = Math.min(deadline, now + HOLD_MICROS);
        long delay = completeStamp >= wantedStamp ? 0 : Math.min(PAUSE_MICROS, deadline - now);
        timer.cancel();
        timer = loop.schedule(Math.max(0, delay), send);
    }

    void cancel() {
        timer.cancel();
    }
}
