package braid.bench.measure;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Delays in microseconds, to within 1%, by the second in which their writes were due. Thread-safe. */
public final class Timeline {
    private final TreeMap<Integer, Histogram> bySecond = new TreeMap<>();
    private final Histogram recent = Delays.newHistogram();

    /** Returns the delays of each second, in the form that {@link #add(Map)} takes. */
    public synchronized Map<Integer, Delays> pack() {
        Map<Integer, Delays> packed = new TreeMap<>();
        bySecond.forEach((second, delays) -> packed.put(second, Delays.of(delays)));
        return packed;
    }

    public Recorder recorder() {
        return new Recorder();
    }

    public void add(Map<Integer, Delays> packed) {
        packed.forEach((second, delays) -> add(second, delays.unpack()));
    }

    /** Returns the delays of the writes due from one second until before another. */
    public synchronized Histogram between(int from, int to) {
        Histogram sum = Delays.newHistogram();
        bySecond.subMap(from, to).values().forEach(sum::add);
        return sum;
    }

    /** Returns the delays that have been added since the last call. */
    public synchronized Delays takeRecent() {
        Delays taken = Delays.of(recent);
        recent.reset();
        return taken;
    }

    private synchronized void add(int second, Histogram delays) {
        recent.add(delays);
        bySecond.computeIfAbsent(second, key -> Delays.newHistogram()).add(delays);
    }

    /** Collects the delays of a few recent seconds with no lock and no garbage. One thread at a time uses it. */
    public final class Recorder {
        private static final int SLOTS = 32; // A worker that is behind has each stream at another second.

        private final Histogram[] slots = new Histogram[SLOTS];
        private final int[] seconds = new int[SLOTS];

        private Recorder() {
            Arrays.setAll(slots, slot -> Delays.newHistogram());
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
