package braid.bench.run;

import braid.bench.measure.Delays;
import java.util.Arrays;
import java.util.List;

/**
 * How far one generator, or all of them, have come.
 *
 * @param settled every write is acknowledged, and every event and every team's script has finished
 * @param failed a check has already failed
 * @param saved by table, the writes acknowledged
 * @param covered by team, the changes that it has; {@link #STOPPED} or more for one whose cursor expired
 * @param newWaits those of the first set's deliveries since the last status
 */
record Status(boolean settled, boolean failed, long[] saved, long[] covered, Delays newWaits) {
    static final long STOPPED = 1L << 50;

    static Status sum(List<Status> parts) {
        return parts.stream().reduce(Status::plus).orElseThrow();
    }

    long savedOf(List<Integer> tables) {
        return tables.stream().mapToLong(table -> saved[table]).sum();
    }

    private Status plus(Status other) {
        return new Status(
                settled && other.settled,
                failed || other.failed,
                add(saved, other.saved),
                add(covered, other.covered),
                newWaits.plus(other.newWaits));
    }

    private static long[] add(long[] a, long[] b) {
        long[] sum = new long[a.length];
        Arrays.setAll(sum, i -> a[i] + b[i]);
        return sum;
    }
}
