package braid.raft;

import braid.raft.RaftMessage.Answer;

/**
 * What is left of a removed replica. It never votes. It does answer inquiries, and so leads a replica with an old disk
 * on to the later members.
 */
public record Tombstone(long term, Answer answer) {
    /** Returns one that knows of no log, as an empty disk does. */
    public static Tombstone empty(long term, Members members) {
        return new Tombstone(term, new Answer(members, new LogPosition(0, 0), 0, false, 0, 0));
    }
}
