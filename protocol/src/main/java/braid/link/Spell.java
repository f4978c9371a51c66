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

    /** What a further fault takes to be noticed. A partial cut can need three such waits in a row. */
    private static final int PATIENCE_SWEEPS = 12;

    /** While nodes are doubted, the process's own callers are warned this often. */
    private static final int WARNINGS_APART_SWEEPS = 40;

    /** A warning makes its hearer patient for this long. It outlasts the wait for the next. */
    static final int WARNING_SWEEPS = WARNINGS_APART_SWEEPS + CALM_SWEEPS / 2;

    /** A new process has seen no calm yet. */
    private int sweepsLeft = CALM_SWEEPS;

    private int age = QUICK_SWEEPS;
    private int sweepsUntilWarning;
    private boolean wasWrong;
    private long number;
    private long sweepsInSpells;

    void onSweep(long lateMicros) {
        age = Math.min(age + 1, QUICK_SWEEPS);
        sweepsUntilWarning = Math.max(0, sweepsUntilWarning - 1);
        if (sweepsLeft > 0) {
            sweepsLeft--;
            sweepsInSpells++;
            wasWrong &= sweepsLeft > 0;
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

    void onWrongDoubt() {
        wasWrong = !isCalm();
    }

    /** Returns the least wait for a node that the spell's first fault has not hit. */
    int patienceSweeps() {
        return wasWrong ? AnswerTimeout.MOST_SWEEPS : PATIENCE_SWEEPS;
    }

    /** Does without the quick reaction, since queues are to be expected, as after a stall or a surge. */
    void holdStill() {
        onTrouble();
        age = QUICK_SWEEPS;
    }

    /** Returns whether to warn of a doubt now. Those who only use this node see no fault, but they will see its backlog. */
    boolean takeWarning() {
        boolean isDue = sweepsUntilWarning == 0;
        sweepsUntilWarning = isDue ? WARNINGS_APART_SWEEPS : sweepsUntilWarning;
        return isDue;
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
