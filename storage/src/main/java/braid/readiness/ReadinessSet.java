package braid.readiness;

import static java.util.Objects.requireNonNull;

import braid.model.PartitionSet;
import braid.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A shard's partitions in the order of their last change, newest first.
 *
 * <pre>
 *   newest -> p7 @ 95 -> p2 @ 95 -> p9 @ 91 -> p4 @ 60 -> p1 @ 12 -> ...
 *             '---- ready for a reader at 90 ---'   '- not ready; the walk ends at p4
 * </pre>
 *
 * <p>Changes arrive in stream order, so moving a partition to the front when it changes keeps the list sorted. The
 * partitions with news for a reader are then a prefix of the list, wherever that reader is. One list therefore serves
 * every reader, holds nothing for any of them, and has no dirty flag that somebody must clear or could lose. The far
 * end of a long list is left to the {@link braid.index.PartitionIndex}, which answers the same question from the disk.
 *
 * <p>Each table's partitions are linked in the same order, so a reader who is behind passes no news of other tables.
 */
final class ReadinessSet {
    private final Visits visits;
    private @Nullable PartitionLog newest;
    private @Nullable PartitionLog oldest;

    /** The front of the list that has the newest stamp, so by falling id. Empty until a reader asks. */
    private final List<PartitionLog> front = new ArrayList<>();

    ReadinessSet(Visits visits) {
        this.visits = visits;
    }

    /** Moves a partition that has just changed to the front. */
    void onChanged(PartitionLog log) {
        remove(log);
        log.older = newest;
        if (newest != null) {
            newest.newer = log;
        } else {
            oldest = log;
        }
        newest = log;
        log.olderInTable = log.table.newest;
        if (log.olderInTable != null) {
            log.olderInTable.newerInTable = log;
        }
        log.table.newest = log;
    }

    /** Returns exactly those of the wanted partitions that have a change after a position. */
    List<PartitionLog> readyAfter(Position position, PartitionSet wanted) {
        List<PartitionLog> ready = new ArrayList<>();
        PartitionLog first =
                newest != null && position.stamp() < newest.lastStamp ? pickFromFront(wanted, ready) : newest;
        try (Walk walk = new Walk(position, visits)) {
            for (PartitionLog log = first; log != null && walk.hasNews(log); log = log.older) {
                if (wanted.contains(log.partition)) {
                    ready.add(log);
                }
            }
        }
        return ready;
    }

    /** All live streams ask for the last entry's partitions, so they share one walk of those. Returns the partition after them. */
    private @Nullable PartitionLog pickFromFront(PartitionSet wanted, List<PartitionLog> ready) {
        if (front.isEmpty()) {
            long stamp = requireNonNull(newest).lastStamp;
            for (PartitionLog log = newest; log != null && log.lastStamp == stamp; log = log.older) {
                front.add(log);
            }
            visits.countExamined(front.size(), 0);
        }
        long[] bounds = wanted.bounds();
        if (bounds.length > front.size()) {
            for (PartitionLog log : front) {
                if (wanted.contains(log.partition)) {
                    ready.add(log);
                }
            }
        } else {
            for (int end = bounds.length - 1; end > 0; end -= 2) {
                ready.addAll(front.subList(firstInFrontBelow(bounds[end]), firstInFrontBelow(bounds[end - 1])));
            }
        }
        return front.get(front.size() - 1).older;
    }

    private int firstInFrontBelow(long partition) {
        int low = 0;
        for (int high = front.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (front.get(middle).partition < partition) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns whether any such partition in some tables passes a test. Walks no further than it must. */
    boolean anyReadyAfter(List<TableEnd> tables, Position position, PartitionSet wanted, Predicate<PartitionLog> test) {
        for (TableEnd table : tables) {
            if (table.lastStamp <= position.completeStamp()) {
                continue;
            }
            try (Walk walk = new Walk(position, visits)) {
                for (PartitionLog log = table.newest; log != null && walk.hasNews(log); log = log.olderInTable) {
                    if (wanted.contains(log.partition) && test.test(log)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    @Nullable
    PartitionLog oldest() {
        return oldest;
    }

    /** Takes a partition out of the list, if it is there. */
    void remove(PartitionLog log) {
        front.clear();
        if (log == newest) {
            newest = log.older;
        }
        if (log == oldest) {
            oldest = log.newer;
        }
        if (log.newer != null) {
            log.newer.older = log.older;
        }
        if (log.older != null) {
            log.older.newer = log.newer;
        }
        log.newer = null;
        log.older = null;
        if (log == log.table.newest) {
            log.table.newest = log.olderInTable;
        }
        if (log.newerInTable != null) {
            log.newerInTable.olderInTable = log.olderInTable;
        }
        if (log.olderInTable != null) {
            log.olderInTable.newerInTable = log.newerInTable;
        }
        log.newerInTable = null;
        log.olderInTable = null;
    }
}
