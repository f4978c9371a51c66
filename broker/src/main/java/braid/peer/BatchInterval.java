package braid.peer;

import braid.link.LinkProtocol.Load;

/**
 * The one rule for how long busy senders batch. A round costs about the same however few changes are in it, so the tick
 * is the cost of a round divided by the cores that rounds may take. Those shrink with what the busiest node has to spare.
 *
 * <p>A round's parts are counted rather than timed, so the rule works in the simulation and one slow moment does not move
 * it. The prices are from journal/batch-interval.md.
 */
final class BatchInterval {
    private static final long SHORTEST_MICROS = 2_000;
    private static final long LONGEST_MICROS = 20_000;

    /** One write to a socket, and waking its reader. */
    static final long MESSAGE_MICROS = 25;

    /** Passing on, checking, remembering and answering one writer's batch for one shard. */
    private static final long BATCH_MICROS = 6;

    /** A shard's entry on three replicas, and its pages. Every shard counts, so that a sudden load finds a safe tick. */
    private static final long ENTRY_MICROS = 500;

    private static final double CORES_FOR_A_CLUSTER = 2.75;
    private static final double CORES_FOR_A_NODE = 0.03;

    /** A node that is busier than this is busy with its changes, and a still longer tick would only add to their wait. */
    private static final int MOST_BUSY_PERCENT = 75;

    private static final long STEP_MICROS = 500;

    private BatchInterval() {}

    /** Returns the tick that suits a load. It passes the longest only if entries alone would take twice the cores. */
    static long suiting(Load load, int shards, int nodes) {
        double cores = CORES_FOR_A_CLUSTER + nodes * CORES_FOR_A_NODE;
        double spare = 1 - Math.min(MOST_BUSY_PERCENT, load.busyPercent()) / 100.0;
        long entries = shards * ENTRY_MICROS;
        long round = entries + load.messages() * MESSAGE_MICROS + load.batches() * BATCH_MICROS;
        double longest = Math.max(LONGEST_MICROS, Math.min(2 * LONGEST_MICROS, entries / (2 * cores)));
        return inSteps(Math.max(SHORTEST_MICROS, Math.min(longest, round / (cores * spare))));
    }

    /**
     * Returns the tick for the next second. Senders are out of step for a moment after a change, and its effect is
     * measured only seconds later. So a small difference is ignored, and the tick shortens a part of the way at a time.
     */
    static long next(long present, long suiting) {
        if (suiting > present + present / 8 + STEP_MICROS || suiting >= Math.max(present, LONGEST_MICROS)) {
            return suiting;
        }
        if (suiting < present - present / 8) {
            return present - Math.max(STEP_MICROS, inSteps((present - suiting) / 4.0));
        }
        return present;
    }

    private static long inSteps(double micros) {
        return Math.round(micros / STEP_MICROS) * STEP_MICROS;
    }
}
