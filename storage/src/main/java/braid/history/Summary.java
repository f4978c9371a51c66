package braid.history;

import braid.model.PartitionSet;
import braid.readiness.Visits;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * The readiness set of one file: for each partition in it, the windows that hold some of its changes. A reader whose
 * partitions are not listed skips the whole file.
 *
 * @param ends the stamp of each window's last change
 * @param offsets where each window starts
 * @param masks for each of the {@code partitions}, a bit for each window
 * @param tables the ids of those that have blocks in the file, rising. Releases up to 0.6.1 listed none
 * @param tableBytes about how much of the file each of them takes
 * @param removedBounds those of {@link #removed}
 */
record Summary(
        int shard,
        long start,
        long[] ends,
        long[] offsets,
        long[] partitions,
        long[] masks,
        int[] tables,
        long[] tableBytes,
        long[] removedBounds) {
    static final int MAX_WINDOWS = Long.SIZE;

    static Summary of(int shard, long start, List<Extent> windows, Long2LongHashMap masks) {
        long[] partitions = masks.keySet().stream().mapToLong(id -> id).sorted().toArray();
        return new Summary(
                shard,
                start,
                windows.stream().mapToLong(Extent::through).toArray(),
                windows.stream().mapToLong(Extent::offset).toArray(),
                partitions,
                Arrays.stream(partitions).map(masks::get).toArray(),
                new int[0],
                new long[0],
                new long[0]);
    }

    Summary withTables(SortedMap<Integer, Long> bytesByTable, PartitionSet removed) {
        return new Summary(
                shard,
                start,
                ends,
                offsets,
                partitions,
                masks,
                bytesByTable.keySet().stream().mapToInt(id -> id).toArray(),
                bytesByTable.values().stream().mapToLong(bytes -> bytes).toArray(),
                removed.bounds());
    }

    /** Returns the tables whose changes a rewrite has left out. */
    PartitionSet removed() {
        return new PartitionSet(removedBounds);
    }

    boolean listsTables() {
        return tables.length > 0 || partitions.length == 0;
    }

    Summary withoutPartitions() {
        return new Summary(
                shard, start, ends, offsets, new long[0], new long[0], new int[0], new long[0], removedBounds);
    }

    /** Returns roughly the memory that it takes. */
    long bytes() {
        return 200 + 2L * Long.BYTES * (ends.length + partitions.length + tables.length + removedBounds.length);
    }

    /** Returns the stamp of the last change before a window. */
    long after(int window) {
        return window == 0 ? start : ends[window - 1];
    }

    long through() {
        return after(ends.length);
    }

    /** Returns the window that holds what follows a stamp. */
    int windowAfter(long stamp) {
        int at = Arrays.binarySearch(ends, stamp);
        return at >= 0 ? at + 1 : -at - 1;
    }

    /** Returns a bit for each window that holds any of the wanted partitions. */
    long windowsOf(PartitionSet wanted, Visits visits) {
        long[] windows = {0};
        SortedIds.select(partitions.length, i -> partitions[i], wanted, visits, i -> windows[0] |= masks[i]);
        return windows[0];
    }
}
