package braid.link;

import braid.host.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a batch goes, further down the line than a {@link Pacer}: once every source that was active in the last
 * tick and a half has been heard, or after a short wait for the others. With no other source active it goes at once.
 */
public final class Gather {
    private final Loop loop;
    private final LongSupplier tickMicros;
    private final int lingerDivisor;
    private final Runnable flush;
    private final Map<Object, Source> active = new HashMap<>();
    private Loop.@Nullable Timer linger;
    private long batch = 1;
    private boolean begun;
    private int missing;
    private boolean flushing;

    private static final class Source {
        long heardAt;
        long batch;

        /** Heard for two batches running. One that was heard once may have sent a lone change. */
        boolean regular;
    }

    /** Makes a gather that waits at most a tick divided by {@code lingerDivisor}. */
    public Gather(Loop loop, LongSupplier tickMicros, int lingerDivisor, Runnable flush) {
        this.loop = loop;
        this.tickMicros = tickMicros;
        this.lingerDivisor = lingerDivisor;
        this.flush = flush;
    }

    /** Says that a source has added to the batch. */
    public void heard(Object from) {
        long now = loop.nowMicros();
        if (!begun) {
            begun = true;
            long quietSince = now - tickMicros.getAsLong() * 3 / 2;
            active.values().removeIf(source -> source.heardAt < quietSince);
            missing = 0;
            for (Source source : active.values()) {
                missing += source.regular ? 1 : 0;
            }
        }
        Source source = active.computeIfAbsent(from, key -> new Source());
        source.heardAt = now;
        if (source.batch != batch) {
            missing -= source.regular ? 1 : 0;
            source.regular = source.batch != 0;
            source.batch = batch;
        }
        if (missing == 0) {
            flushSoon();
        } else if (linger == null) {
            linger = loop.schedule(tickMicros.getAsLong() / lingerDivisor, this::flushSoon);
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
        return flushing || linger != null;
    }

    private void run() {
        if (linger != null) {
            linger.cancel();
            linger = null;
        }
        flushing = false;
        begun = false;
        batch++;
        flush.run();
    }
}
