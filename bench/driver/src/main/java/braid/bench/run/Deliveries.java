package braid.bench.run;

import braid.bench.check.Fingerprints;
import braid.bench.load.ValueGenerator;
import braid.bench.system.DeliveredBatch;
import braid.bench.system.Delivery;
import java.util.Arrays;

/** One batch, boiled down to what checking and timing need of each change. Each thread reuses one instance. */
final class Deliveries {
    /** The clock is read once for so many changes. */
    static final int STRETCH = 256;

    private static final ThreadLocal<Deliveries> OF_THREAD = ThreadLocal.withInitial(Deliveries::new);

    int count;
    int[] logs = {};
    long[] sequences = {};
    long[] stamps = {};
    long[] contents = {};
    /** When each change was due, in microseconds from the start of the warm-up. */
    long[] dues = {};
    /** When each stretch of changes was taken. */
    long[] times = {};

    private final Fingerprints fingerprints = new Fingerprints();
    private final Delivery window = new Delivery();

    private Deliveries() {}

    /** Reads at most so many changes. The result lasts until this thread reads again. */
    static Deliveries read(DeliveredBatch batch, int most, RunClock clock) {
        Deliveries read = OF_THREAD.get();
        read.count = 0;
        for (int taken = STRETCH; taken == STRETCH; read.count += taken) {
            read.makeRoomForStretch();
            read.times[read.count / STRETCH] = clock.now();
            taken = read.readStretch(batch, Math.min(STRETCH, most - read.count));
        }
        return read;
    }

    private int readStretch(DeliveredBatch batch, int most) {
        int at = count;
        for (int end = at + most; at < end && batch.next(window); at++) {
            logs[at] = window.log;
            sequences[at] = window.sequence;
            stamps[at] = window.stamp;
            contents[at] = fingerprints.content(window);
            dues[at] = ValueGenerator.dueOf(window.bodyArray, window.bodyOffset, window.bodyLength);
        }
        return at - count;
    }

    private void makeRoomForStretch() {
        if (count == logs.length) {
            int size = 2 * count + STRETCH;
            logs = Arrays.copyOf(logs, size);
            sequences = Arrays.copyOf(sequences, size);
            stamps = Arrays.copyOf(stamps, size);
            contents = Arrays.copyOf(contents, size);
            dues = Arrays.copyOf(dues, size);
            times = Arrays.copyOf(times, size / STRETCH);
        }
    }
}
