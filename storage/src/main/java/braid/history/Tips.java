package braid.history;

import static java.util.Objects.requireNonNull;

import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Run;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** The stored form of where each partition's log ends: the positions of their last changes, in stream order. */
final class Tips {
    private Tips() {}

    /** Returns the tips after a window. It passes once over the old ones, which in a wide table are far more. */
    static Bytes advance(Bytes before, List<Run> window) {
        Long2ObjectHashMap<Run> lastRuns = new Long2ObjectHashMap<>();
        window.forEach(run -> lastRuns.put(run.partition(), run));
        Writer after = new Writer(before.length() + 12 * lastRuns.size());
        forEach(before, (stamp, partition, sequence) -> {
            if (!lastRuns.containsKey(partition)) {
                after.accept(stamp, partition, sequence);
            }
        });
        for (Run run : window) {
            if (requireNonNull(lastRuns.get(run.partition())).firstSequence() == run.firstSequence()) {
                after.accept(run.stamp(), run.partition(), run.lastSequence());
            }
        }
        return Bytes.of(after.out.toArray());
    }

    static List<Position> decode(Bytes bytes, PartitionSet wanted) {
        List<Position> tips = new ArrayList<>();
        forEach(bytes, (stamp, partition, sequence) -> {
            if (wanted.contains(partition)) {
                tips.add(new Position(stamp, partition, sequence));
            }
        });
        return tips;
    }

    private static void forEach(Bytes bytes, Sink sink) {
        long stamp = 0;
        long partition = 0;
        for (ByteReader in = bytes.reader(); in.hasRemaining(); ) {
            stamp += in.readVarint();
            partition += in.readSigned();
            sink.accept(stamp, partition, in.readVarint());
        }
    }

    private interface Sink {
        void accept(long stamp, long partition, long sequence);
    }

    private static final class Writer implements Sink {
        final ByteWriter out;
        private long lastStamp;
        private long lastPartition;

        Writer(int capacity) {
            out = new ByteWriter(capacity);
        }

        @Override
        public void accept(long stamp, long partition, long sequence) {
            out.writeVarint(stamp - lastStamp);
            out.writeSigned(partition - lastPartition);
            out.writeVarint(sequence);
            lastStamp = stamp;
            lastPartition = partition;
        }
    }
}
