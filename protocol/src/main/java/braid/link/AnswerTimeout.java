package braid.link;

import java.util.Arrays;

/**
 * How long a process waits for an answer before it doubts the other side. Every such timer is derived here, from the
 * delays that have been seen, so a slow network or a busy machine lengthens them by itself. A {@link Spell}
 * lengthens them further.
 *
 * <p>Waits are counted in sweeps rather than by the clock, so a process that was itself paused blames nobody.
 */
final class AnswerTimeout {
    static final long SWEEP_MICROS = 50_000;

    /** The longest wait, after which a link is closed. */
    static final int MOST_SWEEPS = 18;

    /** An answer may wait for a sweep before it leaves, and a healthy process stops for its collector. */
    private static final int LEAST_SWEEPS = 3;

    /** A greeting also waits for the handshakes. */
    private static final int LEAST_GREETING_SWEEPS = 4;

    private static final int GREETING_ROUND_TRIPS = 3;

    /** An echo that takes this long, beyond the link's distance, is stuck in a queue. */
    private static final int LEAST_JAM_SWEEPS = 4;

    /** A wait is this many times the delay that it must allow for. */
    private static final int MARGIN = 2;

    private static final long LONGEST_DELAY_MICROS = MOST_SWEEPS * SWEEP_MICROS / MARGIN;

    /** The worst of some recent delays. It halves in 3 s. */
    static final class Peak {
        private static final double KEPT_IN_A_SWEEP = Math.pow(0.5, SWEEP_MICROS / 3e6);

        private double micros;

        void observe(long delayMicros) {
            micros = Math.max(micros, (double) Math.min(delayMicros, LONGEST_DELAY_MICROS));
        }

        void fade() {
            micros *= KEPT_IN_A_SWEEP;
        }
    }

    /** How late this process's own sweeps come. A machine that is too busy for it is so for its neighbours too. */
    private final Peak lateness = new Peak();

    /** The last few, on any link. The quickest tells the distance to nodes that have yet to be dialled. */
    private final long[] roundTripMicros = new long[5];

    private long roundTrips;
    private long lateMicros;

    /** Starts with the longest waits: nothing has been seen yet, and new processes stall while they load their code. */
    AnswerTimeout() {
        lateness.observe(LONGEST_DELAY_MICROS);
        Arrays.fill(roundTripMicros, LONGEST_DELAY_MICROS);
    }

    void onSweep(long sinceLastMicros) {
        lateness.fade();
        lateMicros = sinceLastMicros - SWEEP_MICROS;
        lateness.observe(lateMicros);
    }

    /** Returns how late the present sweep is. */
    long lateMicros() {
        return lateMicros;
    }

    long ownStallMicros() {
        return (long) lateness.micros;
    }

    void onRoundTrip(long micros) {
        roundTripMicros[(int) (roundTrips++ % roundTripMicros.length)] = micros;
    }

    int sweepsForEcho(Peak echoes) {
        return sweepsFor(Math.max(echoes.micros, lateness.micros), LEAST_SWEEPS);
    }

    /** Recent echoes have no say, or a queue that grows steadily would never count. */
    int sweepsForJam(long quickestEchoMicros) {
        return sweepsFor(lateness.micros, LEAST_JAM_SWEEPS) + (int) (MARGIN * quickestEchoMicros / SWEEP_MICROS);
    }

    int sweepsForGreeting() {
        long quickest = Arrays.stream(roundTripMicros).min().orElseThrow();
        return sweepsFor((double) GREETING_ROUND_TRIPS * quickest, LEAST_GREETING_SWEEPS);
    }

    private static int sweepsFor(double delayMicros, int least) {
        return (int) Math.max(least, Math.min(MOST_SWEEPS, Math.ceil(MARGIN * delayMicros / SWEEP_MICROS)));
    }
}
