package braid.shard.move;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Emptied;
import braid.catalog.RangeMove;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.shard.Registers;
import braid.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one replica's shard begins and ends, as its log and this node's catalog say.
 *
 * <p>Either can be behind the other, and either can lose a step of a {@link RangeMove} in a forced recovery or a restore. So the
 * shard has ended as soon as one of them says so, and has begun only once both do.
 */
public final class ShardSpan {
    private static final String BEGINNING = "span/beginning";
    private static final String END = "span/end";

    /** The shards whose partitions this one has taken up. */
    private record Begun(List<ShardRange> predecessors) {}

    /** The shard has ended for a move: at this stamp, or if that is {@link Stamps#NONE} at the register's own. */
    private record Ended(RangeMove move, long at) {}

    private final int shard;
    private final Catalog catalog;

    private @Nullable Begun begun;
    private @Nullable Ended ended;
    private long endInLog = ShardRange.OPEN;

    private ShardMap map = ShardMap.NONE;
    private @Nullable ShardRange range;

    public ShardSpan(int shard, Catalog catalog) {
        this.shard = shard;
        this.catalog = catalog;
    }

    /** Returns the last stamp that the shard answers for, or {@link ShardRange#OPEN}. */
    public long end() {
        ShardRange mapped = range();
        if (mapped != null) {
            return Math.min(endInLog, mapped.until());
        }
        return shard != Catalog.SHARD && shard < catalog.foundingShards() ? Stamps.NONE : endInLog;
    }

    public boolean hasEnded() {
        return end() != ShardRange.OPEN;
    }

    public boolean takesChanges() {
        return isSettled() && !hasEnded();
    }

    /** Throws {@code MOVED} if the shard ended before a stamp. {@link Stamps#NONE} stands for the present. */
    public void requireReaching(long stamp) {
        if (stamp == Stamps.NONE ? hasEnded() : stamp > end()) {
            throw moved();
        }
    }

    /**
     * Takes the stamp of the last change that this replica lacks, and returns {@link Stamps#NONE} in its place if that only
     * belongs to a predecessor which still answers for itself.
     */
    public long unlessInherited(long trimmed) {
        ShardRange mapped = range();
        return mapped != null && trimmed <= mapped.since() && !map.before(shard).isEmpty() ? Stamps.NONE : trimmed;
    }

    /** Returns the last stamp of the shard's predecessors, or {@link Stamps#NONE}. */
    public long since() {
        ShardRange mapped = range();
        return mapped == null ? Stamps.NONE : mapped.since();
    }

    /** Returns whether a reader from the earliest change is known to have passed over all that the predecessors had. */
    public boolean hasPassedPredecessors(long earliestAt) {
        Emptied emptied = earliestAt <= Stamps.NONE || since() == Stamps.NONE ? null : catalog.get(Emptied.KIND, shard);
        return emptied != null && earliestAt >= emptied.at();
    }

    /** Returns whether the shard has ended for a move that this node's catalog does not have as decided, and may have lost. */
    public boolean hasUnknownSuccessors() {
        if (ended == null || !catalog.shardMap().isOpen(shard)) {
            return false;
        }
        RangeMove known = catalog.get(RangeMove.UNDER_WAY, ended.move.id());
        return known == null || !known.isDecided();
    }

    /** Returns whether the shard's log is known to agree with the map. Until then it serves neither writers nor readers. */
    public boolean isSettled() {
        ShardRange mapped = range();
        if (mapped == null) {
            return shard < catalog.foundingShards() || catalog.foundingShards() == 0;
        }
        return !lacksBeginning() && !mayHaveLostEnd();
    }

    /** A writer that has heard of a successor before its leader has must not take its proxy for cut off. */
    public BraidException unsettled() {
        ErrorCode code = begun != null && range() == null ? ErrorCode.BUSY : ErrorCode.UNAVAILABLE;
        return new BraidException(code, "Shard " + shard + " is in the middle of a move.", 2);
    }

    public BraidException moved() {
        return new BraidException(ErrorCode.MOVED, "Shard " + shard + " has passed its partitions on.");
    }

    boolean lacksBeginning() {
        ShardRange mapped = range();
        return mapped != null && mapped.since() != Stamps.NONE && begun == null;
    }

    public boolean hasBegunInLog() {
        return begun != null;
    }

    /** Unlike {@link #hasEnded}, this is the same on all replicas at an entry. */
    public boolean hasEndedInLog() {
        return ended != null;
    }

    public List<ShardRange> predecessors() {
        return begun == null ? List.of() : begun.predecessors;
    }

    public @Nullable RangeMove endedFor() {
        return ended == null ? null : ended.move;
    }

    /** Takes up a state from a checkpoint. */
    public void load(Registers registers) {
        begun = null;
        ended = null;
        endInLog = ShardRange.OPEN;
        onRegisters(registers.under("span/"));
    }

    public void onRegisters(List<Registers.Register> changed) {
        for (Registers.Register register : changed) {
            if (register.key().equals(BEGINNING)) {
                begun = Records.decode(Begun.class, requireNonNull(register.value()));
            } else if (register.key().equals(END)) {
                ended = Records.decode(Ended.class, requireNonNull(register.value()));
                endInLog = ended.at == Stamps.NONE ? register.stamp() : ended.at;
            }
        }
    }

    /** Does as {@link #hasBegunInLog} for a replica that does not run. */
    public static boolean hasBegunIn(Registers registers) {
        return registers.get(BEGINNING) != null;
    }

    public static boolean hasEndedIn(Registers registers) {
        return registers.get(END) != null;
    }

    static Registers.Put beginning(List<ShardRange> predecessors) {
        return new Registers.Put(
                BEGINNING, Registers.Put.KEEP_FIRST, Records.encode(Begun.class, new Begun(predecessors)));
    }

    static Registers.Put ending(RangeMove move, long at) {
        return new Registers.Put(END, Registers.Put.KEEP_FIRST, Records.encode(Ended.class, new Ended(move, at)));
    }

    /** A successor may have changes above an end that a recovery has taken out of this log. */
    private boolean mayHaveLostEnd() {
        return !hasEnded()
                && catalog.wasRecoveredSince(0, shard)
                && catalog.all(RangeMove.UNDER_WAY, "").stream()
                        .anyMatch(move -> move.ending().contains(shard)
                                && move.isDecided()
                                && catalog.wasRecoveredSince(move.recoveries(), shard));
    }

    private @Nullable ShardRange range() {
        ShardMap present = catalog.shardMap();
        if (!present.equals(map)) {
            range = present.range(shard);
        }
        map = present;
        return range;
    }
}
