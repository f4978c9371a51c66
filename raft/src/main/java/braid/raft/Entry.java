package braid.raft;

import braid.wire.Bytes;
import braid.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a shard's log.
 *
 * @param stamp above every earlier entry's
 * @param payload the state machine's command; empty in an entry that only closes a stamp, starts a term or changes
 *     the members
 * @param members the shard's members from this entry on, if it changes them
 * @param termStart set in a leader's first entry
 */
public record Entry(
        long index,
        long term,
        long stamp,
        Bytes payload,
        @Nullable Members members,
        @Nullable TermStart termStart) {
    static final Fields<Entry> FIELDS = RaftFields.ENTRY;

    public Entry(long index, long term, long stamp, Bytes payload, @Nullable Members members) {
        this(index, term, stamp, payload, members, null);
    }
}
