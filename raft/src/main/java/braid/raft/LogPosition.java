package braid.raft;

import braid.wire.Fields;

/** Where a log ends. */
public record LogPosition(long term, long index) {
    static final Fields<LogPosition> FIELDS = RaftFields.POSITION;

    /** Returns whether a log that ends here is sure to be part of one that ends there. */
    boolean leadsTo(LogPosition other) {
        return term == other.term && index <= other.index;
    }

    /** Returns whether a log that ends here is more up to date than one that ends there. */
    boolean isAfter(LogPosition other) {
        return term != other.term ? term > other.term : index > other.index;
    }
}
