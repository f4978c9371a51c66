package braid.model;

/**
 * What makes a pinned table's topic a compacted one: Kafka consumers read its latest values where its history is gone.
 *
 * @param tombstoneMillis how long a delete stays among the values once it has left the history
 * @param valueMillis how long any record stays, which may be {@link TableRetention#AS_THE_CLUSTER} or {@link #FOR_EVER}
 */
public record CompactionRules(long tombstoneMillis, long valueMillis) {
    public static final long FOR_EVER = TableRetention.MAX_MILLIS;

    /** Returns this, or throws if no topic can have it. */
    public CompactionRules checked() {
        if (Math.min(tombstoneMillis, valueMillis) < 0 || Math.max(tombstoneMillis, valueMillis) > FOR_EVER) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "A compacted topic keeps records for 0 to %d ms.".formatted(FOR_EVER));
        }
        return this;
    }

    /** Returns the rules as they work in a cluster with a retention. */
    public CompactionRules under(long clusterMillis) {
        return valueMillis == TableRetention.AS_THE_CLUSTER
                ? new CompactionRules(tombstoneMillis, Math.min(clusterMillis, FOR_EVER))
                : this;
    }
}
