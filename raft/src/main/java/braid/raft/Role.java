package braid.raft;

/** What a replica is doing in its term. */
public enum Role {
    FOLLOWER,
    /** Asks whether it could win, before it disturbs anyone with a new term. */
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
}
