package braid.model;

/**
 * Which history a position belongs to. A stamp alone does not say: after a forced recovery or a restore, other changes
 * take the stamps of those that were lost.
 *
 * @param recoveries how many forced recoveries the cluster had had
 * @param leaderEpoch the {@link #sum} of the random ids of the terms in which the view's shards closed the position's
 *     stamp, or {@link #UNKNOWN_EPOCH}. Two logs that closed a stamp in the same term are equal up to there. A stream adds {@linkplain #withHandOffs its hand-offs}.
 * @param earliestAt for a reader that began at the earliest change, the stamp at which it did; otherwise {@link
 *     Stamps#NONE}. What retention had given up by then is not part of its stream. Within a snapshot it is the negative of the
 *     {@linkplain #snapshotStamp snapshot's stamp}.
 */
public record Lineage(int recoveries, int leaderEpoch, long earliestAt) {
    /** Vouches for nothing, as for a start by time, which has seen no change. */
    public static final int UNKNOWN_EPOCH = 0;

    public static final Lineage NONE = of(0);

    public static Lineage of(int recoveries) {
        return new Lineage(recoveries, UNKNOWN_EPOCH, Stamps.NONE);
    }

    /** Combines the epochs of some shards, in any order. The result is known only if all of them are. */
    public static int sum(int... epochs) {
        int sum = 0;
        for (int epoch : epochs) {
            if (epoch == UNKNOWN_EPOCH) {
                return UNKNOWN_EPOCH;
            }
            sum += epoch;
        }
        return sum == UNKNOWN_EPOCH ? 1 : sum;
    }

    /**
     * Adds a stream's hand-offs to the sum of its shards. A restore can lose a move, and yet keep the shards' entries.
     *
     * @param below the last hand-off below the stamp
     * @param passed the last that the reader has passed, which counts too if it is at the stamp itself
     */
    public static int withHandOffs(int shards, long stamp, long below, long passed) {
        return withHandOff(withHandOff(shards, below), passed == stamp ? stamp : Stamps.NONE);
    }

    public static int withHandOff(int epoch, long handOff) {
        return handOff == Stamps.NONE ? epoch : sum(epoch, Long.hashCode(handOff) | 1);
    }

    /** Returns whether two epochs at one stamp prove that their histories differ. */
    public static boolean conflict(int one, int other) {
        return one != other && one != UNKNOWN_EPOCH && other != UNKNOWN_EPOCH;
    }

    /** Returns whether the position is within a snapshot, and so has not reached the mark at its end. */
    public boolean isInSnapshot() {
        return earliestAt < Stamps.NONE;
    }

    /**
     * Returns the stamp as of which a snapshot has its tables. Its rows take the place of that stamp's changes: each has this stamp,
     * and the partition and sequence number of the put that it comes from.
     */
    public long snapshotStamp() {
        return -earliestAt;
    }

    /** Returns whether a reader can have a position with this start. A snapshot's begin just below its stamp, and end with that. */
    public boolean allows(Position position) {
        return !isInSnapshot()
                || (snapshotStamp() > 1
                        && (position.stamp() == snapshotStamp()
                                || position.equals(Position.passed(snapshotStamp() - 1))));
    }

    /** Returns whether one position of one view is the same change under both. An equal epoch proves that across any recoveries. */
    public boolean isSameHistoryAs(Lineage other) {
        return recoveries == other.recoveries || (hasEpoch() && leaderEpoch == other.leaderEpoch);
    }

    public boolean hasEpoch() {
        return leaderEpoch != UNKNOWN_EPOCH;
    }

    public Lineage withEpoch(int epoch) {
        return new Lineage(recoveries, epoch, earliestAt);
    }

    /** Returns the lineage of a reader who had arrived at a hand-off with this one, and now passes it. */
    public Lineage past(long handOff) {
        return withEpoch(withHandOff(leaderEpoch, handOff));
    }

    /** Forgets the start once a position has reached it, since from there on all readers have the same stream. */
    public Lineage at(Position position) {
        return earliestAt != Stamps.NONE && position.completeStamp() >= Math.abs(earliestAt)
                ? new Lineage(recoveries, leaderEpoch, Stamps.NONE)
                : this;
    }
}
