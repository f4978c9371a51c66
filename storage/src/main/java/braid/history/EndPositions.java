package braid.history;

import braid.host.Background;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where each partition's log ends: the positions of their last changes, in stream order. Safe on any thread.
 *
 * <p>A window adds a layer with the end positions of its own partitions, so it costs nothing for the idle ones. The
 * layers are merged only when a checkpoint or a file's header needs them all.
 */
public final class EndPositions {
    /** Some end positions in their stored form, which override those of the same partitions below. */
    private record Layer(Bytes encoded, @Nullable EndPositions below) {}

    /** A merge replaces it by one with the same meaning and nothing below, which also frees the older layers. */
    private volatile Layer top;

    public EndPositions(Bytes encoded) {
        this(new Layer(encoded, null));
    }

    private EndPositions(Layer top) {
        this.top = top;
    }

    /** Returns the end positions after a window. */
    EndPositions with(List<Position> moved) {
        Writer layer = new Writer(12 * moved.size());
        moved.forEach(
                endPosition -> layer.accept(endPosition.stamp(), endPosition.partition(), endPosition.sequence()));
        return new EndPositions(new Layer(layer.out.view(), this));
    }

    /** Returns the stored form. The first call passes over every partition, so it belongs on a worker. */
    Bytes encode() {
        ArrayDeque<Bytes> layers = new ArrayDeque<>();
        Layer bottom = top;
        for (; bottom.below != null; bottom = bottom.below.top) {
            layers.addFirst(bottom.encoded);
        }
        if (layers.isEmpty()) {
            return bottom.encoded;
        }
        Long2LongHashMap lastSequences = new Long2LongHashMap(0);
        layers.forEach(layer -> forEach(layer, (stamp, partition, sequence) -> lastSequences.put(partition, sequence)));
        layers.addFirst(bottom.encoded);
        Writer merged = new Writer(bottom.encoded.length() + 12 * lastSequences.size());
        for (Bytes layer : layers) {
            forEach(layer, (stamp, partition, sequence) -> {
                if (sequence >= lastSequences.get(partition)) {
                    merged.accept(stamp, partition, sequence);
                }
            });
        }
        Bytes encoded = merged.toBytes();
        top = new Layer(encoded, null);
        return encoded;
    }

    /** Takes positions in stream order. */
    public static Bytes encode(List<Position> endPositions) {
        Writer writer = new Writer(12 * endPositions.size());
        endPositions.forEach(end -> writer.accept(end.stamp(), end.partition(), end.sequence()));
        return writer.toBytes();
    }

    public static List<Position> decode(Bytes bytes, PartitionSet wanted) {
        List<Position> endPositions = new ArrayList<>();
        forEach(bytes, (stamp, partition, sequence) -> {
            if (wanted.contains(partition)) {
                endPositions.add(new Position(stamp, partition, sequence));
            }
        });
        return endPositions;
    }

    /** Passes on all of a stored form, and returns how many they were. */
    static int forEach(Bytes bytes, Sink sink) {
        int count = 0;
        long stamp = 0;
        long partition = 0;
        for (ByteReader in = bytes.reader(); in.hasRemaining(); count++) {
            if (count % 1024 == 0) {
                Background.giveWay();
            }
            stamp += in.readVarint();
            partition += in.readSigned();
            sink.accept(stamp, partition, in.readVarint());
        }
        return count;
    }

    interface Sink {
        void accept(long stamp, long partition, long sequence);
    }

    static final class Writer implements Sink {
        final ByteWriter out;
        private long lastStamp;
        private long lastPartition;

        Writer(int capacity) {
            out = new ByteWriter(capacity);
        }

        Bytes toBytes() {
            return Bytes.of(out.toArray());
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
