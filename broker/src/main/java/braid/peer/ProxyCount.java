package braid.peer;

/**
 * How many proxies each level of the routing tree uses. Each costs a message a tick to every node below it, so there are
 * as few as can do the work in a small part of a tick.
 */
final class ProxyCount {
    /** Of each second. A proxy's work comes all at once, and every batch waits for it. */
    private static final double MICROS_OF_A_PROXY = 300_000;

    private static final long BATCH_MICROS = 2;
    private static final long BYTES_A_MICROSECOND = 500;

    /** So many can bear a sudden load for the seconds in which it is measured. */
    private static final int MOST_NODES_FOR_A_PROXY = 16;

    private static final int FEWEST_AT_FIRST = 3;

    /** What is kept of a past need from one decision to the next, so that a lull does not move the writers. */
    private static final double MEMORY = 0.85;

    private static final double MARGIN = 0.8;

    private double needed = FEWEST_AT_FIRST;

    /** Returns what it costs to take a writer's message, pass it on and answer it. */
    static long costMicros(int batches, long bytes) {
        return 2 * BatchInterval.MESSAGE_MICROS + batches * BATCH_MICROS + bytes / BYTES_A_MICROSECOND;
    }

    static int atFirst(int nodes) {
        return Math.max(FEWEST_AT_FIRST, fewest(nodes));
    }

    /** Returns the number for the next second. It rises at once, and falls when one fewer would have time to spare. */
    int next(int present, long microsASecond, int nodes) {
        needed = Math.max(microsASecond / MICROS_OF_A_PROXY, needed * MEMORY);
        int enough = (int) Math.ceil(needed);
        int ample = (int) Math.ceil(needed / MARGIN);
        return Math.max(fewest(nodes), Math.min(Math.max(present, enough), ample));
    }

    private static int fewest(int nodes) {
        return 1 + (nodes - 1) / MOST_NODES_FOR_A_PROXY;
    }
}
