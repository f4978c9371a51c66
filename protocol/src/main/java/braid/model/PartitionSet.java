package braid.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some partitions, as ranges of {@link PartitionIds}.
 *
 * @param bounds rising; each pair is the first id of a range and the one after its last
 */
public record PartitionSet(long[] bounds) {
    public static final PartitionSet NONE = new PartitionSet(new long[0]);
    public static final PartitionSet ALL = new PartitionSet(new long[] {0, PartitionIds.END});

    public static PartitionSet of(long... ids) {
        return union(Arrays.stream(ids).mapToObj(id -> range(id, id + 1)).toList());
    }

    public static PartitionSet range(long from, long to) {
        return from < to ? new PartitionSet(new long[] {from, to}) : NONE;
    }

    public static PartitionSet union(Collection<PartitionSet> sets) {
        List<long[]> ranges = new ArrayList<>(sets.size());
        for (PartitionSet set : sets) {
            for (int i = 0; i < set.bounds.length; i += 2) {
                ranges.add(new long[] {set.bounds[i], set.bounds[i + 1]});
            }
        }
        ranges.sort(Comparator.comparingLong(range -> range[0]));
        long[] bounds = new long[2 * ranges.size()];
        int size = 0;
        for (long[] range : ranges) {
            if (size > 0 && range[0] <= bounds[size - 1]) {
                bounds[size - 1] = Math.max(bounds[size - 1], range[1]);
            } else {
                bounds[size++] = range[0];
                bounds[size++] = range[1];
            }
        }
        return new PartitionSet(Arrays.copyOf(bounds, size));
    }

    /** Returns the part of this set from one id up to, but without, another. */
    public PartitionSet within(long from, long to) {
        long[] kept = new long[bounds.length];
        int size = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            kept[size] = Math.max(from, bounds[i]);
            kept[size + 1] = Math.min(to, bounds[i + 1]);
            size += kept[size] < kept[size + 1] ? 2 : 0;
        }
        return new PartitionSet(Arrays.copyOf(kept, size));
    }

    public boolean contains(long id) {
        return (boundsThrough(id) & 1) == 1;
    }

    /** Returns whether it has any id from one to another, both included. */
    public boolean meets(long lowest, long highest) {
        return contains(lowest) || boundAfter(lowest) <= highest;
    }

    /** Returns the next id at which a range begins or ends, or {@code Long.MAX_VALUE}. */
    public long boundAfter(long id) {
        int next = boundsThrough(id);
        return next < bounds.length ? bounds[next] : Long.MAX_VALUE;
    }

    private int boundsThrough(long id) {
        int at = Arrays.binarySearch(bounds, id);
        return at >= 0 ? at + 1 : -at - 1;
    }

    public boolean isEmpty() {
        return bounds.length == 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartitionSet that && Arrays.equals(bounds, that.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    @Override
    public String toString() {
        return Arrays.toString(bounds);
    }
}
