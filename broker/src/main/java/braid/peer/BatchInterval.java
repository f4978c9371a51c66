package braid.peer;

import braid.link.LinkProtocol.Load;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/**
 * The one rule for how long busy senders batch. A round costs about the same however few changes are in it. So the tick is the shortest
 * that leaves room for rounds that come late: where they are all the work, a loop may be 75% busy and a machine 60%. The less of its work
 * they are, the busier it may be.
 *
 * <p>How busy a node is, is measured. Which part of that is rounds cannot be, so their parts are counted and priced. A wrong price only
 * moves those limits. See journal/measured-tick.md.
 *
 * <p>A thread that is kept from its core looks idle. That shows in the commits instead, so leaders also want a tick for those. See journal/withheld-cores.md.
 *
 * <p>Among many machines some are always slow. They do not set the tick, but keep a longer pace of their own. See journal/own-pace.md.
 */
final class BatchInterval {
    /** With less, several leaders would seldom propose within one tick, and mergers would have to ask them to close. */
    private static final long SHORTEST_MICROS = 2_000;

    private static final long LONGEST_MICROS = 40_000;

    /** Only nodes that are full, or that share a machine, ask for more. Elsewhere a longer tick saves too little. */
    static final long LONGEST_FOR_ROOM_MICROS = 20_000;

    /** Of so many busy nodes with one role, one may need more than the tick. */
    private static final int NODES_FOR_A_SLOW_ONE = 4;

    /** A node that needs more ticks than this gets too many messages, however few it sends. */
    private static final int MOST_TICKS_IN_A_PACE = 4;

    /** From here on a node skips rounds. That costs all its changes time, so it keeps less room than the tick does. */
    private static final double FULL_AT = 0.85;

    /** One write to a socket, and waking its reader. */
    static final long MESSAGE_MICROS = 25;

    /** What one writer's batch for one shard costs a proxy, and each replica. */
    static final long BATCH_MICROS = 2;

    /** One replica's entry, with its part of a sync and of the pages. */
    static final long ENTRY_MICROS = 150;

    /** The time that a loop keeps free, as a part of that of its rounds. */
    private static final double ROOM_OF_A_LOOP = 1.0 / 3;

    /** The same for a machine, and for a loop that is full, which may have far more to do than it shows. */
    private static final double MOST_ROOM = 2.0 / 3;

    /** From here on a loop's room grows toward that. */
    private static final double LOOP_FILLS_FROM = 0.75;

    /** A node's messages may take this part of a core, and so many times the price of the batches that it handles. */
    private static final double CORES_FOR_MESSAGES = 0.3;

    private static final int TIMES_THE_BATCHES = 3;

    /** Up to here a longer tick adds nothing to the p99 of thin rounds, which wake every reader for a change or two. */
    private static final long LONGEST_FOR_THIN_MICROS = 4_500;

    /** A full node skips rounds until they are one part in so many of its work. On a slow machine they cost several times their price. */
    private static final int LEAST_PART_IF_FULL = 64;

    /** Once rounds are down to one part in so many of a node's work, a longer tick would save it too little. */
    private static final int LEAST_PART_OF_WORK = 16;

    /** A leader that takes longer than so many ticks to commit is behind, or is given too little time to run. */
    private static final int TICKS_FOR_A_COMMIT = 4;

    /** Where threads wait for cores, each round delays the others. A round has about three times as many such waits as its commit. */
    private static final int DELAYS_IN_A_TICK = 3;

    /** Rounds that take less than one part in so many of a core are not what threads wait for. */
    private static final int LEAST_PART_OF_A_CORE = 8;

    /** The replicas of one machine must bear a sudden load until it has been measured. Each adds this to the least tick. */
    private static final long RESERVE_MICROS_A_REPLICA = 32;

    /** The least tick for code that is not compiled yet. */
    private static final long COLD_MICROS = 14_000;

    /** So many measurements are averaged, so that a burst of compiling or collecting does not count as load. */
    static final int SMOOTHING = 4;

    private static final long STEP_MICROS = 500;

    private BatchInterval() {}

    /**
     * Returns the tick that a node needs, from what it has measured at the present one.
     *
     * @param loopBusy the share of its time that the loop works
     * @param coresBusy the same of the cores that the node may use
     * @param roundsPart the part of the node's work that rounds make
     */
    static double needed(long tick, double loopBusy, double coresBusy, double roundsPart) {
        double fullness = Math.max(0, Math.min(1, loopBusy) - LOOP_FILLS_FROM) / (1 - LOOP_FILLS_FROM);
        double loop = withRoom(loopBusy, ROOM_OF_A_LOOP + fullness * (MOST_ROOM - ROOM_OF_A_LOOP), roundsPart);
        double machine = withRoom(coresBusy, MOST_ROOM, roundsPart);
        return Math.min(LONGEST_MICROS, tick * Math.max(loop, machine));
    }

    private static double withRoom(double busy, double room, double roundsPart) {
        return busy * Math.min(1 + room * Math.min(1, roundsPart), LEAST_PART_OF_WORK * roundsPart);
    }

    /** Returns the next pace of a node that was so busy at the present one. It counts once it {@linkplain #isLonger is longer} than the tick. */
    static double pace(double present, double busy, double roundsPart) {
        double load = busy * Math.min(1 / FULL_AT, LEAST_PART_IF_FULL * roundsPart);
        return Math.min(LONGEST_MICROS, present * load * Math.sqrt(load)); // A full node has more to do than it shows.
    }

    /**
     * Returns the tick for some nodes and branches: the longest that any needs, but for the neediest of each role. Of proxies those are
     * half, since they are few, and more of them are the cure.
     */
    static long common(List<Load> loads) {
        long least = loads.stream()
                .mapToLong(load -> load.tickMicros() / (isOfBranch(load) ? 1 : MOST_TICKS_IN_A_PACE))
                .max()
                .orElse(0);
        long leaders = neededByMost(loads, load -> load.leaders() == 1, NODES_FOR_A_SLOW_ONE);
        long proxies = neededByMost(loads, load -> load.leaders() == 0 && load.proxyMicros() > 0, 2);
        long others = neededByMost(loads, load -> load.leaders() == 0 && load.proxyMicros() == 0, NODES_FOR_A_SLOW_ONE);
        return Math.max(Math.max(least, leaders), Math.max(proxies, others));
    }

    /** Returns how full some nodes and branches are: as the fullest, but for a quarter of the nodes. */
    static int fuller(List<Load> loads, ToIntFunction<Load> percent) {
        int ofBranches = loads.stream()
                .filter(BatchInterval::isOfBranch)
                .mapToInt(percent)
                .max()
                .orElse(0);
        LongStream ofNodes = loads.stream().filter(load -> !isOfBranch(load)).mapToLong(percent::applyAsInt);
        return Math.max(ofBranches, (int) mostButForOutliers(ofNodes, NODES_FOR_A_SLOW_ONE));
    }

    private static long neededByMost(List<Load> loads, Predicate<Load> role, int nodesForASlowOne) {
        return mostButForOutliers(loads.stream().filter(role).mapToLong(Load::tickMicros), nodesForASlowOne);
    }

    private static long mostButForOutliers(LongStream figures, int nodesForAnOutlier) {
        long[] sorted = figures.filter(figure -> figure > 0).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length - 1 - sorted.length / nodesForAnOutlier];
    }

    /** A branch's head has left out its slow nodes already. */
    private static boolean isOfBranch(Load load) {
        return load.leaders() > 1;
    }

    /** Returns the tick that a leader wants for its usual commit, given the price of one of its rounds. */
    static double wantedFor(CommitTimes.Median commit, long roundMicros) {
        long forDelay = Math.min(DELAYS_IN_A_TICK * commit.delayMicros(), LEAST_PART_OF_A_CORE * roundMicros);
        return Math.min(LONGEST_FOR_ROOM_MICROS, Math.max(forDelay, commit.micros() / TICKS_FOR_A_COMMIT));
    }

    /** Returns the tick at which a round's messages are worth their price, if batches take so many cores. */
    static double worthwhile(int messages, double batchCores) {
        return Math.min(
                LONGEST_FOR_THIN_MICROS,
                messages * MESSAGE_MICROS / (CORES_FOR_MESSAGES + TIMES_THE_BATCHES * batchCores));
    }

    /** Returns the least tick for a machine with so many replicas, however light the load. */
    static long reserve(double replicas, boolean cold) {
        double warm = Math.min(LONGEST_MICROS, replicas * RESERVE_MICROS_A_REPLICA);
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
        boolean differs = isLonger(needed, present) || needed < present - present / 5;
        long suiting = inSteps((double) needed);
        return differs || suiting >= LONGEST_MICROS ? suiting : present;
    }

    static boolean isLonger(long micros, long tick) {
        return micros > tick + tick / 8;
    }

    private static long inSteps(double micros) {
        return Math.max(SHORTEST_MICROS, (long) Math.ceil(micros / STEP_MICROS) * STEP_MICROS);
    }
}
