package braid.model;

/**
 * A point in one shard's log. A stamp alone does not name one: after a restore or a forced recovery, other entries take the
 * stamps of those that were lost. Two logs that both have a point are equal up to it.
 *
 * @param epoch the random id of the term in which the shard closed the stamp
 */
public record LogPoint(long stamp, int epoch) {
    /** Comes before all entries, so every log has it. */
    public static final LogPoint START = new LogPoint(Stamps.NONE, Lineage.UNKNOWN_EPOCH);
}
