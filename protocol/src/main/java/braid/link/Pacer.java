package braid.link;

import braid.host.Loop;
import java.util.function.LongSupplier;

/**
 * Decides when a batch goes. After a quiet spell it goes at once, and so does a second one. Otherwise it goes at a
 * fixed phase of the {@link TickClock}'s next tick, so that all senders wake their receivers together and a change passes
 * every stage within one tick.
 */
public final class Pacer {
    private final Loop loop;
    private final LongSupplier beatMicros;
    private final Runnable flush;
    private long tickMicros;
    private long phaseMicros;
    private long lastFlush = Long.MIN_VALUE / 2;
    private long flushBeforeLast = Long.MIN_VALUE / 2;
    private boolean pending;

    public Pacer(Loop loop, LongSupplier beatMicros, Runnable flush) {
        this.beatMicros = beatMicros;
        this.loop = loop;
        this.flush = flush;
    }

    /** Sets the tick. Until then every batch goes at once. */
    public void setTick(long tick, long phase) {
        tickMicros = tick;
        phaseMicros = phase;
    }

    /** Says that there is something to flush. */
    public void request() {
        if (pending) {
            return;
        }
        pending = true;
        long now = loop.nowMicros();
        if (tickMicros == 0 || now - lastFlush >= 2 * tickMicros || now - flushBeforeLast >= 8 * tickMicros) {
            loop.execute(this::run);
        } else {
            loop.schedule(tickMicros - Math.floorMod(beatMicros.getAsLong() - phaseMicros, tickMicros), this::run);
        }
    }

    /** Returns whether a batch is about to go anyway. */
    public boolean isPending() {
        return pending;
    }

    private void run() {
        pending = false;
        flushBeforeLast = lastFlush;
        lastFlush = loop.nowMicros();
        flush.run();
    }
}
