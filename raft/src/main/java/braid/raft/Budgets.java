package braid.raft;

/**
 * The bounds on a replica's memory.
 *
 * @param appendBytes entries in one message, unless a single one is larger
 * @param slackBytes log kept before the checkpoint, in case this replica comes to lead one that is a little behind
 */
public record Budgets(int appendBytes, int slackBytes) {
    /** Entries sent to a follower that it has yet to save. */
    long windowBytes() {
        return 4L * appendBytes;
    }

    /** Entries that a follower takes while its disk is stuck, whatever leaders send. */
    long unsavedBytes() {
        return 8L * appendBytes;
    }

    /** Log that a leader keeps for a follower that is away, so that a restart needs no checkpoint. */
    long awayBytes() {
        return 8L * slackBytes;
    }

    /** Log that a leader keeps for a follower that is catching up, so that it is not overtaken again. */
    long catchUpBytes() {
        return 32L * slackBytes;
    }
}
