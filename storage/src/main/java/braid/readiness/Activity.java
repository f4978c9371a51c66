package braid.readiness;

/**
 * The partitions of a shard that have changed since some stamp.
 *
 * @param changes for each of them, its changes above {@code countedAfter}
 * @param countedAfter the stamp that was asked for, or a later one if memory no longer reaches back to that
 */
public record Activity(long[] partitions, long[] changes, long countedAfter) {}
