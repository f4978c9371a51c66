package braid.readiness;

import braid.model.PartitionSet;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** The readers who sleep until one of their partitions changes. They register once, as with {@code epoll_ctl}. */
public final class Watchers {
    private static final int REMEMBERED_PARTITIONS = 1024;

    private final List<Watcher> all = new ArrayList<>();
    /** Who watches the partitions that changed lately, so that a change costs nothing for those who do not. */
    private final Long2ObjectHashMap<List<Watcher>> byPartition = new Long2ObjectHashMap<>();

    /** Adds a watcher, and returns what removes it. Both may happen during a wake-up. */
    public Runnable add(PartitionSet partitions, Runnable onReady) {
        Watcher watcher = new Watcher(partitions, onReady);
        all.add(watcher);
        byPartition.clear();
        return () -> {
            watcher.cancelled = true;
            all.remove(watcher);
            byPartition.clear();
        };
    }

    public void wake(long partition) {
        if (all.isEmpty()) {
            return;
        }
        List<Watcher> watchers = byPartition.get(partition);
        if (watchers == null) {
            watchers = new ArrayList<>();
            for (Watcher watcher : all) {
                if (watcher.partitions.contains(partition)) {
                    watchers.add(watcher);
                }
            }
            if (byPartition.size() == REMEMBERED_PARTITIONS) {
                byPartition.clear();
            }
            byPartition.put(partition, watchers);
        }
        watchers.forEach(Watcher::wake);
    }

    public void wakeAll() {
        List.copyOf(all).forEach(Watcher::wake);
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
