package braid.shard;

import braid.model.Dates;
import braid.model.Stamps;
import braid.wire.Records;
import java.util.List;

/**
 * What a shard's log says about {@link Dates}. It is a register.
 *
 * <p>A shift dates all stamps above a boundary, so no change may lie there before the shift is decided and known to whoever
 * has the change. The boundary is therefore first a ceiling in every shard. The entry that lifts it holds the outcome, so each
 * replica applies that before any stamp above.
 *
 * @param ceiling the boundary of a shift whose outcome is not yet noted here, or {@link Stamps#NONE}
 */
public record DateNote(List<Dates.Shift> shifts, long ceiling) {
    static final DateNote NONE = new DateNote(List.of(), Stamps.NONE);
    static final String KEY = "dates";

    /** The room that a ceiling leaves. Stamps that stand still only count up, so it lasts for a billion entries. */
    private static final long ROOM = Stamps.ofMillis(1_000);

    /** Returns the ceiling for shards that have come this far. */
    public static long ceilingAbove(long highest) {
        return highest + ROOM;
    }

    static DateNote in(Registers registers) {
        Registers.Register register = registers.get(KEY);
        return register == null || register.value() == null ? NONE : Records.decode(DateNote.class, register.value());
    }

    /** Returns what a change of the note expects to find. */
    static long versionIn(Registers registers) {
        Registers.Register register = registers.get(KEY);
        return register == null ? Registers.Put.ABSENT : register.stamp();
    }

    boolean hasCeiling() {
        return ceiling != Stamps.NONE;
    }

    /** Returns the highest stamp that a leader may take from its clock. */
    long clockLimit() {
        return hasCeiling() ? ceiling - ROOM : Long.MAX_VALUE;
    }

    /** Returns the highest that it may take from another shard, which may have counted up from its own clock's limit. */
    long closeLimit() {
        return hasCeiling() ? ceiling - ROOM / 2 : Long.MAX_VALUE;
    }

    List<Registers.Put> replacing(long version) {
        return List.of(new Registers.Put(KEY, version, Records.encode(DateNote.class, this)));
    }
}
