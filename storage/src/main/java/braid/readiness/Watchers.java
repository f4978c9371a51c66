package braid.readiness;

import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.RunIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The readers who sleep until one of their partitions changes. They register once, as with {@code epoll_ctl}. */
public final class Watchers {
    private final List<Watcher> all = new ArrayList<>();

    /** Who watches each range between two {@link #bounds}, so that a change costs nothing for those who do not. */
    private final Int2ObjectHashMap<List<Watcher>> byRange = new Int2ObjectHashMap<>();

    private long @Nullable [] bounds;

    /** Adds a watcher, and returns what removes it. Both may happen during a wake-up. */
    public Runnable add(PartitionSet partitions, Runnable onReady) {
        Watcher watcher = new Watcher(partitions, onReady);
        all.add(watcher);
        onChanged();
        return () -> {
            watcher.cancelled = true;
            all.remove(watcher);
            onChanged();
        };
    }

    /** Returns the rising ids at which some watcher's partitions begin or end. */
    public long[] bounds() {
        if (bounds == null) {
            bounds = all.stream()
                    .flatMapToLong(watcher -> Arrays.stream(watcher.partitions.bounds()))
                    .sorted()
                    .distinct()
                    .toArray();
        }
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
        long[] edges = bounds();
        int found = Arrays.binarySearch(edges, partition);
        int range = found >= 0 ? found + 1 : -found - 1;
        List<Watcher> watchers = byRange.get(range);
        if (watchers == null) {
            watchers = all.stream()
                    .filter(each -> each.partitions.contains(partition))
                    .toList();
            byRange.put(range, watchers);
        }
        watchers.forEach(Watcher::wake);
        return range < edges.length ? edges[range] : Long.MAX_VALUE;
    }

    public void wakeAll() {
        List.copyOf(all).forEach(Watcher::wake);
    }

    private void onChanged() {
        bounds = null;
        byRange.clear();
    }

    private static final class Watcher {
        final PartitionSet partitions;
        final Runnable onReady;
        boolean cancelled;

        Watcher(PartitionSet partitions, Runnable onReady) {
            this.partitions = partitions;
            this.onReady = onReady;
        }

        void wake() {
            if (!cancelled) {
                onReady.run();
            }
        }
    }
}
