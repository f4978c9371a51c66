package braid.history;

import braid.host.Background;
import braid.index.PartitionEnd;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the logs end that have changed since the last flush to the index, in stream order. Safe on any thread.
 *
 * <p>A window adds a layer with the end positions of its own partitions, so it costs nothing for the idle ones. The
 * layers are merged only when a checkpoint or a file's header needs them all.
 */
public final class EndPositions {
    private static final int SORTED_AT_ONCE = 32_768;

    /** Some end positions in their stored form, which override those of the same partitions below. */
    private record Layer(Bytes encoded, @Nullable EndPositions below) {}

    /** A merge replaces it by one with the same meaning and nothing below, which also frees the older layers. */
    private volatile Layer top;

    /** Whether each end has a count of its changes. Before the first flush that is its sequence number, and is not stored. */
    private final boolean counted;

    EndPositions(Bytes encoded, boolean counted) {
        this(new Layer(encoded, null), counted);
    }

    private EndPositions(Layer top, boolean counted) {
        this.top = top;
        this.counted = counted;
    }

    /** Returns the end positions after a window. */
    EndPositions with(List<PartitionEnd> moved) {
        Writer layer = new Writer(13 * moved.size(), counted);
        moved.forEach(end -> layer.accept(end.stamp(), end.partition(), end.sequence(), end.changes()));
        return new EndPositions(new Layer(layer.out.view(), this), counted);
    }

    /** Returns the stored form of some end positions. */
    public static Bytes encode(List<Position> endPositions) {
        Writer layer = new Writer(12 * endPositions.size(), false);
        endPositions.stream()
                .sorted()
                .forEachOrdered(end -> layer.accept(end.stamp(), end.partition(), end.sequence(), 0));
        return layer.out.view();
    }

    List<PartitionEnd> all() {
        List<PartitionEnd> ends = new ArrayList<>();
        forEachOf(PartitionSet.ALL, ends::add);
        return ends;
    }

    /** Returns them by rising id. A release without an index may have left 500,000, so they are sorted a part at a time. */
    Stream<PartitionEnd> byPartition() {
        long[] ids = partitions();
        Arrays.sort(ids);
        return IntStream.iterate(0, from -> from < ids.length, from -> from + SORTED_AT_ONCE)
                .boxed()
                .flatMap(from -> {
                    List<PartitionEnd> part = new ArrayList<>();
                    forEachOf(
                            PartitionSet.range(ids[from], ids[Math.min(from + SORTED_AT_ONCE, ids.length) - 1] + 1),
                            part::add);
                    return part.stream().sorted(PartitionEnd.BY_PARTITION);
                });
    }

    long[] partitions() {
        LongStream.Builder all = LongStream.builder();
        forEach(encode(), (stamp, partition, sequence, changes) -> all.add(partition));
        return all.build().toArray();
    }

    void forEachOf(PartitionSet wanted, Consumer<PartitionEnd> use) {
        forEach(encode(), (stamp, partition, sequence, changes) -> {
            if (wanted.contains(partition)) {
                use.accept(new PartitionEnd(partition, stamp, sequence, changes));
            }
        });
    }

    /** Returns the stored form. The first call passes over all its partitions, so it belongs on a worker. */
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
        layers.forEach(layer ->
                forEach(layer, (stamp, partition, sequence, changes) -> lastSequences.put(partition, sequence)));
        layers.addFirst(bottom.encoded);
        Writer merged = new Writer(bottom.encoded.length() + 12 * lastSequences.size(), counted);
        for (Bytes layer : layers) {
            forEach(layer, (stamp, partition, sequence, changes) -> {
                if (sequence >= lastSequences.get(partition)) {
                    merged.accept(stamp, partition, sequence, changes);
                }
            });
        }
        Bytes encoded = Bytes.of(merged.out.toArray());
        top = new Layer(encoded, null);
        return encoded;
    }

    public static List<Position> decode(Bytes bytes, PartitionSet wanted) {
        List<Position> endPositions = new ArrayList<>();
        new EndPositions(bytes, false).forEachOf(wanted, end -> endPositions.add(end.position()));
        return endPositions;
    }

    private void forEach(Bytes bytes, Sink sink) {
        long stamp = 0;
        long partition = 0;
        ByteReader in = bytes.reader();
        for (int count = 0; in.hasRemaining(); count++) {
            if (count % 1024 == 0) {
                Background.giveWay();
            }
            stamp += in.readVarint();
            partition += in.readSigned();
            long sequence = in.readVarint();
            sink.accept(stamp, partition, sequence, counted ? in.readVarint() : sequence);
        }
    }

    private interface Sink {
        void accept(long stamp, long partition, long sequence, long changes);
    }

    private static final class Writer implements Sink {
        final ByteWriter out;
        private final boolean counted;
        private long lastStamp;
        private long lastPartition;

        Writer(int capacity, boolean counted) {
            this.counted = counted;
            out = new ByteWriter(capacity);
        }

        @Override
        public void accept(long stamp, long partition, long sequence, long changes) {
            out.writeVarint(stamp - lastStamp);
            out.writeSigned(partition - lastPartition);
            out.writeVarint(sequence);
            if (counted) {
                out.writeVarint(changes);
            }
            lastStamp = stamp;
            lastPartition = partition;
        }
    }
}
