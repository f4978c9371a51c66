package braid.host.real;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Orders the writes that a {@link MemoryBudget} has refused, by when each first came. A write is known by its bytes. If it comes
 * back after the pause that it was told, it may wait in memory, and newer ones do not pass it. Any thread may call.
 */
public final class RetryLine {
    public static final Duration PAUSE = Duration.ofSeconds(1);

    private static final long REMEMBERED_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int MOST_REMEMBERED = 4096;

    /** What a retry has in common with the first try. A name could be long, so only its hash is kept. */
    public record Write(int checksum, int bytes, int account) {}

    /** A write's rank, which it keeps through any number of refusals. */
    public record Place(Write write, long number) {}

    private record Refusal(Place place, long at) {}

    private final LongSupplier roomBytes;
    private final LongSupplier nanoClock;
    private final ArrayDeque<Refusal> refusals = new ArrayDeque<>();
    private final NavigableSet<Place> waiting = new TreeSet<>(Comparator.comparingLong(Place::number));
    private long waitingBytes;
    private long lastNumber;

    RetryLine(LongSupplier roomBytes, LongSupplier nanoClock) {
        this.roomBytes = roomBytes;
        this.nanoClock = nanoClock;
    }

    public synchronized boolean hasWriteOf(String account) {
        return waiting.stream().anyMatch(place -> place.write.account == account.hashCode());
    }

    /** Returns the place of a write that cannot begin now. The oldest retry may always wait, and further ones as far as there is room. */
    public synchronized Place join(Write write) {
        long now = nanoClock.getAsLong();
        for (Iterator<Refusal> oldestFirst = refusals.iterator(); oldestFirst.hasNext(); ) {
            Refusal refusal = oldestFirst.next();
            if (now - refusal.at > REMEMBERED_NANOS) {
                oldestFirst.remove();
            } else if (now - refusal.at >= PAUSE.toNanos() && refusal.place.write.equals(write)) {
                oldestFirst.remove();
                waiting.add(refusal.place);
                waitingBytes += weightOf(refusal.place);
                while (waiting.size() > 1 && waitingBytes > roomBytes.getAsLong()) {
                    leave(waiting.last());
                }
                return refusal.place;
            }
        }
        return new Place(write, ++lastNumber);
    }

    public synchronized boolean mayWait(Place place) {
        return waiting.contains(place);
    }

    /** Returns whether a write is the oldest of its account that waits. */
    public synchronized boolean isNext(Place place) {
        return mayWait(place)
                && waiting.headSet(place).stream().noneMatch(older -> older.write.account == place.write.account);
    }

    public synchronized void leave(Place place) {
        waitingBytes -= waiting.remove(place) ? weightOf(place) : 0;
    }

    /** Keeps the place of a write that is refused, until it comes back. */
    public synchronized void keep(Place place) {
        refusals.add(new Refusal(place, nanoClock.getAsLong()));
        if (refusals.size() > MOST_REMEMBERED) {
            refusals.remove();
        }
    }

    private static int weightOf(Place place) {
        return Math.max(MemoryBudget.SMALL_BYTES, place.write.bytes);
    }
}
