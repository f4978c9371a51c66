package braid.peer;

import braid.link.LinkProtocol.Load;

/**
 * How many proxies each level of the routing tree uses. Each costs a message a tick to every node below it, so there are
 * as few as can do the work in a small part of a tick. Prices foretell that work at once. What it really costs a machine is measured,
 * and corrects them. See journal/full-proxies.md.
 */
final class ProxyCount {
    /** Of each second and core. A proxy's work comes all at once, and every batch waits for it. */
    private static final double MICROS_OF_A_CORE = 125_000;

    /** A lone core also does the kernel's part of each message, and must take over from a lost zone's proxies. See journal/priced-simulation.md. */
    private static final double MICROS_OF_A_LONE_CORE = MICROS_OF_A_CORE / 2;

    /** With more cores than this, the node's loop is the limit. */
    private static final int MOST_CORES = 10;

    private static final long BYTES_A_MICROSECOND = 250;

    /** So many can bear a sudden load for the seconds in which it is measured. */
    private static final int MOST_NODES_FOR_A_PROXY = 16;

    private static final int FEWEST_AT_FIRST = 3;

    /** What is kept of a past need from one decision to the next, so that a lull does not move the writers. */
    private static final double MEMORY = 0.85;

    private static final double MARGIN = 0.8;

    /** Proxies that are this full can just take over from a lost zone's. */
    private static final double MOST_PERCENT = 60;

    /** Below this part of that, their number goes back toward the priced one. It does so slowly, since a new proxy runs cold code. */
    private static final double ROOMY = 0.7;

    private static final double CORRECTION_MEMORY = 0.98;

    /** Much of a proxy's work is its own messages, which no number of others takes from it. */
    private static final double MOST_CORRECTION = 3;

    private final double microsOfAProxy;
    private double correction = 1;
    private double needed = FEWEST_AT_FIRST;

    /** Makes a count for nodes of so many cores. */
    ProxyCount(int cores) {
        microsOfAProxy = cores == 1 ? MICROS_OF_A_LONE_CORE : MICROS_OF_A_CORE * Math.min(cores, MOST_CORES);
    }

    /** Returns what it costs to take a writer's message, pass it on and answer it. */
    static long costMicros(int batches, long bytes) {
        return 2 * BatchInterval.MESSAGE_MICROS + batches * BatchInterval.BATCH_MICROS + bytes / BYTES_A_MICROSECOND;
    }

    static int atFirst(int nodes) {
        return Math.max(FEWEST_AT_FIRST, fewest(nodes));
    }

    /** Returns the number for the next second. It rises at once, and falls when one fewer would have time to spare. */
    int next(int present, Load load, int nodes) {
        needed = Math.max(load.proxyMicros() / microsOfAProxy, needed * MEMORY);
        // Each proxy costs every leader something, so they are not relieved beyond the leaders.
        double excess = load.proxyPercent() / Math.max(MOST_PERCENT, load.leaderPercent());
        if (excess > 1) {
            correction = Math.min(MOST_CORRECTION, correction * excess);
        } else if (excess < ROOMY) {
            correction = Math.max(1, correction * CORRECTION_MEMORY);
        }
        int enough = (int) Math.ceil(correction * needed);
        int ample = (int) Math.ceil(correction * needed / MARGIN);
        return Math.max((int) Math.round(correction * fewest(nodes)), Math.min(Math.max(present, enough), ample));
    }

    private static int fewest(int nodes) {
        return 1 + (nodes - 1) / MOST_NODES_FOR_A_PROXY;
    }
}
