package braid.link;

import java.util.function.Consumer;

/**
 * Decides which jams a process acts on. A link is <em>jammed</em> when data moves on it, but so slowly that an echo is stuck behind it.
 *
 * <p>Going elsewhere is worth one try, for a link whose trouble has come out of a calm. Queues that form later in that spell are a fault's
 * backlog, or follow the work wherever it goes, and moving would only add to them. A spell ends after 3 s without trouble.
 */
final class Jams {
    /** Time for such a link to find out that it has jammed. */
    private static final int START_SWEEPS = 20;

    private static final int CALM_SWEEPS = 60;

    Consumer<Link> listener = link -> {};

    /** A new process has seen no calm yet. */
    private int sweepsInSpell = START_SWEEPS;

    private int sweepsSinceTrouble;
    private boolean hasActed;

    void onSweep(long lateMicros) {
        sweepsInSpell = Math.min(sweepsInSpell + 1, START_SWEEPS);
        sweepsSinceTrouble = Math.min(sweepsSinceTrouble + 1, CALM_SWEEPS);
        if (lateMicros > 2 * AnswerTimeout.SWEEP_MICROS) {
            onTrouble();
            sweepsInSpell = START_SWEEPS; // A process that has stalled has made its queues itself.
        }
    }

    void onTrouble() {
        hasActed &= sweepsSinceTrouble < CALM_SWEEPS;
        sweepsInSpell = sweepsSinceTrouble == CALM_SWEEPS ? 0 : sweepsInSpell;
        sweepsSinceTrouble = 0;
    }

    /** Returns whether there has been no trouble before this sweep. */
    boolean isCalm() {
        return sweepsSinceTrouble == CALM_SWEEPS || sweepsInSpell == 0;
    }

    boolean isSpellNew() {
        return sweepsInSpell < START_SWEEPS;
    }

    /** Returns whether a link has just jammed. The narrow place may be this end, so less evidence will do for the others. */
    boolean hasJustActed() {
        return hasActed && isSpellNew();
    }

    void act(Link jammed) {
        hasActed = true;
        listener.accept(jammed);
    }
}
