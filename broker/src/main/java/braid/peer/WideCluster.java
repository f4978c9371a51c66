package braid.peer;

/**
 * The slack that a cluster of several branches keeps. After a hiccup there, writers and proxies go round nodes that are only late, and each
 * way round costs a message a tick. Without slack those messages make more nodes late, and the cluster does not recover. See
 * journal/at-scale.md.
 */
final class WideCluster {
    /** The nodes of one branch. */
    private static final int MOST_NARROW_NODES = 96;

    private static final long TICK_MICROS_ON_ONE_CORE = 50_000;
    private static final long LEAST_TICK_MICROS = 20_000;

    private WideCluster() {}

    /** Returns the least tick for so many nodes of so many cores. */
    static long leastTickMicros(int nodes, int cores) {
        return nodes <= MOST_NARROW_NODES ? 0 : Math.max(LEAST_TICK_MICROS, TICK_MICROS_ON_ONE_CORE / cores);
    }
}
