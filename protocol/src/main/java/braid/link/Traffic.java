package braid.link;

/** The bytes that a link or a process has moved in its last sweeps, in both directions. */
final class Traffic {
    /** About as long as a jam takes to show. */
    private static final int RECENT_SWEEPS = 6;

    private static final int EARLIER_SWEEPS = 20;

    private final long[] bytes = new long[RECENT_SWEEPS + EARLIER_SWEEPS];
    private int present;

    void startSweep() {
        present = (present + 1) % bytes.length;
        bytes[present] = 0;
    }

    void add(long moved) {
        bytes[present] += moved;
    }

    /** Returns whether it has just moved at over so many times the rate of the second before. */
    boolean hasRisenBy(double factor) {
        return meanOf(0, RECENT_SWEEPS) > factor * meanOf(RECENT_SWEEPS, EARLIER_SWEEPS);
    }

    private double meanOf(int newestAge, int sweeps) {
        long sum = 0;
        for (int age = newestAge; age < newestAge + sweeps; age++) {
            sum += bytes[Math.floorMod(present - age, bytes.length)];
        }
        return (double) sum / sweeps;
    }
}
