package braid.model;

import java.util.ArrayList;
import java.util.List;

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
        long lead = 0;
        for (Shift shift : shifts) {
            long from = Stamps.toMillis(shift.after) - lead;
            long backTo = Stamps.toMillis(shift.after) - shift.leadMillis;
            if (millis <= backTo || (millis <= from && (from <= nowMillis || millis > nowMillis + SKEW_MILLIS))) {
                break;
            }
            lead = shift.leadMillis;
        }
        return Stamps.ofMillis(Math.min(millis, Long.MAX_VALUE - lead) + lead);
    }
}
