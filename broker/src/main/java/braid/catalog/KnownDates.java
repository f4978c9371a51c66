package braid.catalog;

import braid.model.Dates;
import braid.model.Dates.Shift;
import java.util.Comparator;
import java.util.List;

/**
 * The dates that a node goes by: those of its copy of the catalog, or later ones that came with a change. So it dates every
 * change that it has rightly, also while the catalog is out of reach.
 */
final class KnownDates {
    private static final Comparator<List<Shift>> BY_AGE =
            Comparator.comparingLong(KnownDates::epochOf).thenComparingInt(List::size);

    private volatile Dates dates = Dates.NONE;
    private long copyEpoch;

    Dates get() {
        return dates;
    }

    void onCopyChanged(Dates recorded, long epoch) {
        List<Shift> known = dates.shifts();
        copyEpoch = epoch;
        dates = newer(recorded, known);
    }

    void hearOf(List<Shift> shifts) {
        if (!shifts.isEmpty()) {
            dates = newer(dates, shifts);
        }
    }

    /** If a recovered catalog lacks a shift from before its recovery, that is of a history which was given up. */
    private Dates newer(Dates own, List<Shift> heard) {
        return epochOf(heard) >= copyEpoch && BY_AGE.compare(heard, own.shifts()) > 0 ? new Dates(heard) : own;
    }

    private static long epochOf(List<Shift> shifts) {
        return shifts.isEmpty() ? 0 : shifts.get(shifts.size() - 1).epoch();
    }
}
