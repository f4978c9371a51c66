package braid.link;

import braid.host.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a batch goes, further down the line than a {@link Pacer}. Input comes in rounds, one for each tick. A
 * round's batch goes once every source of the last two rounds has been heard, or after a short wait for the others. So
 * a lone message goes at once. Stragglers get a few more batches, and whatever comes after those goes with the next round.
 */
final class OldGather {
    private static final int BATCHES_IN_A_ROUND = 8;

    /** Threads and networks are late by about this much however short the tick. */
    private static final long JITTER_MICROS = 3_000;

    private final Loop loop;
    private final LongSupplier tickMicros;
    private final Runnable flush;
    private final Map<Object, Source> sources = new HashMap<>();
    private Loop.@Nullable Timer deadline;
    private long round;
    private long roundBegan = Long.MIN_VALUE / 2;
    private int batchesLeft;
    private int missing;
    private boolean flushing;

    private static final class Source {
        long round;

        /** Heard in two rounds running. One that was heard once may have sent a lone change. */
        boolean regular;

        Source(long round) {
            this.round = round;
        }
    }

    OldGather(Loop loop, LongSupplier tickMicros, Runnable flush) {
        this.loop = loop;
        this.tickMicros = tickMicros;
        this.flush = flush;
    }

    /** Says that a source has added to the batch. */
    public void heard(Object from) {
        long now = loop.nowMicros();
        long tick = tickMicros.getAsLong();
        long linger = Math.max(tick / 4, Math.min(tick / 2, JITTER_MICROS));
        if (now - roundBegan >= tick - linger) {
            beginRound(now, tick);
        }
        Source source = sources.get(from);
        if (source == null) {
            sources.put(from, new Source(round));
        } else if (source.round != round) {
            missing -= source.regular ? 1 : 0;
            source.regular = true;
            source.round = round;
        }
        if (batchesLeft > 0 && missing == 0) {
            flushSoon();
        } else if (deadline == null) {
            deadline = loop.schedule(batchesLeft > 0 ? linger : roundBegan + tick + linger - now, this::flushSoon);
        }
    }

    /** Lets the batch go at the end of this turn of the loop, without waiting for more sources. */
    public void flushSoon() {
        if (!flushing) {
            flushing = true;
            loop.execute(this::run);
        }
    }

    /** Returns whether a batch is about to go anyway. */
    public boolean isPending() {
        return flushing || deadline != null;
    }

    private void beginRound(long now, long tick) {
        boolean afterLull = now - roundBegan >= 2 * tick;
        sources.values().removeIf(source -> afterLull || source.round != round);
        missing = 0;
        for (Source source : sources.values()) {
            missing += source.regular ? 1 : 0;
        }
        round++;
        roundBegan = now;
        batchesLeft = BATCHES_IN_A_ROUND;
    }

    private void run() {
        if (deadline != null) {
            deadline.cancel();
            deadline = null;
        }
        flushing = false;
        batchesLeft--;
        flush.run();
    }
}
