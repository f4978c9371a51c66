package braid.link;

import braid.host.Loop;
import braid.link.LinkProtocol.Time;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time that ticks follow: this machine's clock, nudged to agree with another's, so that batches line up across
 * machines whose clocks differ by more than a tick. It only makes things sooner and cheaper; no answer depends on it.
 * The other clock is read only while this one is in use.
 */
public final class TickClock {
    /** A larger difference is someone's wrong clock, and only its place within half a second is followed. */
    private static final long MAX_NUDGE_MICROS = 500_000;

    /** A little under a second, so that one who comes once a second is never too early. */
    private static final long READINGS_APART_MICROS = 900_000;

    private static final int READINGS = 8;

    private record Reading(long roundTrip, long difference) {}

    private final Loop loop;
    private final Supplier<CompletableFuture<Time>> reference;
    private final ArrayDeque<Reading> readings = new ArrayDeque<>();
    private long nudge;
    private @Nullable Time last;
    private long nextReadingAt = Long.MIN_VALUE;

    /** Makes a beat that follows whoever {@code reference} asks with {@link LinkProtocol.ReadBeat}. */
    public TickClock(Loop loop, Supplier<CompletableFuture<Time>> reference) {
        this.loop = loop;
        this.reference = reference;
    }

    /** Returns microseconds since 1970. */
    public long micros() {
        keepUp();
        return loop.wallMicros() + nudge;
    }

    /** Reads the reference, unless that has just been done. */
    public void keepUp() {
        long now = loop.nowMicros();
        if (now >= nextReadingAt) {
            nextReadingAt = now + READINGS_APART_MICROS;
            loop.execute(this::read);
        }
    }

    /** Reads the reference now, because there is news for it. */
    public void hurry() {
        nextReadingAt = Long.MIN_VALUE;
        keepUp();
    }

    /** Returns the tick that the reference last named, or 0. */
    public long tickMicros() {
        return last == null ? 0 : last.tickMicros();
    }

    /** Returns the number of proxies that the reference last named, or 0. */
    public int proxies() {
        return last == null ? 0 : last.proxies();
    }

    private void read() {
        long askedAt = loop.nowMicros();
        Futures.whenDone(loop, reference.get(), time -> onReading(loop.nowMicros() - askedAt, time), unanswered -> {});
    }

    /** Trusts the quickest of the last readings, and stays put while its own clock is within that one's error. */
    private void onReading(long roundTrip, Time time) {
        last = time;
        if (readings.size() == READINGS) {
            readings.removeFirst();
        }
        readings.add(new Reading(roundTrip, time.micros() + roundTrip / 2 - loop.wallMicros()));
        Reading best = Collections.min(readings, Comparator.comparingLong(Reading::roundTrip));
        nudge = Math.abs(best.difference) <= best.roundTrip / 2 + 1 ? 0 : best.difference % MAX_NUDGE_MICROS;
    }
}
