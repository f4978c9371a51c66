package braid.catalog;

import static java.util.Objects.requireNonNullElse;

import braid.model.Dates;
import braid.model.Dates.Shift;
import braid.model.Stamps;
import java.util.List;

/** The shifts that a node has heard of, from the catalog or from any shard. Its lead never falls. */
final class KnownDates {
    private volatile Dates dates = Dates.NONE;
    private Dates inherited = Dates.NONE;

    Dates get() {
        return dates;
    }

    Dates inherited() {
        return inherited;
    }

    /** The catalog's shifts come first, so that all nodes end with the same. */
    void onCopyChanged(Catalog copy) {
        inherited = requireNonNullElse(copy.get(Schema.DATES, ""), Dates.NONE);
        dates = requireNonNullElse(copy.get(Schema.DATES, Schema.HEARD), inherited)
                .following(dates.shifts(), Stamps.NONE);
    }

    void hearOf(List<Shift> shifts) {
        if (!shifts.isEmpty()) {
            dates = dates.following(shifts, Stamps.NONE).forgettingThrough(Long.MAX_VALUE);
        }
    }
}
