package braid.raft.model;

/** One replica. Its term and log are its disk; a restart forgets the rest. */
final class Node implements Cloneable {
    enum Phase {
        INQUIRING,
        FOLLOWING,
        STANDING,
        LEADING,
        REMOVED
    }

    int term;
    Log log;
    Phase phase = Phase.INQUIRING;
    boolean trusted;
    boolean voted;

    /** Whether it has come back empty, or with a last write that was not whole, and has not been trusted since. Both are on its disk. */
    boolean blank;

    boolean doubtful;

    /** While its disk is stuck, the term that is on it. Otherwise 0, and its term is saved at once. */
    int stuckInTerm;

    /** The nodes that have answered its inquiry, or voted for it. */
    int heard;
    /** Those of them that were trusted. */
    int heardTrusted;
    /** Those voters that had not saved the term. */
    int heardUnsaved;
    /** Those voters that were blank, and those that were doubtful. */
    int heardBlank;

    int heardDoubtful;

    /** The nodes that did not answer its inquiry, and the last term in which it will not vote for them. */
    int unheard;

    int unheardTerm;
    int highestTerm;
    Log newest;

    /** How much a follower must save to be trusted, or 0 until its leader has heard of this incarnation. */
    int trustIndex;

    /** How much a follower may commit as soon as it has saved it, or 0. */
    int vouched;

    /** The term in which it was told so. */
    int vouchedInTerm;

    /** A leader's commit index. */
    int commit;
    /** For a leader, a byte for each node: the highest index beyond the commit that a trusted incarnation has saved. */
    long saved;

    Node(int term, Log log) {
        this.term = term;
        this.log = log;
        highestTerm = term;
        newest = log;
    }

    boolean takesPart() {
        return phase != Phase.INQUIRING && phase != Phase.REMOVED;
    }

    boolean isStuck() {
        return stuckInTerm != 0;
    }

    boolean wouldSave(int someTerm) {
        return !isStuck() || someTerm <= stuckInTerm;
    }

    /** Becomes a follower in a term, if that is news. */
    void learn(int newTerm) {
        if (newTerm > term) {
            enter(Phase.FOLLOWING);
            term = newTerm;
            voted = false;
            if (term > unheardTerm) {
                forgetUnheard();
            }
        }
    }

    void setVouched(int index) {
        vouched = index;
        vouchedInTerm = index == 0 ? 0 : term;
    }

    void forgetUnheard() {
        unheard = 0;
        unheardTerm = 0;
    }

    void enter(Phase next) {
        phase = next;
        heard = 0;
        heardTrusted = 0;
        heardUnsaved = 0;
        heardBlank = 0;
        heardDoubtful = 0;
        highestTerm = 0;
        newest = null;
        trustIndex = 0;
        commit = 0;
        saved = 0;
    }

    int savedBy(int node) {
        return (int) (saved >> (8 * node)) & 0xff;
    }

    void setSavedBy(int node, int index) {
        saved = (saved & ~(0xffL << (8 * node))) | ((long) index << (8 * node));
    }

    long fingerprint() {
        long small = State.pack(term, heard, heardTrusted, unheard, unheardTerm, highestTerm, trustIndex, commit);
        long role = State.pack(
                phase.name().charAt(0),
                trusted ? 1 : 0,
                voted ? 1 : 0,
                stuckInTerm,
                heardUnsaved,
                (blank ? 2 : 0) + (doubtful ? 1 : 0),
                heardBlank,
                heardDoubtful);
        long acks = saved ^ (State.pack(vouched, vouchedInTerm) << 48);
        return State.mix(State.mix(State.mix(State.mix(log.id, role), small), acks), newest == null ? 0 : newest.id);
    }

    @Override
    public Node clone() {
        try {
            return (Node) super.clone();
        } catch (CloneNotSupportedException impossible) {
            throw new AssertionError(impossible);
        }
    }

    @Override
    public String toString() {
        return "%s%s t%d%s %s"
                .formatted(
                        phase.name().charAt(0),
                        trusted ? "" : "?",
                        term,
                        isStuck() ? " stuck in t" + stuckInTerm : "",
                        log);
    }
}
