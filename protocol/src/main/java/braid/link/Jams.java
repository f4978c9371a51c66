package braid.link;

import java.util.function.Consumer;

/**
 * Decides which jams a process acts on. A link is <em>jammed</em> when data moves on it, but so slowly that an echo is stuck behind it.
 *
 * <p>Going elsewhere is worth one try, at the start of a spell of trouble. Queues that come later in that spell are a fault's backlog, or
 * follow the work wherever it goes, and moving would only add to them. A spell ends after 3 s without trouble.
 */
final class Jams {
    /** Long enough for each link of a process whose own way out has narrowed to find that out. */
    private static final int START_SWEEPS = 6;

    private static final int CALM_SWEEPS = 60;

    Consumer<Link> listener = link -> {};

    /** A new process has seen no calm yet. */
    private int sweepsInSpell = START_SWEEPS;

    private int sweepsSinceTrouble;

    void onSweep(long lateMicros) {
        sweepsInSpell = Math.min(sweepsInSpell + 1, START_SWEEPS);
        sweepsSinceTrouble = Math.min(sweepsSinceTrouble + 1, CALM_SWEEPS);
        if (lateMicros > 2 * AnswerTimeout.SWEEP_MICROS) {
            onTrouble();
            sweepsInSpell = START_SWEEPS; // A process that has stalled has made its queues itself.
        }
    }

    void onTrouble() {
        sweepsInSpell = sweepsSinceTrouble == CALM_SWEEPS ? 0 : sweepsInSpell;
        sweepsSinceTrouble = 0;
    }

    boolean isSpellNew() {
        return sweepsInSpell < START_SWEEPS;
    }
}
