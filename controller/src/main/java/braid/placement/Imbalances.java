package braid.placement;

import braid.placement.RangePlanner.OpenShard;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Says which shards have been so far from their share, for so long, that a move is worth its wait. Hot keys come and go. So the more
 * imbalances have lately gone away by themselves, the longer it waits.
 */
final class Imbalances {
    /** The harm of a second is the square of the load beyond these, in shares. */
    private static final double HARMLESS_ABOVE = 1.15;

    private static final double HARMLESS_BELOW = 0.75;

    /** That takes 7 s at 1.6 times a share, 24 s at 1.4, and over a minute at 1.3. */
    private static final double LEAST_HARM = 1.5;

    private static final double MOST_HARM = 10 * LEAST_HARM;
    private static final double HARM_FOR_PASSING_HARM = 8;
    private static final double MEMORY_MICROS = 300_000_000;

    /** It counts so many times on nodes with little to spare. */
    private static final int TIMES_IF_PRESSED = 4;

    private final Streaks<Integer> streaks = new Streaks<>();
    private double passingHarm;
    private long readAt;

    void nextReading(long micros) {
        streaks.nextReading(micros);
        passingHarm *= StrictMath.exp(-Math.abs(micros - readAt) / MEMORY_MICROS);
        readAt = micros;
    }

    /** Takes the shards that are far from their share, each with its load in shares. Once one is due, those well on their way go with it. */
    Set<OpenShard> dueAmong(Map<OpenShard, Double> far, Predicate<OpenShard> isPressed) {
        Set<OpenShard> lasting = new HashSet<>();
        Set<OpenShard> due = new HashSet<>();
        double enough = Math.min(MOST_HARM, LEAST_HARM + HARM_FOR_PASSING_HARM * passingHarm);
        far.forEach((shard, shares) -> {
            double excess = Math.max(shares - HARMLESS_ABOVE, HARMLESS_BELOW - shares);
            Streaks.Streak streak = streaks.note(shard.id(), excess * excess);
            double harm = streak.sum() * (isPressed.test(shard) ? TIMES_IF_PRESSED : 1);
            if (streak.micros() >= BalancePolicy.LASTING_MICROS && harm >= (enough - LEAST_HARM) / 2) {
                lasting.add(shard);
            }
            if (lasting.contains(shard) && harm >= enough) {
                due.add(shard);
            }
        });
        passingHarm += streaks.sumOfEnded();
        return due.isEmpty() ? due : lasting;
    }
}
