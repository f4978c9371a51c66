package braid.history;

import braid.model.PartitionSet;
import braid.model.Position;
import braid.readiness.Tally;
import braid.readiness.Visits;
import braid.wire.Bytes;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The {@link EndPositions} of a file's header, in buckets of neighbouring partitions. They are stored in stream order, in
 * which any question would pass over them all. Here it decodes only the buckets that its own bounds divide.
 */
final class EndIndex {
    private static final int BUCKET_BITS = 8;
    private static final int BUCKET_OVERHEAD_BYTES = 200;

    private static final class Bucket {
        long lowest = Long.MAX_VALUE;
        long highest;
        long changes;
        Position last = Position.START;
        Bytes encoded = Bytes.EMPTY;
    }

    private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
    private final Visits visits;
    private final long bytes;

    EndIndex(Bytes stored, Visits visits) {
        this.visits = visits;
        Long2ObjectHashMap<EndPositions.Writer> writers = new Long2ObjectHashMap<>();
        int partitions = EndPositions.forEach(
                stored,
                (stamp, partition, sequence) -> writers.computeIfAbsent(
                                partition >> BUCKET_BITS, (long key) -> new EndPositions.Writer(32))
                        .accept(stamp, partition, sequence));
        writers.forEach((key, writer) -> buckets.put(key, bucketOf(writer.toBytes())));
        visits.countExamined(partitions, 0);
        bytes = buckets.values().stream()
                .mapToLong(bucket -> BUCKET_OVERHEAD_BYTES + bucket.encoded.length())
                .sum();
    }

    /** Returns roughly the memory that it takes. */
    long bytes() {
        return bytes;
    }

    /** Returns the last change of some partitions, or {@link Position#START}. */
    Position last(PartitionSet wanted) {
        Position[] last = {Position.START};
        search(wanted, new Tally(new long[0]), (end, changes) -> last[0] = last[0].isBefore(end) ? end : last[0]);
        return last[0];
    }

    /** Adds some partitions' last sequence numbers to a tally. */
    void count(PartitionSet wanted, Tally tally) {
        search(wanted, tally, (end, changes) -> tally.add(end.partition(), changes));
    }

    /** Passes on the last change and the number of changes, of whole buckets where it can and otherwise of partitions. */
    private void search(PartitionSet wanted, Tally parts, ObjLongConsumer<Position> use) {
        long[] bounds = wanted.bounds();
        long next = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            long first = Math.max(next, bounds[i] >> BUCKET_BITS);
            next = Math.max(first, ((bounds[i + 1] - 1) >> BUCKET_BITS) + 1);
            for (Bucket bucket : buckets.subMap(first, next).values()) {
                if (parts.takesWhole(wanted, bucket.lowest, bucket.highest)) {
                    use.accept(bucket.last, bucket.changes);
                } else if (wanted.meets(bucket.lowest, bucket.highest)) {
                    int partitions = EndPositions.forEach(bucket.encoded, (stamp, partition, sequence) -> {
                        if (wanted.contains(partition)) {
                            use.accept(new Position(stamp, partition, sequence), sequence);
                        }
                    });
                    visits.countExamined(partitions, 0);
                }
            }
        }
    }

    private static Bucket bucketOf(Bytes encoded) {
        Bucket bucket = new Bucket();
        bucket.encoded = encoded;
        EndPositions.forEach(encoded, (stamp, partition, sequence) -> {
            bucket.lowest = Math.min(bucket.lowest, partition);
            bucket.highest = Math.max(bucket.highest, partition);
            bucket.changes += sequence;
            bucket.last = new Position(stamp, partition, sequence);
        });
        return bucket;
    }
}
