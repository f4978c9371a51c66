package braid.link;

import braid.host.Loop;
import java.util.function.LongSupplier;

/**
 * Decides when a batch goes. After a quiet tick it goes at once. Otherwise it goes at a fixed phase of the {@link Beat}'s
 * next tick, so that all senders wake their receivers together and a change passes every stage within one tick.
 */
public final class Pacer {
    private final Loop loop;
    private final LongSupplier beatMicros;
    private final Runnable flush;
    private long tickMicros;
    private long phaseMicros;
    private long lastFlush = Long.MIN_VALUE / 2;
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
        if (tickMicros == 0 || loop.nowMicros() - lastFlush >= 2 * tickMicros) {
            loop.execute(this::run);
        } else {
            loop.schedule(tickMicros - Math.floorMod(beatMicros.getAsLong() - phaseMicros, tickMicros), this::run);
        }
    }

    private void run() {
        pending = false;
        lastFlush = loop.nowMicros();
        flush.run();
    }
}
