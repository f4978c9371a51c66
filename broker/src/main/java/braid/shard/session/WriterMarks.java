package braid.shard.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Stamps;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.Mark;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.NamedWriterProtocol.ShardMarks;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.NamedWriterProtocol.WriterInfo;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.RegisterRoom.Limit;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.loss.LossJudge;
import braid.shard.session.WriterNameProtocol.Bid;
import braid.shard.session.WriterNameProtocol.ClaimName;
import braid.shard.session.WriterNameProtocol.Gaps;
import braid.shard.session.WriterNameProtocol.Life;
import braid.shard.session.WriterNameProtocol.NameHeld;
import braid.shard.session.WriterNameProtocol.SettleName;
import braid.wire.Bytes;
import braid.wire.Records;
import braid.wire.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one shard keeps of one named writer, as its leader reads and changes it. It is all in registers, so it outlasts
 * retention, and goes back only together with the shard's changes.
 */
public record WriterMarks(Shard shard, Catalog catalog, String name) {
    public static final String PREFIX = "writer/";
    public static final String CHECKPOINTS = PREFIX + "checkpoint/";
    public static final String CLAIMS = PREFIX + "claim/";

    public static final String MARKS = PREFIX + "mark/";

    private static final int MOVE_MILLIS = 20;

    /**
     * The epoch that may write.
     *
     * @param since a stamp that the shard had closed when it took the bid
     * @param firstHistory that of the name's first bid here
     * @param fromSlot where the shard's slots begin
     * @param drops how many partitions had been dropped with their tables
     */
    public record Claim(
            Bid bid,
            long since,
            int firstHistory,
            long fromSlot,
            long toSlot,
            long drops,
            @Since(9) @Nullable Life life,
            @Since(9) @Nullable Gaps gaps) {
        public Claim over(long from, long to) {
            return new Claim(bid, since, firstHistory, from, to, drops, life, null);
        }

        public Claim in(@Nullable Life other, @Nullable Gaps itsGaps) {
            return new Claim(bid, since, firstHistory, fromSlot, toSlot, drops, other, itsGaps);
        }
    }

    /** Only the name's home shard has one. */
    private record Saved(long epoch, long number, int history, Checkpoint checkpoint) {}

    /** Returns the names whose home is a shard. */
    static List<WriterInfo> atHomeIn(Shard shard, Catalog catalog) {
        return shard.registers().under(CLAIMS).stream()
                .map(claim -> new WriterMarks(shard, catalog, claim.key().substring(CLAIMS.length())))
                .filter(WriterMarks::isHome)
                .map(WriterMarks::info)
                .toList();
    }

    static int homeAmong(int foundingShards, String name) {
        return Math.floorMod(Bytes.utf8(name).checksum(), Math.max(1, foundingShards));
    }

    static boolean mayLoseChanges(Catalog.Recovery recovery) {
        return recovery.isRestore() || recovery.shard() != Catalog.SHARD;
    }

    /** Takes a bid, or answers with a higher epoch to bid. Stamps make the epochs, so they rise after a drop or a restore too. */
    CompletableFuture<NameHeld> claim(ClaimName request) {
        Bid bid = request.bid();
        Claim held = claim();
        if (held != null && held.bid.equals(bid)) {
            return afterEarlierBatches(request);
        }
        long lastEpoch = held == null ? 0 : held.bid.epoch();
        if (outbids(bid)) {
            return completedFuture(NameHeld.outbidBy(Math.max(lastEpoch + 1, shard.nextStamp())));
        }
        if (held == null && isHome() && shard.registers().under(CLAIMS).size() >= Limits.NAMED_WRITERS) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE,
                    "A cluster has at most %d named writers. Drop some that are not needed."
                            .formatted(Limits.NAMED_WRITERS));
        }
        Claim claim = new Claim(
                bid,
                shard.closedStamp(),
                held == null ? bid.history() : held.firstHistory,
                request.fromSlot(),
                request.toSlot(),
                catalog.droppedTables().partitions(),
                held == null ? noLife(false) : held.life,
                held == null ? null : held.gaps);
        List<Put> puts = new ArrayList<>(List.of(replacingClaim(Records.encode(Claim.class, claim))));
        if (held != null && held.bid.history() == bid.history()) { // After a loss they show where a gap ends.
            puts.addAll(removingMarks(marks()::hasPassed));
        }
        return update(puts).thenCompose(stamp -> afterEarlierBatches(request));
    }

    /** Returns the bid that has the claim at home, unless its opening has settled the name. */
    @Nullable
    Bid unsettledBid() {
        Claim held = claim();
        if (held == null || !isHome() || !Life.existsIn(shard.registers().version())) {
            return null;
        }
        boolean isSettled = Life.idOf(held.life) != Life.NONE
                && held.bid.history() == (held.gaps == null ? 0 : held.gaps.history());
        return isSettled ? null : held.bid;
    }

    /** All who work on one bid come to the same life, so a late copy of this removes nothing that the epoch has saved. */
    CompletableFuture<NameHeld> settle(SettleName request) {
        Claim held = claim();
        if (held == null || !held.bid.equals(request.claim().bid())) {
            return completedFuture(
                    NameHeld.outbidBy(Math.max(request.claim().bid().epoch() + 1, shard.nextStamp())));
        }
        if (!Life.existsIn(shard.registers().version())) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "Shard " + shard.id() + " is being upgraded.", MOVE_MILLIS);
        }
        long life = Life.idOf(request.life());
        List<Put> puts = new ArrayList<>(removingMarks(mark -> mark.life() != life));
        puts.add(replacingClaim(Records.encode(Claim.class, held.in(request.life(), request.gaps()))));
        if (life != Life.idOf(held.life)) {
            puts.add(new Put(CHECKPOINTS + name, Put.ANY, null));
        }
        return update(puts).thenCompose(stamp -> afterEarlierBatches(request.claim()));
    }

    CompletableFuture<NameHeld> readEnded() {
        return shard.close(Stamps.NONE).thenApply(closed -> {
            Claim claim = claim();
            return claim == null ? NameHeld.outbidBy(0) : held(claim);
        });
    }

    /** Reads the present state for the epoch that holds the name. */
    CompletableFuture<NameHeld> resume(long epoch) {
        return shard.close(Stamps.NONE).thenApply(closed -> held(require(epoch)));
    }

    /** A deposed leader may lack the claim or a checkpoint, so only one that has committed an entry since says that they are lost. */
    CompletableFuture<Long> save(SaveCheckpoint request, Limit limit) {
        try {
            return store(request, limit);
        } catch (BraidException refusal) {
            if (refusal.code() != ErrorCode.WRITER_FORGOTTEN) {
                throw refusal;
            }
            return shard.close(Stamps.NONE).thenCompose(closed -> store(request, limit));
        }
    }

    private CompletableFuture<Long> store(SaveCheckpoint request, Limit limit) {
        Claim claim = require(request.epoch());
        Saved last = saved();
        boolean isFirst = last == null || last.epoch != request.epoch();
        if (request.number() > (last == null || isFirst ? 0 : last.number) + 1) {
            throw forgotten("has lost a checkpoint that it had acknowledged");
        }
        List<Put> puts = new ArrayList<>(List.of(replacingClaim(Records.encode(Claim.class, claim))));
        if (last == null || isFirst || isAfter(request, last)) {
            Saved next = new Saved(request.epoch(), request.number(), claim.bid.history(), request.checkpoint());
            puts.add(new Put(CHECKPOINTS + name, Put.ANY, Records.encode(Saved.class, next)));
        }
        return update(puts, limit);
    }

    /** Removes the checkpoint and the marks, and unless it is to be kept the claim. */
    CompletableFuture<Long> release(long epoch, boolean keepsClaim) {
        Claim claim = claim();
        if (claim != null && claim.bid.epoch() != epoch) {
            throw NamedWriterProtocol.fenced(name);
        }
        List<Put> puts = new ArrayList<>();
        puts.add(replacingClaim(
                claim != null && keepsClaim ? Records.encode(Claim.class, claim.in(noLife(true), null)) : null));
        puts.add(new Put(CHECKPOINTS + name, Put.ANY, null));
        puts.addAll(removingMarks(mark -> true));
        return update(puts);
    }

    /** Returns why an epoch may not write, or null if it may. A loss ends every claim, since it may have taken a later one. */
    @Nullable
    BraidException refusalOf(long epoch) {
        Claim claim = claim();
        if (claim != null && claim.bid.epoch() > epoch) {
            return NamedWriterProtocol.fenced(name);
        }
        if (claim == null || claim.bid.epoch() < epoch || Life.idOf(claim.life) == Life.NONE) {
            return forgotten("does not know this epoch: the name was dropped, or the shard has lost data");
        }
        if (catalog.droppedTables().partitions() > claim.drops) {
            return forgotten("has seen the drop of a table, whose name may now be another's");
        }
        int known = claim.bid.recoveries();
        Batch fromClaim = new Batch(shard.id(), 0, claim.since, 1, 0, Bytes.EMPTY, true, known);
        return catalog.recoveries().stream().skip(known).anyMatch(WriterMarks::mayLoseChanges)
                        || LossJudge.refusalOf(fromClaim, shard, catalog) != null
                ? forgotten("has seen a restore or a forced recovery, which may have lost changes of this writer")
                : null;
    }

    BraidException forgotten(String why) {
        return new BraidException(
                ErrorCode.WRITER_FORGOTTEN,
                "Shard %d %s. Open the writer '%s' again, and go on from its checkpoint."
                        .formatted(shard.id(), why, name));
    }

    /** Returns the marks of the claim's life, as clients know them. A merge can have brought others. */
    ShardMarks marks() {
        Claim claim = claim();
        long life = claim == null ? Life.NONE : Life.idOf(claim.life);
        return new ShardMarks(
                shard.id(),
                storedMarks().stream()
                        .filter(mark -> mark.life() == life)
                        .map(mark -> new Mark(
                                mark.origin(), mark.fromSlot(), mark.toSlot(), mark.position(), mark.newestTable()))
                        .toList());
    }

    private List<Mark> storedMarks() {
        return marksUnder(shard, MARKS + name + "/").marks();
    }

    private List<Put> removingMarks(Predicate<Mark> which) {
        return storedMarks().stream()
                .filter(which)
                .map(mark -> new Put(markKey(mark.origin()), Put.ANY, null))
                .toList();
    }

    private @Nullable Life noLife(boolean isDropped) {
        return !Life.existsIn(shard.registers().version())
                ? null
                : new Life(Life.NONE, shard.closedStamp(), 0, 0, isDropped);
    }

    /** Returns all marks of the name to which one belongs. */
    public static ShardMarks beside(Shard shard, Register mark) {
        return marksUnder(shard, mark.key().substring(0, mark.key().lastIndexOf('/') + 1));
    }

    private static ShardMarks marksUnder(Shard shard, String prefix) {
        return new ShardMarks(
                shard.id(),
                shard.registers().under(prefix).stream()
                        .map(register -> Records.decode(Mark.class, requireNonNull(register.value())))
                        .toList());
    }

    /** Returns what moves the shard's own mark, or throws if the epoch may not write. */
    Put moveTo(Span span) {
        Claim claim = require(span.epoch());
        Mark mark = new Mark(
                shard.id(),
                claim.fromSlot,
                claim.toSlot,
                span.through(),
                Math.max(span.newestTable(), marks().newestTable()),
                Life.idOf(claim.life));
        return new Put(markKey(shard.id()), Put.ANY, Records.encode(Mark.class, mark));
    }

    /** A batch that was admitted under the last claim may lie behind the new one in the log, but is not proposed once that is applied. */
    private CompletableFuture<NameHeld> afterEarlierBatches(ClaimName request) {
        long epoch = request.bid().epoch();
        return shard.closeForRecord().thenApply(stamp -> {
            if (request.isOpen() && shard.span().hasEnded()) {
                // Its successors may have taken over the claim of an earlier epoch, which could then go on there.
                throw new BraidException(
                        ErrorCode.UNAVAILABLE, "Shard " + shard.id() + " is passing its partitions on.", MOVE_MILLIS);
            }
            Claim claim = claim();
            return claim != null && claim.bid.epoch() == epoch
                    ? held(claim)
                    : NameHeld.outbidBy(Math.max(epoch + 1, shard.nextStamp()));
        });
    }

    private NameHeld held(Claim claim) {
        Saved saved = saved();
        return new NameHeld(
                claim.bid.epoch(),
                saved == null ? claim.firstHistory : saved.history,
                saved == null ? null : saved.checkpoint,
                marks(),
                claim.life,
                claim.gaps,
                Life.idOf(claim.life) == Life.NONE ? shard.closedStamp() : 0);
    }

    private WriterInfo info() {
        NameHeld held = held(requireNonNull(claim()));
        Checkpoint last = held.checkpoint();
        return last == null
                ? new WriterInfo(name, held.epoch(), Bytes.EMPTY, 0)
                : new WriterInfo(
                        name, held.epoch(), last.position(), last.state().length());
    }

    private static boolean isAfter(SaveCheckpoint request, Saved last) {
        int order = NamedWriterProtocol.compare(request.checkpoint().position(), last.checkpoint.position());
        return request.number() > last.number || (request.number() == last.number && order > 0);
    }

    private Claim require(long epoch) {
        BraidException refusal = refusalOf(epoch);
        if (refusal != null) {
            throw refusal;
        }
        return requireNonNull(claim());
    }

    /** Every update has this put, so it fails if any other has come between its decision and its entry. */
    private Put replacingClaim(@Nullable Bytes value) {
        Register present = shard.registers().get(CLAIMS + name);
        return new Put(CLAIMS + name, present == null ? Put.ABSENT : present.stamp(), value);
    }

    private CompletableFuture<Long> update(List<Put> puts) {
        return update(puts, Limit.QUOTA);
    }

    private CompletableFuture<Long> update(List<Put> puts, Limit limit) {
        return shard.update(puts, limit)
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CONFLICT)
                        ? Futures.refused(ErrorCode.BUSY, "Another request for the writer '" + name + "' came first.")
                        : CompletableFuture.failedFuture(error));
    }

    boolean outbids(Bid bid) {
        Claim held = claim();
        return held == null ? bid.epoch() == 0 : !held.bid.equals(bid) && bid.epoch() <= held.bid.epoch();
    }

    boolean isHome() {
        return homeAmong(catalog.foundingShards(), name) == shard.id();
    }

    private String markKey(int origin) {
        return MARKS + name + "/" + origin;
    }

    private @Nullable Claim claim() {
        return read(CLAIMS + name, Claim.class);
    }

    private @Nullable Saved saved() {
        return read(CHECKPOINTS + name, Saved.class);
    }

    private <T> @Nullable T read(String key, Class<T> type) {
        Register register = shard.registers().get(key);
        return register == null ? null : Records.decode(type, requireNonNull(register.value()));
    }
}
