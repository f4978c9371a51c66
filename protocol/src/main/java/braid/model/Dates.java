package braid.model;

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

    /** The stamps above {@code after} lead the clocks by so much. */
    public record Shift(long after, long leadMillis) {}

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

    /**
     * Returns the first stamp of a time. The clocks may have shown it twice, before and after they went back, and either
     * may have been the mistake. So the first showing counts, unless by the present time it is still to come.
     */
    public long firstStampAt(long millis, long nowMillis) {
        int passed = 0;
        while (passed < shifts.size() && isAfterShift(passed, millis, nowMillis)) {
            passed++;
        }
        long lead = leadBefore(passed);
        return Stamps.ofMillis(Math.min(millis, Long.MAX_VALUE - lead) + lead);
    }

    /** The clocks may have gone back in several steps, of which only a later one took them below the time. */
    private boolean isAfterShift(int index, long millis, long nowMillis) {
        if (millis > fromMillis(index)) {
            return true;
        }
        return fromMillis(index) > nowMillis
                && millis <= nowMillis + SKEW_MILLIS
                && IntStream.range(index, shifts.size())
                        .anyMatch(step -> fromMillis(step) > nowMillis && backToMillis(step) < millis);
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
