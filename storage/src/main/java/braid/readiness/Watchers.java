package braid.readiness;

import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.RunIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The readers who sleep until one of their partitions changes. They register once, as with {@code epoll_ctl}. They are kept by table, so
 * neither a change nor a new reader costs anything for the readers of other tables.
 */
public final class Watchers {
    private final Set<Watcher> all = new LinkedHashSet<>();
    private final Int2ObjectHashMap<OfTable> byTable = new Int2ObjectHashMap<>();

    /** The tables whose watchers have changed since {@link #bounds} was made. */
    private final SortedSet<Integer> changed = new TreeSet<>();

    private long[] bounds = {};

    /** Adds a watcher, and returns what removes it. Both may happen during a wake-up. */
    public Runnable add(PartitionSet partitions, Runnable onReady) {
        Watcher watcher = new Watcher(partitions, onReady);
        all.add(watcher);
        forEachTableOf(partitions, table -> {
            byTable.computeIfAbsent(table, OfTable::new).add(watcher);
            changed.add(table);
        });
        return () -> remove(watcher);
    }

    /** Returns the rising ids within tables at which some watcher's partitions begin or end. */
    public long[] bounds() {
        changed.removeIf(
                table -> Arrays.equals(boundsOf(table), within(table, bounds).toArray()));
        if (changed.isEmpty()) {
            return bounds;
        }
        long[] next = new long
                [bounds.length
                        + changed.stream()
                                .mapToInt(table -> boundsOf(table).length)
                                .sum()];
        int read = 0;
        int written = 0;
        for (int table : changed) {
            int before = countBelow(PartitionIds.of(table, 0), bounds) - read;
            long[] own = boundsOf(table);
            System.arraycopy(bounds, read, next, written, before);
            System.arraycopy(own, 0, next, written + before, own.length);
            written += before + own.length;
            read = countBelow(PartitionIds.of(table + 1, 0), bounds);
        }
        System.arraycopy(bounds, read, next, written, bounds.length - read);
        bounds = Arrays.copyOf(next, written + bounds.length - read);
        changed.clear();
        return bounds;
    }

    public void wake(Piece piece) {
        long wokenBelow = Long.MIN_VALUE;
        for (RunIndex run = piece.runIndex(); !all.isEmpty() && run.next(); ) {
            if (run.partition() >= wokenBelow) {
                wokenBelow = wake(run.partition());
            }
        }
    }

    /** Wakes those who watch a partition, and returns the next id that others might. */
    long wake(long partition) {
        int table = PartitionIds.table(partition);
        OfTable watchers = byTable.get(table);
        return watchers == null ? PartitionIds.of(table + 1, 0) : watchers.wake(partition);
    }

    public void wakeAll() {
        List.copyOf(all).forEach(Watcher::wake);
    }

    private void remove(Watcher watcher) {
        if (all.remove(watcher)) {
            watcher.onReady = null;
            forEachTableOf(watcher.partitions, table -> {
                if (!byTable.get(table).hasOthersAfterRemoval()) {
                    byTable.remove(table);
                }
                changed.add(table);
            });
        }
    }

    private long[] boundsOf(int table) {
        OfTable watchers = byTable.get(table);
        return watchers == null ? new long[0] : watchers.bounds();
    }

    private static void forEachTableOf(PartitionSet partitions, IntConsumer action) {
        long[] ranges = partitions.bounds();
        int table = 0;
        for (int i = 0; i < ranges.length; i += 2) {
            int last = PartitionIds.table(Math.min(ranges[i + 1] - 1, PartitionIds.END));
            for (table = Math.max(table, PartitionIds.table(ranges[i])); table <= last; table++) {
                action.accept(table);
            }
        }
    }

    private static LongStream within(int table, long[] rising) {
        return Arrays.stream(
                rising,
                countBelow(PartitionIds.of(table, 1), rising),
                countBelow(PartitionIds.of(table + 1, 0), rising));
    }

    private static int countBelow(long id, long[] rising) {
        int found = Arrays.binarySearch(rising, id);
        return found >= 0 ? found : -found - 1;
    }

    private static final class OfTable {
        private final int table;

        /** Up to half of them have been removed. */
        private final List<Watcher> watchers = new ArrayList<>(1);

        private int removed;
        private long @Nullable [] bounds;

        /** Who watches each range between two bounds, so that a change costs nothing for those who do not. */
        private final List<@Nullable List<Watcher>> byRange = new ArrayList<>(0);

        OfTable(int table) {
            this.table = table;
        }

        void add(Watcher watcher) {
            watchers.add(watcher);
            bounds = null;
            byRange.clear();
        }

        boolean hasOthersAfterRemoval() {
            bounds = null;
            byRange.clear();
            if (2 * ++removed > watchers.size()) {
                watchers.removeIf(Watcher::isRemoved);
                removed = 0;
            }
            return !watchers.isEmpty();
        }

        long[] bounds() {
            if (bounds == null) {
                bounds = watchers.stream()
                        .filter(watcher -> !watcher.isRemoved())
                        .flatMapToLong(watcher -> within(table, watcher.partitions.bounds()))
                        .sorted()
                        .distinct()
                        .toArray();
            }
            return bounds;
        }

        long wake(long partition) {
            long[] edges = bounds();
            int range = countBelow(partition + 1, edges);
            while (byRange.size() <= range) {
                byRange.add(null);
            }
            List<Watcher> woken = byRange.get(range);
            if (woken == null) {
                woken = watchers.stream()
                        .filter(each -> each.partitions.contains(partition))
                        .toList();
                byRange.set(range, woken);
            }
            woken.forEach(Watcher::wake);
            return range < edges.length ? edges[range] : PartitionIds.of(table + 1, 0);
        }
    }

    private static final class Watcher {
        final PartitionSet partitions;

        @Nullable
        Runnable onReady;

        Watcher(PartitionSet partitions, Runnable onReady) {
            this.partitions = partitions;
            this.onReady = onReady;
        }

        boolean isRemoved() {
            return onReady == null;
        }

        void wake() {
            if (onReady != null) {
                onReady.run();
            }
        }
    }
}
