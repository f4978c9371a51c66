package braid.peer;

/**
 * The one rule for how long busy senders batch. A round costs about the same however few changes are in it. So the tick is the shortest
 * that leaves room for rounds that come late: where they are all the work, a loop may be 60% busy and a machine 50%, or 75% with one node. The less of its work
 * they are, the busier it may be.
 *
 * <p>How busy a node is, is measured. Which part of that is rounds cannot be, so their parts are counted and priced. A wrong price only
 * moves those limits. See journal/measured-tick.md.
 */
final class BatchInterval {
    /** With less, several leaders would seldom propose within one tick, and mergers would have to ask them to close. */
    private static final long SHORTEST_MICROS = 2_000;

    private static final long LONGEST_MICROS = 20_000;

    /** One write to a socket, and waking its reader. */
    static final long MESSAGE_MICROS = 25;

    /** What one writer's batch for one shard costs a proxy, and each replica. */
    static final long BATCH_MICROS = 2;

    /** One replica's entry, with its part of a sync and of the pages. */
    static final long ENTRY_MICROS = 150;

    /** The time that a loop keeps free, as a part of that of its rounds. */
    private static final double ROOM_FOR_ROUNDS = 2.0 / 3;

    /** Threads wait for cores long before a machine is full, since a round's work comes all at once. */
    private static final double MACHINE_FULL_AT = 5.0 / 6;

    /** The few threads of a lone node seldom want their cores at once, so it may fill them half as much again. */
    private static final double WEIGHT_OF_A_LONE_NODE = 2.0 / 3;

    /** Once rounds are down to one part in so many of a node's work, a longer tick would save it too little. */
    private static final int LEAST_PART_OF_WORK = 16;

    /** A leader that takes longer than so many ticks to commit is behind, or is given too little time to run. */
    private static final int TICKS_FOR_A_COMMIT = 4;

    /** The replicas of one machine must bear a sudden load until it has been measured. Each adds this to the least tick. */
    private static final long RESERVE_MICROS_A_REPLICA = 68;

    /** The least tick for code that is not compiled yet. */
    private static final long COLD_MICROS = 14_000;

    /** So many measurements are averaged, so that a burst of compiling or collecting does not count as load. */
    private static final int SMOOTHING = 4;

    private static final long STEP_MICROS = 500;

    private BatchInterval() {}

    /**
     * Returns the tick that a node needs, from what it has measured at the present one.
     *
     * @param loopBusy the share of its time that the loop works
     * @param coresBusy the same of the cores that the node may use
     * @param roundsPart the part of the node's work that rounds make
     * @param commitMicros how long its entries took on average
     */
    static double needed(long tick, double loopBusy, double coresBusy, double roundsPart, double commitMicros) {
        double busy = Math.max(loopBusy, coresBusy / MACHINE_FULL_AT);
        double room = Math.min(1 + ROOM_FOR_ROUNDS * Math.min(1, roundsPart), LEAST_PART_OF_WORK * roundsPart);
        return Math.min(LONGEST_MICROS, Math.max(tick * busy * room, commitMicros / braid.link.X.get("commits", TICKS_FOR_A_COMMIT)));
    }

    /**
     * Returns how busy the cores of a node count as, if it has its machine to itself. What the host withholds is left out: among many
     * machines some always lose much, and a longer tick for all gives them little of it back. See journal/where-the-time-goes.md.
     */
    static double busyIfAlone(double coresBusy, double withheld) {
        return WEIGHT_OF_A_LONE_NODE * Math.max(0, coresBusy - withheld);
    }

    /** Returns the least tick for a machine with so many replicas, however light the load. Only hundreds of shards pass the longest. */
    static long reserve(double replicas, boolean cold) {
        double warm = Math.min(2 * LONGEST_MICROS, replicas * braid.link.X.get("reserve", RESERVE_MICROS_A_REPLICA));
        return inSteps(cold ? Math.max(warm, COLD_MICROS) : warm);
    }

    /** Returns the new average of what a node needs. A large change counts at once. */
    static double smoothed(double average, double needed, long tick) {
        return isFarTooShort(tick, needed) ? needed : Math.min(average + (needed - average) / SMOOTHING, 2 * needed);
    }

    static boolean isFarTooShort(long tick, double needed) {
        return needed > 1.5 * tick;
    }

    /** Returns the next tick. Senders are out of step for a moment after a change, so a small difference is ignored. */
    static long next(long present, long needed) {
        boolean differs = needed > present + present / 8 || needed < present - present / 5;
        long suiting = inSteps((double) needed);
        return differs || suiting >= LONGEST_MICROS ? suiting : present;
    }

    private static long inSteps(double micros) {
        return Math.max(SHORTEST_MICROS, (long) Math.ceil(micros / STEP_MICROS) * STEP_MICROS);
    }
}
