package braid.peer;

/**
 * The one rule for how long busy senders batch. A round costs a node about the same however few changes are in it. Each node may spend on
 * rounds a share of what its other work leaves, of its loop and of its cores, and so needs a tick of some length. The longest counts.
 *
 * <p>A round's CPU time cannot be told from that of its changes or of the compiler. So its parts are also counted and priced, and the
 * lesser figure is its cost. The prices are from journal/measured-tick.md.
 */
final class BatchInterval {
    private static final long LONGEST_MICROS = 20_000;

    /** A cluster starts with this, since its code is not compiled yet. */
    static final long FIRST_MICROS = 8_000;

    /** A stamp counts milliseconds. */
    private static final long SHORTEST_MICROS = 1_000;

    /** With less, several leaders would seldom propose within one tick, and mergers would have to ask them to close. */
    private static final long SHORTEST_FOR_SHARDS_MICROS = 2_000;

    /** One write to a socket, and waking its reader. */
    static final long MESSAGE_MICROS = 25;

    /** Passing on, checking, remembering and answering one writer's batch for one shard. */
    private static final long BATCH_MICROS = 6;

    /** A sync of the journal, and the turns of the loop around it. */
    private static final long SYNC_MICROS = 300;

    /** One replica's entry, and its pages. */
    private static final long ENTRY_MICROS = 50;

    /** A round's work comes all at once. With a larger share it would wait for the last round's. */
    private static final double SHARE_FOR_ROUNDS = 0.5;

    /**
     * How much wait all of a node's spare cores are worth. A tenth of them is spent on more rounds only if that shortens the tick by a
     * tenth of this.
     */
    private static final double WORTH_OF_ALL_CORES_MICROS = 22_000;
    /** A node with less left is busy with its changes, and a still longer tick would only add to their wait. */
    private static final double LEAST_LEFT = 0.25;

    /** So many measurements are averaged, so that a burst of compiling or collecting does not count as load. */
    private static final int SMOOTHING = 4;

    /** The replicas of one machine must bear a sudden load together, until it has been measured. Each adds this to the least tick. */
    private static final long RESERVE_MICROS_A_REPLICA = 40;

    /** Code that is not compiled yet needs so many times that reserve. */
    private static final int COLD_FACTOR = 6;

    private static final long STEP_MICROS = 500;

    private BatchInterval() {}

    /** Returns the most that a round of these parts is taken to cost a node, in microseconds. */
    static double price(double messages, double batches, double replicas) {
        return SYNC_MICROS + replicas * ENTRY_MICROS + messages * MESSAGE_MICROS + batches * BATCH_MICROS;
    }

    /**
     * Returns the tick at which rounds take their share of a node's loop, or of its cores.
     *
     * @param used how many cores were in use at the present tick; 0 if that is not known
     * @param capacity how many could be
     */
    static double needed(double price, long tick, double used, double capacity) {
        return timeOfARound(price, tick, used, capacity) / SHARE_FOR_ROUNDS;
    }

    /** Returns the tick below which more rounds would cost a node's cores more than they save in wait. The arguments are those of {@link #needed}. */
    static double worthwhile(double price, long tick, double used, double capacity) {
        return used > 0 ? Math.sqrt(timeOfARound(price, tick, used, capacity) * WORTH_OF_ALL_CORES_MICROS) : 0;
    }

    /** Returns how long a round would take with all that other work leaves. */
    private static double timeOfARound(double price, long tick, double used, double capacity) {
        double cost = used > 0 ? Math.min(price, used * tick) : price;
        double left = capacity - Math.max(0, used - cost / tick);
        return cost / Math.max(left, LEAST_LEFT * capacity);
    }

    /** Returns the least tick for a machine with so many replicas, however light the load. */
    static double reserve(double replicas, boolean cold) {
        return replicas * RESERVE_MICROS_A_REPLICA * (cold ? COLD_FACTOR : 1);
    }

    /** Returns the average of what a node needs, given the last, or 0 if it was idle. A large change counts at once. */
    static double smoothed(double average, double needed, long tick) {
        double latest = Math.min(LONGEST_MICROS, needed);
        if (average == 0 || isFarTooShort(tick, latest)) {
            return latest;
        }
        return Math.min(average + (latest - average) / SMOOTHING, SMOOTHING * latest);
    }

    static boolean isFarTooShort(long tick, double needed) {
        return needed > 3 * tick / 2 + SHORTEST_MICROS;
    }

    /**
     * Returns the next tick. Senders are out of step for a moment after a change, and its effect is measured only later. So a small
     * difference is ignored, and the tick shortens half of the way at a time.
     */
    static long next(long present, long needed, int shards) {
        long shortest = shards > 1 ? SHORTEST_FOR_SHARDS_MICROS : SHORTEST_MICROS;
        long suiting = inSteps(Math.max(shortest, Math.min(LONGEST_MICROS, needed)));
        if (suiting > present + present / 8 + STEP_MICROS || suiting == LONGEST_MICROS || present < shortest) {
            return suiting;
        }
        if (suiting < present - present / 8) {
            return present - Math.max(STEP_MICROS, inSteps((present - suiting) / 2));
        }
        return present;
    }

    private static long inSteps(long micros) {
        return (micros + STEP_MICROS / 2) / STEP_MICROS * STEP_MICROS;
    }
}
