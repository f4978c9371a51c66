package braid.link;

/**
 * Whether a process is in a <em>spell</em> of trouble. Each way round a late node makes more lateness: new links, elections, and all that is
 * sent again. So a calm buys one quick reaction, and then the process holds still until it is calm again.
 *
 * <p>Lateness that comes out of a calm is likely a fault. Later in the spell it is likely the fault's backlog, or the load's own. A node
 * that is dialled in vain keeps the spell going: its stand-ins have nobody to stand in for them, and its return brings a backlog too.
 */
final class Spell {
    /** Time for all links that one fault has hit to find that out, and for their stand-ins to be dialled. */
    private static final int QUICK_SWEEPS = 20;

    /** A spell lasts this long after its last trouble. */
    private static final int CALM_SWEEPS = 60;

    /** A new process has seen no calm yet. */
    private int sweepsLeft = CALM_SWEEPS;

    private int age = QUICK_SWEEPS;
    private long number;
    private long sweepsInSpells;

    void onSweep(long lateMicros) {
        age = Math.min(age + 1, QUICK_SWEEPS);
        if (sweepsLeft > 0) {
            sweepsLeft--;
            sweepsInSpells++;
        }
        if (lateMicros > 2 * AnswerTimeout.SWEEP_MICROS) {
            holdStill();
        }
    }

    /** Begins a spell, or keeps it going. */
    void onTrouble() {
        if (isCalm()) {
            age = 0;
            number++;
        }
        sweepsLeft = CALM_SWEEPS;
    }

    /** Does without the quick reaction, since queues are to be expected, as after a stall or a surge. */
    void holdStill() {
        onTrouble();
        age = QUICK_SWEEPS;
    }

    boolean isCalm() {
        return sweepsLeft == 0;
    }

    /** Returns whether there has been no trouble before this sweep. */
    boolean wasCalm() {
        return isCalm() || age == 0;
    }

    /** Returns whether a spell has just begun, so that its quick reaction is still going on. */
    boolean isNew() {
        return age < QUICK_SWEEPS;
    }

    /** Returns a number that rises as each spell begins. */
    long number() {
        return number;
    }

    long totalMicros() {
        return sweepsInSpells * AnswerTimeout.SWEEP_MICROS;
    }
}
