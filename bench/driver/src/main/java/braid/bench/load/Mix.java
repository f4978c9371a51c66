package braid.bench.load;

/** Scrambles numbers, for seeds and fingerprints. The constants are SplitMix64's. */
public final class Mix {
    private Mix() {}

    /** For a fixed {@code a}, different values of {@code b} give different results. */
    public static long of(long a, long b) {
        long z = a * 0x9E3779B97F4A7C15L + b;
        z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
        z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
        return z ^ (z >>> 31);
    }
}
