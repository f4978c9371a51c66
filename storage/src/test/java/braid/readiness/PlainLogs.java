package braid.readiness;

import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The plain twin of the partition logs: it keeps everything, and visits every partition on every read. */
public final class PlainLogs {
    private final Map<Long, List<Run>> logs = new TreeMap<>();

    /** Returns the piece of one run, as a leader would make it. */
    public static Piece unnumbered(long partition, int count, Bytes changes) {
        return Piece.of(List.of(new Run(0, partition, 0, count, changes))).get(0);
    }

    public long append(long stamp, long partition, int count, Bytes changes) {
        List<Run> log = logs.computeIfAbsent(partition, id -> new ArrayList<>());
        long firstSequence = log.isEmpty() ? 1 : log.get(log.size() - 1).lastSequence() + 1;
        log.add(new Run(stamp, partition, firstSequence, count, changes));
        return firstSequence;
    }

    public List<Run> read(PartitionSet partitions, Position after, long through) {
        return logs.values().stream()
                .flatMap(List::stream)
                .filter(run -> partitions.contains(run.partition()) && run.endsAfter(after) && run.stamp() <= through)
                .sorted(Run.STREAM_ORDER)
                .toList();
    }

    public long countThrough(PartitionSet partitions, long stamp) {
        return read(partitions, Position.START, stamp).stream()
                .mapToLong(Run::count)
                .sum();
    }
}
