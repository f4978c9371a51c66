package braid.catalog;

import braid.model.Stamps;
import java.util.Comparator;
import java.util.List;

/**
 * How far a copy of the catalog has come. A forced recovery and a restore each begin another history, and versions
 * count only within one. So the epoch decides first, and then the restore.
 *
 * @param branch the {@linkplain Schema.Branch#number number} that the last restore gave the catalog, or 0
 */
public record Edition(long epoch, long branch, long version) implements Comparable<Edition> {
    /** Of an empty copy. */
    public static final Edition NONE = new Edition(0, 0, Stamps.NONE);

    private static final Comparator<Edition> ORDER = Comparator.comparingLong(Edition::epoch)
            .thenComparingLong(Edition::branch)
            .thenComparingLong(Edition::version);

    /** Returns the edition of a whole catalog, or of the copy that gave a delta. */
    public static Edition of(List<Fact> facts) {
        return new Edition(
                CatalogCopy.charterIn(facts, Schema.Charter.NONE).epoch(),
                CatalogCopy.branchIn(facts).number(),
                facts.stream().mapToLong(Fact::stamp).max().orElse(Stamps.NONE));
    }

    public boolean sharesHistoryWith(Edition other) {
        return epoch == other.epoch && branch == other.branch;
    }

    public boolean isOfLaterRestoreThan(Edition other) {
        return epoch == other.epoch && branch > other.branch;
    }

    public boolean isAfter(Edition other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Edition other) {
        return ORDER.compare(this, other);
    }
}
