package braid.readiness;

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
 * every reader, holds nothing for any of them, and has no dirty flag that somebody must clear or could lose.
 */
final class ReadinessSet {
    private final Visits visits;
    private @Nullable PartitionLog newest;

    ReadinessSet(Visits visits) {
        this.visits = visits;
    }

    /** Moves a partition that has just changed to the front. */
    void onChanged(PartitionLog log) {
        remove(log);
        log.older = newest;
        if (newest != null) {
            newest.newer = log;
        }
        newest = log;
    }

    /** Returns exactly those of the wanted partitions that have a change after a position. */
    List<PartitionLog> readyAfter(Position position, PartitionSet wanted) {
        List<PartitionLog> ready = new ArrayList<>();
        try (Walk walk = new Walk(position, visits)) {
            for (PartitionLog log = newest; log != null && walk.hasNews(log); log = log.older) {
                if (wanted.contains(log.partition)) {
                    ready.add(log);
                }
            }
        }
        return ready;
    }

    /** Returns whether any such partition, from {@code first} on, passes a test. Walks no further than it must. */
    boolean anyReadyAfter(
            @Nullable PartitionLog first, Position position, PartitionSet wanted, Predicate<PartitionLog> test) {
        try (Walk walk = new Walk(position, visits)) {
            for (PartitionLog log = first; log != null && walk.hasNews(log); log = log.older) {
                if (wanted.contains(log.partition) && test.test(log)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Takes a partition out of the list, if it is there. */
    void remove(PartitionLog log) {
        if (log == newest) {
            newest = log.older;
        }
        if (log.newer != null) {
            log.newer.older = log.older;
        }
        if (log.older != null) {
            log.older.newer = log.newer;
        }
        log.newer = null;
        log.older = null;
    }
}
