package braid.model;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How stamps translate into times. They are the same until all clocks go back. Stamps cannot follow, so from then on they
 * lead the clocks by a constant. Each shard has its own dates, which differ only where it heard of a shift late.
 *
 * @param shifts oldest first
 * @param gaps some runs of stamps before the last shift in which the shard has never had a change
 */
public record Dates(List<Shift> shifts, List<Span> gaps) {
    public static final Dates NONE = new Dates(List.of());

    /** A reader's clock may be this far ahead of the node's, and its "now" is still not the future. */
    private static final long SKEW_MILLIS = 10_000;

    private static final int MOST_SHIFTS = 64;

    /**
     * The stamps above {@code after} lead the clocks by so much.
     *
     * @param takenFromMillis how releases up to 0.5.0 recorded a gap, or 0: of the times that the clocks had yet to show again,
     *     the first at which a change was saved
     * @param idleMillis the other gap that they recorded, or 0: how far stamps had come since the last change
     * @param epoch of the catalog that decided it in releases up to 0.6.1, or 0
     */
    public record Shift(long after, long leadMillis, long takenFromMillis, long idleMillis, long epoch) {
        public Shift(long after, long leadMillis) {
            this(after, leadMillis, 0, 0, 0);
        }
    }

    public record Span(long after, long through) {
        public long width() {
            return through - after;
        }
    }

    /** The time of a stamp follows from the shifts alone. */
    public Dates(List<Shift> shifts) {
        this(shifts, List.of());
    }

    /**
     * Returns these dates with those of some shifts that have a greater lead. So whoever hears of the same shifts, in any
     * order, ends with the same lead.
     *
     * @param datedThrough no stamp up to this one gets another time
     */
    public Dates following(List<Shift> heard, long datedThrough) {
        if (leadAt(heard, Long.MAX_VALUE) <= leadMillis()) {
            return this;
        }
        Dates next = this;
        for (Shift shift : heard) {
            if (shift.leadMillis > next.leadMillis()) {
                long after = Math.max(shift.after, Math.max(datedThrough, next.lastBoundary()));
                next = next.with(new Shift(after, shift.leadMillis));
            }
        }
        return next;
    }

    /** Returns these dates without their oldest shifts, as far as those are too many and date no stamp above this one. */
    public Dates forgettingThrough(long stamp) {
        int excess = shifts.size() - MOST_SHIFTS;
        if (excess <= 0 || shifts.get(excess).after > stamp) {
            return this;
        }
        long after = shifts.get(excess).after;
        return new Dates(
                between(shifts, after, Long.MAX_VALUE),
                gaps.stream().filter(gap -> gap.through > after).toList());
    }

    /** Returns the fewest shifts that date the stamps above one, and up to another, as these do. */
    public static List<Shift> between(List<Shift> shifts, long after, long through) {
        long lead = leadAt(shifts, after + 1);
        return Stream.concat(
                        lead == 0 ? Stream.empty() : Stream.of(new Shift(Stamps.NONE, lead)),
                        shifts.stream().filter(shift -> after < shift.after && shift.after < through))
                .toList();
    }

    public Dates with(Shift shift) {
        return new Dates(Stream.concat(shifts.stream(), Stream.of(shift)).toList(), gaps);
    }

    public Dates withGaps(List<Span> more) {
        return new Dates(shifts, Stream.concat(gaps.stream(), more.stream()).toList());
    }

    /** Returns the stamp after which the last shift applies, or {@link Stamps#NONE}. */
    public long lastBoundary() {
        return boundaryBefore(shifts.size());
    }

    /** Returns by how much new stamps lead the clocks. */
    public long leadMillis() {
        return leadAt(Long.MAX_VALUE);
    }

    public long leadAt(long stamp) {
        return leadAt(shifts, stamp);
    }

    public static long leadAt(List<Shift> shifts, long stamp) {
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
     * Returns the first stamp of a time. That is where the clocks first reached it, with one exception. A time that they show
     * again is looked for after they went back, as long as all that this passes over is dated before it or in the future.
     */
    public long firstStampAt(long millis, long nowMillis) {
        int passed = 0;
        while (passed < shifts.size() && mayPass(passed, millis, nowMillis)) {
            passed++;
        }
        return stampBefore(passed, millis);
    }

    /** Returns the first stamp of a time as the clocks show it since they last went back. */
    public long presentStampAt(long millis) {
        return stampBefore(shifts.size(), millis);
    }

    /** Returns whether a time is in the future, and no change was saved between now and then before the clocks went back. */
    public boolean isToCome(long millis, long nowMillis) {
        return millis > nowMillis
                && IntStream.range(0, shifts.size()).allMatch(index -> hasNoChange(index, nowMillis, millis));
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
     * Returns whether a start at a time may pass over the stamps between a shift and the one before. Once the clocks are where
     * they went back from, they may have been behind meanwhile, and have misdated later changes. So then it may only if no
     * change has a time that they showed twice.
     */
    private boolean mayPass(int index, long millis, long nowMillis) {
        if (millis > fromMillis(index)) {
            return true;
        } else if (millis > nowMillis + SKEW_MILLIS) {
            return false;
        }
        return nowMillis < fromMillis(index)
                ? hasNoChange(index, millis, nowMillis)
                : backToMillis(index) < millis && hasNoChange(index, backToMillis(index) + 1, nowMillis);
    }

    /** Returns whether it is known that no change between a shift and the one before is dated from one time through another. */
    private boolean hasNoChange(int index, long firstMillis, long lastMillis) {
        long clear = Math.max(boundaryBefore(index), stampBefore(index, firstMillis) - 1);
        for (Span gap : gapsBefore(index)) {
            clear = gap.after <= clear ? Math.max(clear, gap.through) : clear;
        }
        long last = Math.min(lastMillis, fromMillis(index));
        return clear >= Math.min(shifts.get(index).after, stampBefore(index, last + 1) - 1);
    }

    /** Returns the gaps in order, with those that earlier releases have recorded between a shift and the one before. */
    private List<Span> gapsBefore(int index) {
        List<Span> all = new ArrayList<>(gaps);
        for (int later = index; later < shifts.size(); later++) {
            all.add(new Span(
                    stampBefore(index, backToMillis(later) + 1) - 1,
                    stampBefore(index, shifts.get(later).takenFromMillis) - 1));
        }
        Shift shift = shifts.get(index);
        all.add(new Span(stampBefore(index, fromMillis(index) - shift.idleMillis + 1) - 1, shift.after));
        all.sort(Comparator.comparingLong(Span::after));
        return all;
    }

    /** Returns the first stamp of a time by the lead before a shift. */
    private long stampBefore(int index, long millis) {
        long lead = leadBefore(index);
        return Stamps.ofMillis(Math.min(millis, Long.MAX_VALUE - lead) + lead);
    }

    private long boundaryBefore(int index) {
        return index == 0 ? Stamps.NONE : shifts.get(index - 1).after;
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
