package braid.raft;

/**
 * What a replica stores besides its log. Its vote is not among it, because a replica that starts never votes in a term
 * that it may have seen.
 *
 * @param blank whether the replica was made empty, and has since neither founded the shard nor caught up with it
 * @param neverLed whether, as far as the catalog knows, the shard has yet to have a leader
 * @param firstMembers the members according to whoever made the replica, which hold until the log names others
 */
public record HardState(long term, boolean blank, boolean neverLed, Members firstMembers) {}
