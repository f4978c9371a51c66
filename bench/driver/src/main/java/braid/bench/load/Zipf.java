package braid.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Picks rank r of n with weight 1/r^s. Ranks are returned from 0. */
final class Zipf {
    private final int count;
    private final double[] cumulative;

    Zipf(double exponent, int count) {
        this.count = count;
        this.cumulative = new double[exponent == 0 ? 0 : count];
        double sum = 0;
        for (int rank = 0; rank < cumulative.length; rank++) {
            sum += Math.pow(rank + 1, -exponent);
            cumulative[rank] = sum;
        }
    }

    int next(RandomGenerator random) {
        if (cumulative.length == 0) {
            return random.nextInt(count);
        }
        int at = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[count - 1]));
        return at >= 0 ? at : -at - 1;
    }
}
