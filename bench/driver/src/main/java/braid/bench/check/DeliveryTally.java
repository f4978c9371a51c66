package braid.bench.check;

import braid.bench.system.Logs;
import java.util.Optional;

/**
 * How many changes each range of logs had, and the sum of their fingerprints. With few enough logs a range is one log;
 * with more, the ranges keep small what generators send each other.
 */
public record DeliveryTally(int logsEach, long[] counts, long[] sums) {
    public static DeliveryTally empty(int logs, int maxRanges) {
        int each = (logs - 1) / maxRanges + 1;
        int ranges = (logs - 1) / each + 1;
        return new DeliveryTally(each, new long[ranges], new long[ranges]);
    }

    void add(int log, long count, long sum) {
        counts[log / logsEach] += count;
        sums[log / logsEach] += sum;
    }

    public void add(DeliveryTally other) {
        for (int range = 0; range < counts.length; range++) {
            counts[range] += other.counts[range];
            sums[range] += other.sums[range];
        }
    }

    /** Takes this as what a team got, and describes the first way in which it differs from what was acknowledged. */
    public Optional<String> differenceFrom(DeliveryTally acknowledged, Logs logs) {
        String first = null;
        int differing = 0;
        for (int range = 0; range < counts.length; range++) {
            boolean differs = counts[range] != acknowledged.counts[range] || sums[range] != acknowledged.sums[range];
            if (differs && differing++ == 0) {
                first = describe(range, acknowledged.counts[range], logs);
            }
        }
        return Optional.ofNullable(differing > 1 ? first + " (" + (differing - 1) + " more logs differ)" : first);
    }

    private String describe(int range, long acknowledged, Logs logs) {
        String where = logs.name(range * logsEach) + (logsEach == 1 ? "" : " and the next " + (logsEach - 1));
        return counts[range] == acknowledged
                ? "got changes of " + where + " that differ, in content or order, from those acknowledged"
                : "got " + counts[range] + " changes of " + where + ", but " + acknowledged + " were acknowledged";
    }
}
