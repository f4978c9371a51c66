package braid.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

    /** Returns all partitions of some tables. */
    public static PartitionSet ofTables(int... tables) {
        return union(Arrays.stream(tables)
                .mapToObj(table -> range(PartitionIds.of(table, 0), PartitionIds.of(table + 1, 0)))
                .toList());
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

    public PartitionSet without(PartitionSet others) {
        return others.isEmpty() ? this : filter(others, false);
    }

    public PartitionSet intersection(PartitionSet others) {
        return others.isEmpty() ? NONE : filter(others, true);
    }

    /** Keeps the partitions that are in another set, or those that are not. */
    private PartitionSet filter(PartitionSet others, boolean inOthers) {
        long[] cuts = LongStream.concat(Arrays.stream(bounds), Arrays.stream(others.bounds))
                .sorted()
                .toArray();
        long[] kept = new long[cuts.length];
        int size = 0;
        for (long cut : cuts) {
            boolean isInside = size % 2 == 1;
            if (isInside != (contains(cut) && others.contains(cut) == inOthers)) {
                kept[size++] = cut;
            }
        }
        return new PartitionSet(Arrays.copyOf(kept, size));
    }

    /** Returns whether this set has any partition of a table. */
    public boolean hasSomeOf(int table) {
        return meets(PartitionIds.of(table, 0), PartitionIds.of(table + 1, 0) - 1);
    }

    /** Returns the ids of the tables that this set has partitions of, rising. */
    public IntStream tables() {
        return IntStream.range(0, bounds.length / 2)
                .flatMap(range -> IntStream.rangeClosed(
                        PartitionIds.table(bounds[2 * range]), PartitionIds.table(bounds[2 * range + 1] - 1)))
                .distinct();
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
