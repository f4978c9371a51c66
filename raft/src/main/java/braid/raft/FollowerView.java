package braid.raft;

/**
 * A member as its leader sees it.
 *
 * @param savedIndex how much of the log it has made durable
 */
public record FollowerView(int node, long savedIndex, boolean trusted, boolean reachable) {}
