package braid.raft;

/**
 * A member as its leader sees it.
 *
 * @param savedIndex how much of the log it has made durable
 * @param trusted whether it has caught up, and if it was absent, is back in the log
 */
public record FollowerView(int node, long savedIndex, boolean trusted, boolean reachable) {}
