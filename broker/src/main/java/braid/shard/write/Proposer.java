package braid.shard.write;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.OffsetBases;
import braid.link.Futures;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.LogPoint;
import braid.model.PartitionIds;
import braid.model.Stamps;
import braid.model.TraceMark.Point;
import braid.peer.Tracer;
import braid.protocol.LeaderTime;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.raft.Entry;
import braid.replication.Replica;
import braid.shard.Command;
import braid.shard.Sequencer;
import braid.shard.Shard;
import braid.shard.loss.LossJudge;
import braid.shard.session.NamedBatches;
import braid.shard.session.ReceiptLookup;
import braid.shard.write.PendingEntry.Write;
import braid.wire.ByteReader;
import braid.wire.MalformedException;
import braid.wire.NeededVersion;
import braid.wire.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leader side: it gathers batches and requests to close, makes entries of them, and answers each sender once
 * its entry is applied.
 *
 * <p>A block holds no repeats, so the leader must foresee what the sessions will have saved by then: what is applied,
 * and what it has proposed in this term. Answers come from the applied state alone, so a deposed leader gives no false
 * one.
 */
public final class Proposer {
    private static final int ENTRY_BYTES = 1 << 20;
    private static final int BATCH_OVERHEAD_BYTES = 48;
    private static final long NO_NUMBER = Long.MIN_VALUE;

    /** What waits for one entry: the senders of its batches, in order, and whoever wants its stamp. */
    private record Proposal(
            long index, long term, List<Write> writes, CompletableFuture<Long> applied, long draftedAt) {}

    private final Shard shard;
    private final Replica replica;
    private final LeaderRounds leading;
    private final NamedBatches named;
    private final Tracer tracer;
    private final ArrayDeque<Write> gathered = new ArrayDeque<>();
    private final ArrayDeque<Proposal> proposed = new ArrayDeque<>();

    /** By session, the last number that is proposed and not applied. It outlasts a handover that is called off. */
    private final Long2LongHashMap pending = new Long2LongHashMap(NO_NUMBER);

    /** The entries that are being encoded, oldest first. Each counts on those before it being proposed as they were drafted. */
    private final ArrayDeque<PendingEntry> drafts = new ArrayDeque<>();

    /** By session, the last number in those. */
    private final Long2LongHashMap drafted = new Long2LongHashMap(NO_NUMBER);

    /** The dates that are proposed and not applied. */
    private @Nullable Dates proposedDates;

    private long pendingTerm;
    private CompletableFuture<Long> nextEntry = new CompletableFuture<>();
    private long gatheredBytes;
    private boolean entryWanted;
    private long lowestStamp = Stamps.NONE;

    /** A batch at the node's gate. */
    private final class AtGate implements WriteGate.Waiter {
        final Write write;

        final Arrival arrival;

        AtGate(Write write, Arrival arrival) {
            this.write = write;
            this.arrival = arrival;
        }

        Proposer proposer() {
            return Proposer.this;
        }

        @Override
        public void enter(WriteGate.Pass pass, boolean hasWaited) {
            write.pass = pass;
            if (hasWaited && refuseIfLate(write, shard.tenure().now())) {
                return;
            }
            gathered.add(write);
            gatheredBytes += weightOf(write.batch);
            if (!hasWaited) {
                arrival.announce();
            }
            if (hasWaited || gatheredBytes >= ENTRY_BYTES) {
                leading.flushNow(Proposer.this);
            }
        }
    }

    public Proposer(Shard shard, LeaderRounds leading) {
        this.shard = shard;
        this.replica = shard.replica();
        this.leading = leading;
        this.named = new NamedBatches(shard, leading.context.catalog());
        this.tracer = leading.context.counters().tracer();
    }

    public long gatheredBytes() {
        return gatheredBytes;
    }

    /** Returns the way in for the batches of one message. It reads the clocks once for all. */
    public Arrival arrivalFrom(Link sender) {
        return new Arrival(sender);
    }

    /** The batches that one message has for this shard. */
    public final class Arrival {
        private final Link sender;
        private final long micros = nowMicros();
        private final long traced = tracer.now();
        private final LeaderTime time = shard.tenure().now();
        private boolean isAnnounced;

        private Arrival(Link sender) {
            this.sender = sender;
        }

        /** Takes a batch for a coming entry, or throws if it must come again later. */
        public void add(Batch batch) {
            Write write = new Write(sender, batch, traced);
            if (refuseIfLate(write, time)) {
                return;
            }
            shard.checkWrite(batch);
            WriteGate.Source source = new WriteGate.Source(batch.token(), tableOf(batch));
            leading.gate.offer(
                    source, batch.session() * 31 + batch.shard(), weightOf(batch), micros, new AtGate(write, this));
        }

        private void announce() {
            if (!isAnnounced) {
                isAnnounced = true;
                leading.flushAfterProxies(Proposer.this, sender);
            }
        }
    }

    /** Refused only with an entry, a late batch would hold the gate until those behind it were late too. */
    private boolean refuseIfLate(Write write, LeaderTime now) {
        boolean isLate = LeaderStopwatch.hasPassed(write.batch.deadline(), now);
        if (isLate) {
            answer(
                    write,
                    Ack.refusing(write.batch, LeaderStopwatch.tooLate(shard.id()))
                            .at(now));
        }
        return isLate;
    }

    /** Asks for an entry soon, even an empty one, at or above a stamp. Returns that entry's stamp. */
    public CompletableFuture<Long> wantEntry(long stamp) {
        leading.flushSoon(this);
        entryWanted = true;
        lowestStamp = Math.max(lowestStamp, stamp);
        return nextEntry;
    }

    /** Takes what has been gathered for the next entry, if anything. The caller encodes it and then proposes it. */
    @Nullable
    PendingEntry draft(long stamp) {
        if (!replica.isLeader()) {
            abandonGathered();
        }
        if (gathered.isEmpty() && (!entryWanted || !drafts.isEmpty())) {
            return null;
        }
        forgetEarlierTerms();
        List<Write> writes = new ArrayList<>(gathered.size());
        LeaderTime now = shard.tenure().now();
        boolean takesChanges = shard.span().takesChanges();
        int mostSessions = shard.writerRoom().mostAtWorkIn(shard);
        int bytes = 0;
        while (!gathered.isEmpty() && bytes < ENTRY_BYTES) {
            Write write = gathered.remove();
            bytes += weightOf(write.batch);
            writes.add(write);
            // The order is decided here, and others may have passed the batch at the gate.
            write.refusal = LogEntrance.refusalOf(shard, leading.context.catalog(), write.batch, now);
            if (write.refusal == null && takesChanges) {
                write.refusal = shard.writerRoom().refusalOf(shard, write.batch, mostSessions);
            }
            write.fresh = write.refusal == null && takesChanges && isNext(write.batch);
            Span span = write.batch.span();
            if (write.fresh && span != null) {
                named.draft(write, span);
            }
            if (write.fresh) {
                drafted.put(write.batch.session(), write.batch.number());
            }
        }
        gatheredBytes -= bytes;
        if (!gathered.isEmpty()) {
            leading.flushNow(this);
        }
        PendingEntry draft = new PendingEntry(
                writes,
                bytes,
                pendingTerm,
                stamp,
                leading.admission(shard),
                leading.formats.next(shard.watches().cuts.all(), bytes, writes.size()),
                leading.context.host().calculator(),
                shard.room().kib(),
                shard.writerRoom().mostSessionsOf(shard));
        draft.gatheredAt = nowMicros();
        drafts.add(draft);
        return draft;
    }

    /** Takes the encoded drafts in the order in which they were made. */
    void propose(PendingEntry draft) {
        if (!draft.equals(drafts.peek())) {
            return; // Its batches were gathered again.
        }
        if (named.areOutdated(draft.writes)) {
            gatherDraftsAgain();
            return;
        }
        drafts.remove();
        if (!replica.isLeader() || replica.term() != draft.term) {
            gatherDraftsAgain();
            refuse(draft.writes);
            return;
        }
        logShifts();
        // An empty entry takes the least stamp that will do, or closing one shard would mean closing all again.
        boolean onlyCloses = draft.writes.isEmpty() && lowestStamp > replica.lastStamp();
        long stamp = onlyCloses ? lowestStamp : Math.max(lowestStamp, nextStampAt(draft.stamp));
        BraidException misdated = draft.writes.isEmpty() ? null : leading.clock.objectionTo(stamp, shard);
        if (misdated != null) {
            // Another shard's stamp has come since the batches did. It is closed without them.
            gatherDraftsAgain();
            refuse(draft.writes, misdated);
            return;
        }
        if (draft.hasRefusedBatch()) {
            gatherDraftsAgain();
        }
        for (Write write : draft.writes) {
            if (write.fresh) {
                pending.put(write.batch.session(), write.batch.number());
                if (drafted.get(write.batch.session()) == write.batch.number()) {
                    drafted.remove(write.batch.session());
                }
                Span span = write.batch.span();
                if (span != null) {
                    named.onProposed(span, stamp);
                }
            }
        }
        trace(draft, stamp);
        proposed.add(new Proposal(
                replica.propose(stamp, draft.payload()), draft.term, draft.writes, nextEntry, draft.gatheredAt));
        nextEntry = new CompletableFuture<>();
        entryWanted = false;
    }

    /** Gives up the drafts that counted on one which is not proposed whole. */
    private void gatherDraftsAgain() {
        drafted.clear();
        named.forgetDrafts();
        while (!drafts.isEmpty()) {
            PendingEntry last = drafts.removeLast();
            for (int i = last.writes.size() - 1; i >= 0; i--) {
                gathered.addFirst(last.writes.get(i).again());
            }
            gatheredBytes += last.bytes;
        }
        leading.flushSoon(this);
    }

    private void trace(PendingEntry draft, long stamp) {
        if (tracer.samples(stamp) && !draft.writes.isEmpty()) {
            draft.writes.forEach(write -> tracer.mark(Point.ARRIVED, shard.id(), stamp, write.arrivedAt));
            tracer.mark(Point.GATHERED, shard.id(), stamp, draft.gatheredAt);
            tracer.mark(Point.ENCODED, shard.id(), stamp);
        }
    }

    /** Puts the shifts that this node has heard of into the log, ahead of the first stamp that has their lead. */
    private void logShifts() {
        Dates heard = leading.context.catalog().dates();
        if (heard.shifts().isEmpty() || shard.id() == Catalog.SHARD) {
            return;
        }
        forgetEarlierTerms();
        Dates logged = proposedDates != null ? proposedDates : shard.dates();
        if (heard.leadMillis() > logged.leadMillis()) {
            proposedDates = logged.following(heard.shifts(), shard.lastLoggedChange())
                    .forgettingThrough(shard.logs().history().trimmedThrough());
            var unused = proposeEntry(Stamps.NONE, new Command.Redate(proposedDates));
        }
    }

    public CompletableFuture<Long> propose(long lowest, Command command) {
        if (NeededVersion.of(command) > shard.registers().version()) {
            return Futures.refused(
                    ErrorCode.UNAVAILABLE,
                    "Shard " + shard.id() + " has yet to adopt the cluster version that this needs.");
        }
        logShifts();
        return command instanceof Command.Append append ? proposeBatches(append) : proposeEntry(lowest, command);
    }

    /** Blocks must foresee these batches too, and one that is being encoded cannot. */
    private CompletableFuture<Long> proposeBatches(Command.Append append) {
        if (append.batches().stream().anyMatch(batch -> drafted.containsKey(batch.session()))) {
            return Futures.refused(ErrorCode.BUSY, "Other batches of the session are under way.");
        }
        forgetEarlierTerms();
        append.batches()
                .forEach(batch -> pending.put(batch.session(), Math.max(batch.number(), pending.get(batch.session()))));
        return proposeEntry(Stamps.NONE, append).thenApply(stamp -> {
            append.batches().forEach(this::onSaved);
            return stamp;
        });
    }

    private void forgetEarlierTerms() {
        if (pendingTerm != replica.term()) {
            pendingTerm = replica.term();
            pending.clear();
            proposedDates = null;
        }
    }

    private void onSaved(Batch batch) {
        if (pending.get(batch.session()) == batch.number()) {
            pending.remove(batch.session());
        }
    }

    private CompletableFuture<Long> proposeEntry(long lowest, Command command) {
        CompletableFuture<Long> applied = new CompletableFuture<>();
        long index = replica.propose(Math.max(lowest, nextStamp()), Records.encode(Command.class, command));
        proposed.add(new Proposal(index, replica.term(), List.of(), applied, nowMicros()));
        return applied;
    }

    /** Answers those who wait for an entry, if this replica proposed it. The sequencer has just applied its block. */
    public void onApplied(Entry entry, Sequencer sequencer, @Nullable BraidException refusal) {
        if (proposedDates != null && shard.dates().leadMillis() >= proposedDates.leadMillis()) {
            proposedDates = null;
        }
        leading.context.rounds().onApplied(sequencer.batches());
        Proposal proposal = proposed.peek();
        if (proposal == null || proposal.index > entry.index()) {
            return;
        }
        if (proposal.index != entry.index() || proposal.term != entry.term()) {
            abandon();
            return;
        }
        proposed.remove();
        long micros = nowMicros();
        leading.context.rounds().onCommitted(micros - proposal.draftedAt);
        shard.sampler().onSaved(micros - proposal.draftedAt);
        LeaderTime now = shard.tenure().now();
        LogPoint end = LossJudge.endOf(shard);
        long lead = shard.dates().leadAt(end.stamp());
        int saved = 0;
        for (Write write : proposal.writes) {
            Batch batch = write.batch;
            write.fresh &= refusal == null;
            if (write.fresh) {
                Ack ack = Ack.saving(batch, sequencer.sequencesOf(saved++), now, end, lead);
                leading.gate.leave(requireNonNull(write.pass), true, micros);
                leading.answer(write.sender, batch.sparse() ? withOffsets(ack, batch) : ack);
                onSaved(batch);
            } else {
                answerUnsaved(write, now);
            }
        }
        // Those who only wanted an entry have got one, though the writes that shared it came after the shard's end.
        if (refusal == null || !proposal.writes.isEmpty()) {
            proposal.applied.complete(entry.stamp());
        } else {
            proposal.applied.completeExceptionally(refusal);
        }
    }

    /** Tells all who wait to try elsewhere. What was proposed may still be committed, which a retry will find. */
    public void abandon() {
        List<Proposal> inDoubt = List.copyOf(proposed);
        proposed.clear();
        for (Proposal proposal : inDoubt) {
            refuse(proposal.writes);
            proposal.applied.completeExceptionally(leading.notLeader(replica.shard()));
        }
        abandonGathered();
    }

    private boolean isNext(Batch batch) {
        long last = drafted.get(batch.session());
        last = last != NO_NUMBER ? last : pending.get(batch.session());
        return last != NO_NUMBER
                ? shard.sessions().follows(batch, last)
                : shard.sessions().answerWithoutSaving(batch) == null;
    }

    private void answerUnsaved(Write write, LeaderTime now) {
        Ack known = answerToUnsaved(write);
        long stamp = write.refusal != null || known.failure() == null
                ? Stamps.NONE
                : shard.sessions().stampOfStripped(write.batch);
        if (stamp == Stamps.NONE) {
            answer(write, located(known, now));
            return;
        }
        Futures.whenDone(
                leading.context.loop(),
                ReceiptLookup.answer(shard, leading.context.host().worker("recollection"), write.batch, stamp),
                found -> answer(write, located(found, now)),
                leading.context.loop()::fail);
    }

    /** A repeat has the point of its first copy. A writer that is told of a loss starts anew from the log's end. */
    private Ack located(Ack ack, LeaderTime now) {
        if (ack.failure() == null) {
            return ack.at(now, new LogPoint(ack.stamp(), shard.marks().epochAt(ack.stamp())));
        }
        return ack.failure().code() == ErrorCode.WRITER_FORGOTTEN ? ack.at(now, LossJudge.endOf(shard)) : ack.at(now);
    }

    private Ack answerToUnsaved(Write write) {
        Batch batch = write.batch;
        Ack answer = write.refusal != null
                ? Ack.refusing(batch, write.refusal)
                : shard.sessions().answerWithoutSaving(batch);
        if (shard.span().hasEnded()
                && (answer == null
                        || (answer.failure() != null && answer.failure().code() == ErrorCode.OUT_OF_ORDER))) {
            return Ack.refusing(batch, shard.span().moved());
        }
        return answer != null
                ? answer
                : Ack.refusing(
                        batch,
                        new BraidException(ErrorCode.OUT_OF_ORDER, "Batch " + batch.number() + " came too soon."));
    }

    private void abandonGathered() {
        List<Write> writes = new ArrayList<>(gathered);
        leading.gate.withdraw(
                waiter -> waiter instanceof AtGate own && own.proposer() == this && writes.add(own.write));
        gathered.clear();
        gatheredBytes = 0;
        refuse(writes);
        CompletableFuture<Long> wanted = nextEntry;
        nextEntry = new CompletableFuture<>();
        entryWanted = false;
        lowestStamp = Stamps.NONE;
        wanted.completeExceptionally(leading.notLeader(replica.shard()));
    }

    private void refuse(List<Write> writes) {
        refuse(writes, leading.notLeader(replica.shard()));
    }

    private void refuse(List<Write> writes, BraidException why) {
        writes.forEach(write -> answer(write, Ack.refusing(write.batch, why)));
    }

    private void answer(Write write, Ack ack) {
        if (write.pass != null) {
            leading.gate.leave(write.pass, false, nowMicros());
        }
        Ack placed = write.batch.sparse() && ack.failure() == null ? withOffsets(ack, write.batch) : ack;
        leading.answer(write.sender, ack.stamp() == Stamps.NONE ? placed : dated(placed));
    }

    private Ack dated(Ack ack) {
        return ack.leading(shard.dates().leadAt(ack.stamp()));
    }

    /** A frontend cannot work these out, since its node may not have heard of the shard's last recovery. */
    private Ack withOffsets(Ack ack, Batch batch) {
        Catalog catalog = leading.context.catalog();
        Feed feed = catalog.tables().get(tableOf(batch));
        if (feed == null || !feed.tables().get(0).pinned()) {
            return ack;
        }
        // Partitions differ if they came from different shards, of which some were recovered.
        boolean mayDiffer = !catalog.recoveries().isEmpty() && shard.span().hasBegunInLog();
        Map<Long, Long> byPartition = new HashMap<>();
        long[] bases = new long[mayDiffer ? ack.sequences().length : 1];
        ChangeFormat change = new ChangeFormat();
        ByteReader in = batch.changes().reader();
        for (int i = 0; i < bases.length; i++) {
            bases[i] = byPartition.computeIfAbsent(
                    in.readVarint(),
                    id -> OffsetBases.of(catalog, feed, PartitionIds.partition(id))
                            .at(ack.stamp(), shard.id()));
            change.read(in);
        }
        return ack.withOffsetBases(bases);
    }

    /** A batch of several tables counts as its first change's, which on average is right and costs no walk. */
    private static int tableOf(Batch batch) {
        try {
            return PartitionIds.table(batch.changes().reader().readVarint());
        } catch (MalformedException e) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A batch is malformed: " + e.getMessage() + ".");
        }
    }

    private static int weightOf(Batch batch) {
        return batch.changes().length() + BATCH_OVERHEAD_BYTES;
    }

    private long nowMicros() {
        return leading.context.loop().nowMicros();
    }

    public long nextStamp() {
        return nextStampAt(leading.tickStamp());
    }

    private long nextStampAt(long clockStamp) {
        return Math.max(replica.lastStamp() + 1, clockStamp);
    }
}
