package braid.raft;

/**
 * A member as its leader sees it.
 *
 * @param savedIndex how much of the log it has made durable
 * @param trusted whether it has caught up, and if it was absent, is back in the log
 * @param behind whether it lacks much that was committed seconds ago, as a trusted one may after a full disk
 */
public record FollowerView(int node, long savedIndex, boolean trusted, boolean reachable, boolean behind) {}
