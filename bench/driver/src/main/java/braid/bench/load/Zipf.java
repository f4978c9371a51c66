package braid.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Picks rank r of n with weight 1/r^s. Ranks are returned from 0.
 *
 * <p>It uses Walker's alias method: n columns of equal weight, each shared by at most two ranks. A pick reads one.
 */
final class Zipf {
    private final int count;
    /** For each column: the other rank in it, then the share of its own rank, out of 2^32. Empty if all weigh alike. */
    private final long[] columns;

    Zipf(double exponent, int count) {
        this.count = count;
        this.columns = exponent == 0 ? new long[0] : columnsOf(exponent, count);
    }

    int next(RandomGenerator random) {
        int column = random.nextInt(count);
        if (columns.length == 0) {
            return column;
        }
        long entry = columns[column];
        return Integer.compareUnsigned(random.nextInt(), (int) entry) < 0 ? column : (int) (entry >>> Integer.SIZE);
    }

    /** Fills the columns from the lightest rank up. The last rank that has a column's weight left tops each one up. */
    private static long[] columnsOf(double exponent, int count) {
        double[] left = new double[count];
        Arrays.setAll(left, rank -> Math.pow(rank + 1, -exponent));
        double full = Arrays.stream(left).sum() / count;
        long[] columns = new long[count];
        for (int rank = count - 1, giver = rank; rank > 0; rank--) {
            while (giver > 0 && (giver >= rank || left[giver] < full)) {
                giver--;
            }
            left[giver] -= full - left[rank];
            columns[rank] = (long) giver << Integer.SIZE | Math.min(0xFFFFFFFFL, (long) (left[rank] / full * 0x1p32));
        }
        return columns;
    }
}
