package braid.simulation;

/** The readers that one protocol brings to a random run. */
interface Readers {
    /** Makes one of them stall, crash, leave or begin anew. */
    void disturb();

    /** Lets those go on that were made to stall. */
    default void settle() {}

    /** Returns whether each has every acknowledged write that is due to it, or a good reason not to. */
    boolean isCaughtUp();
}
