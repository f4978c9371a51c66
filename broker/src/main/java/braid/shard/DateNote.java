package braid.shard;

import braid.catalog.Catalog;
import braid.model.ChangeDates;
import braid.model.ChangeDates.OfShard;
import braid.model.Dates;
import braid.model.Stamps;
import braid.wire.Records;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a shard's log says about {@link Dates}. It is a register.
 *
 * <p>A shift dates all stamps above a boundary, so no change may lie there before the shift is decided and known to whoever
 * has the change. The boundary is therefore first a ceiling in every shard. The entry that lifts it holds the outcome, so each
 * replica applies that before any stamp above.
 *
 * @param ceiling the boundary of a shift whose outcome is not yet noted here, or {@link Stamps#NONE}
 * @param epoch of the catalog from which the shifts are
 * @param kept the shifts that earlier notes had and a later catalog lacked, oldest first. They still date the changes of their time
 */
public record DateNote(List<Dates.Shift> shifts, long ceiling, long epoch, List<OfShard> kept) {
    static final DateNote NONE = new DateNote(List.of(), Stamps.NONE, 0, List.of());
    static final String KEY = "dates";

    /** The room that a ceiling leaves. Stamps that stand still only count up, so it lasts for a billion entries. */
    private static final long ROOM = Stamps.ofMillis(1_000);

    /** Returns the ceiling for shards that have come this far. */
    public static long ceilingAbove(long highest) {
        return highest + ROOM;
    }

    static DateNote in(Registers registers) {
        Registers.Register register = registers.get(KEY);
        return register == null || register.value() == null
                ? NONE
                : Records.decode(DateNote.class, register.value()).savedAt(register.stamp());
    }

    /** The shifts that a note replaces apply up to its own entry, whose stamp is not known when it is proposed. */
    private DateNote savedAt(long stamp) {
        List<OfShard> ended = kept.stream()
                .map(old -> new OfShard(old.shard(), Math.min(old.through(), stamp), old.shifts()))
                .toList();
        return new DateNote(shifts, ceiling, epoch, ended);
    }

    DateNote withCeiling(long stamp) {
        return new DateNote(shifts, stamp, epoch, kept);
    }

    /** Returns the note with which a shard goes on by a catalog's shifts, and without a ceiling. */
    DateNote following(Catalog catalog, int shard) {
        return new DateNote(catalog.dates().shifts(), Stamps.NONE, catalog.epoch(), exceptionsTo(catalog, shard));
    }

    /** Returns where the shard's changes are not dated as a node's catalog would have it. */
    public List<OfShard> exceptionsTo(Catalog catalog, int shard) {
        List<Dates.Shift> known = catalog.dates().shifts();
        boolean agrees = known.equals(shifts) || (catalog.epoch() >= epoch && known.containsAll(shifts));
        return agrees
                ? kept
                : Stream.concat(kept.stream(), Stream.of(new OfShard(shard, Long.MAX_VALUE, shifts)))
                        .toList();
    }

    /** Returns by how much the stamp of one of the shard's changes is ahead of its time. */
    long leadAt(long stamp, Catalog catalog, int shard) {
        List<OfShard> exceptions = exceptionsTo(catalog, shard);
        Dates dates = catalog.dates();
        return exceptions.isEmpty()
                ? dates.leadAt(stamp)
                : new ChangeDates(dates.shifts(), exceptions).leadAt(shard, stamp);
    }

    /**
     * Returns the stamp above which the shard's gaps hold. A start by time goes by the catalog, which looks for a change
     * that a lost shift dates at a lower stamp than it has. No gap may say that there is none.
     */
    long gapsHoldAfter(Catalog catalog, int shard) {
        Dates dates = catalog.dates();
        long after = Stamps.NONE;
        for (OfShard own : exceptionsTo(catalog, shard)) {
            for (Dates.Shift shift : own.shifts()) {
                if (!dates.shifts().contains(shift)) {
                    long lower = Math.max(0, shift.leadMillis() - dates.leadAt(own.through()));
                    after = Math.max(after, own.through() - Stamps.ofMillis(lower));
                }
            }
        }
        return after;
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
