package braid.model;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a cluster's stamps translate into times. They are the same until all its clocks go back. Stamps cannot follow, so from
 * then on they lead the clocks by a constant.
 *
 * @param shifts oldest first
 */
public record Dates(List<Shift> shifts) {
    public static final Dates NONE = new Dates(List.of());

    /** A reader's clock may be this far ahead of the node's, and its "now" is still not the future. */
    private static final long SKEW_MILLIS = 10_000;

    /**
     * The stamps above {@code after} lead the clocks by so much.
     *
     * @param takenFromMillis of the times that the clocks had yet to show again, the first at which a change was saved
     * @param idleMillis how far stamps had come since the last change, as they do when the clocks leap ahead
     * @param epoch of the catalog that decided it
     */
    public record Shift(long after, long leadMillis, long takenFromMillis, long idleMillis, long epoch) {}

    public record Span(long after, long through) {}

    public Dates with(Shift shift) {
        List<Shift> all = new ArrayList<>(shifts);
        all.add(shift);
        return new Dates(List.copyOf(all));
    }

    /** Returns by how much new stamps lead the clocks. */
    public long leadMillis() {
        return leadAt(Long.MAX_VALUE);
    }

    public long leadAt(long stamp) {
        for (int i = shifts.size() - 1; i >= 0; i--) {
            if (stamp > shifts.get(i).after) {
                return shifts.get(i).leadMillis;
            }
        }
        return 0;
    }

    /** Returns the time at which a stamp was given. */
    public long millisOf(long stamp) {
        return Stamps.toMillis(stamp) - leadAt(stamp);
    }

    /** Returns the same for people and programs to read. */
    public Instant timeOf(long stamp) {
        return Instant.ofEpochMilli(millisOf(stamp));
    }

    /** Returns how long ago a stamp was given. One that is dated in the future is as old as the clocks' going back. */
    public long ageMillis(long stamp, long nowMillis) {
        long millis = millisOf(stamp);
        for (int i = 0; i < shifts.size() && millis > nowMillis; i++) {
            millis = stamp <= shifts.get(i).after ? backToMillis(i) : millis;
        }
        return Math.max(0, nowMillis - millis);
    }

    /**
     * Returns the first stamp of a time. That is where the clocks first reached it, with one exception. A time since they
     * went back is looked for after that, as long as all that this passes over is dated before it or in the future.
     */
    public long firstStampAt(long millis, long nowMillis) {
        int passed = shifts.size();
        while (passed > 0 && !passesOnlyMisdated(passed - 1, millis, nowMillis)) {
            passed--;
        }
        while (passed < shifts.size()
                && (millis > fromMillis(passed) || passesOnlyEarlier(passed, millis, nowMillis))) {
            passed++;
        }
        long lead = leadBefore(passed);
        return Stamps.ofMillis(Math.min(millis, Long.MAX_VALUE - lead) + lead);
    }

    /**
     * Refuses to start at a time that the clocks have shown, and that is in the future now. If they were ahead, no change
     * since is due, and if they are behind, all are. Only a reader whose own clock has never gone back can tell.
     */
    public void requirePlaced(long millis, long nowMillis, long readerMillis) {
        int index = 0;
        while (index < shifts.size() && millis > fromMillis(index)) {
            index++;
        }
        if (index < shifts.size()
                && millis > nowMillis + SKEW_MILLIS
                && fromMillis(index) > readerMillis + SKEW_MILLIS) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Cannot start at %s: the nodes' clocks went back from %s and now show %s, so that time may be past or"
                                    + " to come. If they are behind, set them right. Otherwise start at latest, or wait for that time.")
                            .formatted(
                                    Instant.ofEpochMilli(millis),
                                    Instant.ofEpochMilli(fromMillis(index)),
                                    Instant.ofEpochMilli(nowMillis)));
        }
    }

    /** Returns a sentence for a refusal to read from one stamp because another is gone, if the clocks went back in between. */
    public String noteBetween(long stamp, long gone) {
        return IntStream.range(0, shifts.size())
                .filter(i -> stamp <= shifts.get(i).after && shifts.get(i).after < gone)
                .mapToObj(
                        i -> (" In between, the nodes' clocks went back from %s. A start at a time up to that can mean"
                                        + " when they first showed it, so start at a cursor, earliest or latest.")
                                .formatted(Instant.ofEpochMilli(fromMillis(i))))
                .findFirst()
                .orElse("");
    }

    /**
     * Returns the stamps up to {@code through} that may have a change dated after a time. Shifts have recorded where there is
     * none, which shards no longer know once they have trimmed a later change.
     */
    public List<Span> mayHaveChangesAfter(long millis, long through) {
        return IntStream.rangeClosed(0, shifts.size())
                .mapToObj(i -> new Span(
                        Math.max(
                                i == 0 ? Stamps.NONE : shifts.get(i - 1).after,
                                Stamps.ofMillis(firstTakenMillis(i, millis) + leadBefore(i)) - 1),
                        i < shifts.size() ? lastTakenStamp(shifts.get(i)) : through))
                .filter(span -> span.after < span.through)
                .toList();
    }

    /** Returns the first time after this one that a change between a shift and the one before may have. */
    private long firstTakenMillis(int index, long afterMillis) {
        long first = afterMillis + 1;
        for (int i = shifts.size() - 1; i >= index; i--) {
            if (backToMillis(i) < first) {
                first = Math.max(first, Math.min(shifts.get(i).takenFromMillis, fromMillis(index) + 1));
            }
        }
        return first;
    }

    private static long lastTakenStamp(Shift shift) {
        return Math.min(shift.after, Stamps.ofMillis(Stamps.toMillis(shift.after) - shift.idleMillis + 1) - 1);
    }

    private boolean passesOnlyMisdated(int index, long millis, long nowMillis) {
        return backToMillis(index) < millis
                && millis <= nowMillis + SKEW_MILLIS
                && nowMillis < shifts.get(index).takenFromMillis;
    }

    /** Once the clocks are where they went back from, they may have been behind meanwhile, and have misdated later changes. */
    private boolean passesOnlyEarlier(int index, long millis, long nowMillis) {
        return fromMillis(index) - shifts.get(index).idleMillis < millis
                && millis <= nowMillis + SKEW_MILLIS
                && nowMillis < fromMillis(index);
    }

    /** Returns the time that the clocks went back from. */
    private long fromMillis(int index) {
        return Stamps.toMillis(shifts.get(index).after) - leadBefore(index);
    }

    private long backToMillis(int index) {
        return Stamps.toMillis(shifts.get(index).after) - shifts.get(index).leadMillis;
    }

    private long leadBefore(int index) {
        return index == 0 ? 0 : shifts.get(index - 1).leadMillis;
    }
}
