package braid.history;

import braid.model.Position;
import braid.model.Run;
import braid.readiness.Arena;
import braid.readiness.RunCollector;
import braid.wire.Bytes;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Some partitions' runs from one window, put back in stream order. A window is stored by partition, so even a small
 * read has to expand all its blocks; keeping the rest for the next reads makes catching up linear.
 *
 * @param runs all that end after {@code after}, up to {@code through}
 */
record ReadAhead(Position after, List<Run> runs, long through, long bytes) {
    private static final int RUN_OVERHEAD_BYTES = 80;

    /** Keeps about {@code maxBytes} of a window's runs, which come grouped by partition. */
    static ReadAhead of(Position after, List<Run> window, long windowEnd, long maxBytes) {
        window.sort(Comparator.comparingLong(Run::stamp)); // Stable, so partitions and sequences stay in order.
        RunCollector kept = new RunCollector(windowEnd, Long.MAX_VALUE);
        Arena arena = new Arena(); // Or a stalled reader's few runs would hold on to every block.
        long bytes = RUN_OVERHEAD_BYTES;
        for (Run run : window) {
            Run copy =
                    new Run(run.stamp(), run.partition(), run.firstSequence(), run.count(), arena.copy(run.changes()));
            if (!kept.add(copy)) {
                break;
            }
            bytes += run.changes().length() + RUN_OVERHEAD_BYTES;
            if (bytes >= maxBytes) {
                kept.endAt(run.stamp());
            }
        }
        return new ReadAhead(after, kept.runs(), kept.through(), bytes);
    }

    boolean covers(Position position) {
        return !position.isBefore(after) && position.completeStamp() < through;
    }

    /** Offers the runs after a position. Returns whether all were taken. */
    boolean offer(Position position, RunCollector collector) {
        Run probe = new Run(position.stamp(), position.partition(), position.sequence(), 1, Bytes.EMPTY);
        int found = Collections.binarySearch(runs, probe, Comparator.comparing(Run::end));
        int first = found >= 0 ? found + 1 : -found - 1;
        for (Run run : runs.subList(first, runs.size())) {
            if (!collector.add(run)) {
                return false;
            }
        }
        return true;
    }
}
