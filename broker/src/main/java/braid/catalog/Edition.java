package braid.catalog;

import braid.model.Stamps;
import java.util.Comparator;

/**
 * How far a copy of the catalog has come. Versions of different epochs belong to different histories, so the epoch
 * decides first.
 */
public record Edition(long epoch, long version) implements Comparable<Edition> {
    /** Of an empty copy. */
    public static final Edition NONE = new Edition(0, Stamps.NONE);

    private static final Comparator<Edition> ORDER =
            Comparator.comparingLong(Edition::epoch).thenComparingLong(Edition::version);

    public boolean isAfter(Edition other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Edition other) {
        return ORDER.compare(this, other);
    }
}
