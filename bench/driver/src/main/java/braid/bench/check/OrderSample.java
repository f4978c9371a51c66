package braid.bench.check;

import braid.bench.load.Mix;
import braid.bench.system.Logs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Checks "acknowledged before sent" between the writers of different generators, which a {@link Ledger} cannot see. That
 * takes the times of single writes in one place, so it covers all the writes of a sample of the logs. Thread-safe.
 */
public final class OrderSample {
    private static final double WRITES_WANTED = 2_000_000;
    private static final int STRIDE = 4;

    private record Saved(int log, long sequence, long sentAt, long acknowledgedAt) {}

    private final long oneIn;
    private long[] writes = new long[STRIDE];
    private int size;

    /** Makes a sample for a run with about so many writes in all. Every generator picks the same logs. */
    public OrderSample(double totalWrites) {
        oneIn = (long) (totalWrites / WRITES_WANTED) + 1;
    }

    public void onSaved(int log, long sequence, long sentAt, long acknowledgedAt) {
        if (Mix.of(log, 1) % oneIn == 0) {
            add(log, sequence, sentAt, acknowledgedAt);
        }
    }

    public synchronized long[] toArray() {
        return Arrays.copyOf(writes, size);
    }

    public static long count(List<long[]> samples) {
        return samples.stream().mapToLong(sample -> sample.length / STRIDE).sum();
    }

    /** Describes a pair of writes that is out of order even if the generators' clocks are this far apart. */
    public static Optional<String> findFault(List<long[]> samples, long clockErrorMicros, Logs logs) {
        List<Saved> all = new ArrayList<>();
        for (long[] sample : samples) {
            for (int at = 0; at < sample.length; at += STRIDE) {
                all.add(new Saved((int) sample[at], sample[at + 1], sample[at + 2], sample[at + 3]));
            }
        }
        all.sort(Comparator.comparingInt(Saved::log).thenComparingLong(Saved::sequence));
        Saved sentLast = null;
        for (Saved write : all) {
            if (sentLast == null || sentLast.log != write.log || write.sentAt > sentLast.sentAt) {
                sentLast = write;
            } else if (write.acknowledgedAt + clockErrorMicros < sentLast.sentAt) {
                return Optional.of("Change %d of %s was acknowledged %d us before change %d was sent."
                        .formatted(
                                write.sequence,
                                logs.name(write.log),
                                sentLast.sentAt - write.acknowledgedAt,
                                sentLast.sequence));
            }
        }
        return Optional.empty();
    }

    private synchronized void add(int log, long sequence, long sentAt, long acknowledgedAt) {
        if (size == writes.length) {
            writes = Arrays.copyOf(writes, 2 * size);
        }
        writes[size++] = log;
        writes[size++] = sequence;
        writes[size++] = sentAt;
        writes[size++] = acknowledgedAt;
    }
}
