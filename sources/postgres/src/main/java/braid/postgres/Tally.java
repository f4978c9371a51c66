package braid.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the bytes of a growing collection against a budget, in steps. The first step is free, so no source starves another. */
final class Tally implements AutoCloseable {
    private static final long STEP_BYTES = 256 << 10;

    /** A string's or an entry's own objects. */
    private static final long OVERHEAD_BYTES = 48;

    private final Budget.Hold hold;
    private long bytes;

    Tally(Budget budget) {
        hold = budget.newHold();
    }

    static long bytesOf(List<? extends @Nullable String> values) {
        long sum = 2 * OVERHEAD_BYTES;
        for (String value : values) {
            sum += value == null ? Integer.BYTES : OVERHEAD_BYTES + 2L * value.length();
        }
        return sum;
    }

    /** Returns false, and counts nothing, if there is no room. */
    boolean tryAdd(long more) {
        long steps = (bytes + more) / STEP_BYTES;
        boolean fits = steps == bytes / STEP_BYTES || hold.tryResize(steps * STEP_BYTES);
        if (fits) {
            bytes += more;
        }
        return fits;
    }

    void remove(long fewer) {
        tryAdd(-fewer);
    }

    @Override
    public void close() {
        hold.close();
    }
}
