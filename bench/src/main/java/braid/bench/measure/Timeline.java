package braid.bench.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Delays in microseconds, to within 1%, by the second in which their writes were due. Thread-safe. */
public final class Timeline {
    private static final int DIGITS = 2;

    private final TreeMap<Integer, Histogram> bySecond = new TreeMap<>();
    private Histogram recent = new Histogram(DIGITS);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Timeline decode(Map<Integer, byte[]> encoded) {
        Timeline timeline = new Timeline();
        encoded.forEach(
                (second, bytes) -> timeline.add(second, Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0)));
        return timeline;
    }

    @JsonValue
    synchronized SortedMap<Integer, byte[]> encode() {
        SortedMap<Integer, byte[]> encoded = new TreeMap<>();
        bySecond.forEach((second, delays) -> {
            ByteBuffer buffer = ByteBuffer.allocate(delays.getNeededByteBufferCapacity());
            int length = delays.encodeIntoByteBuffer(buffer);
            encoded.put(second, Arrays.copyOf(buffer.array(), length));
        });
        return encoded;
    }

    public Recorder recorder() {
        return new Recorder();
    }

    public void add(Timeline other) {
        other.bySecond.forEach(this::add);
    }

    /** Returns the delays of the writes due from one second until before another. */
    public synchronized Histogram between(int from, int to) {
        Histogram sum = new Histogram(DIGITS);
        bySecond.subMap(from, to).values().forEach(sum::add);
        return sum;
    }

    /** Returns the delays that have been added since the last call. */
    public synchronized Histogram takeRecent() {
        Histogram taken = recent;
        recent = new Histogram(DIGITS);
        return taken;
    }

    private synchronized void add(int second, Histogram delays) {
        recent.add(delays);
        bySecond.computeIfAbsent(second, key -> new Histogram(DIGITS)).add(delays);
    }

    /** Collects the delays of a few recent seconds with no lock and no garbage. One thread at a time uses it. */
    public final class Recorder {
        private static final int SLOTS = 32; // A worker that is behind has each stream at another second.

        private final Histogram[] slots = new Histogram[SLOTS];
        private final int[] seconds = new int[SLOTS];

        private Recorder() {
            Arrays.setAll(slots, slot -> new Histogram(DIGITS));
        }

        /** Records something that was due at one time and happened at another. */
        public void record(long due, long now) {
            int second = (int) Math.floorDiv(due, 1_000_000);
            int slot = second & (SLOTS - 1);
            if (seconds[slot] != second) {
                flush(slot);
                seconds[slot] = second;
            }
            slots[slot].recordValue(Math.max(0, now - due));
        }

        /** Moves all that has been recorded to the timeline. */
        public void flush() {
            for (int slot = 0; slot < SLOTS; slot++) {
                flush(slot);
            }
        }

        private void flush(int slot) {
            if (slots[slot].getTotalCount() > 0) {
                add(seconds[slot], slots[slot]);
                slots[slot].reset();
            }
        }
    }
}
