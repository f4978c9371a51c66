package braid.raft;

import org.jspecify.annotations.Nullable;

/**
 * What a replica stores besides its log. Its vote is not among it, because a replica that starts never votes in a term
 * that it may have seen.
 *
 * @param blank whether the replica was made empty or has lost records, and has since neither founded the shard nor caught up with it
 * @param neverLed whether, as far as the catalog knows, the shard has yet to have a leader
 * @param firstMembers the members according to whoever made the replica, which hold until the log names others
 * @param predecessor the replica that this node had before, if one was removed
 * @param copied whether its folder is a copy, of any age, and it has since neither led nor caught up
 * @param doubtful whether its journal has ended in a write that was either torn or damaged, and it has not been trusted since
 */
public record HardState(
        long term,
        boolean blank,
        boolean neverLed,
        Members firstMembers,
        @Nullable Tombstone predecessor,
        boolean copied,
        boolean doubtful) {
    /** Returns the state of a replica that is made empty. */
    public static HardState blank(long term, boolean neverLed, Members members) {
        return new HardState(term, true, neverLed, members, null, false, false);
    }

    /** Returns this state for a replica that follows a removed one, which shows whether the shard has had a leader. */
    public HardState after(Tombstone removed) {
        long highest = Math.max(term, removed.term());
        return new HardState(highest, blank, neverLed && highest == 0, firstMembers, removed, copied, doubtful);
    }

    HardState with(long newTerm, boolean isBlank, boolean isNeverLed) {
        return new HardState(newTerm, isBlank, isNeverLed, firstMembers, predecessor, copied, doubtful);
    }

    HardState withCopied(boolean isCopied) {
        return new HardState(term, blank, neverLed, firstMembers, predecessor, isCopied, doubtful);
    }

    HardState withDoubtful(boolean isDoubtful) {
        return new HardState(term, blank, neverLed, firstMembers, predecessor, copied, isDoubtful);
    }
}
