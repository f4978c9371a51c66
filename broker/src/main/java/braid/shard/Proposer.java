package braid.shard;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Piece;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.raft.Entry;
import braid.replication.Replica;
import braid.shard.Command.Block;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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
final class Proposer {
    private static final int ENTRY_BYTES = 1 << 20;
    private static final int BATCH_OVERHEAD_BYTES = 48;
    private static final long NO_NUMBER = Long.MIN_VALUE;

    /** A batch, and whether it is in its entry's block, being neither a repeat nor out of turn. */
    private static final class Write {
        final Link sender;
        final Batch batch;
        boolean fresh;

        Write(Link sender, Batch batch) {
            this.sender = sender;
            this.batch = batch;
        }
    }

    /** What waits for one entry: the senders of its batches, in order, and whoever wants its stamp. */
    private record Proposal(long index, long term, List<Write> writes, CompletableFuture<Long> applied) {}

    /** The next entry while its block is made. A shard has one at most, so that it knows all that comes before it. */
    static final class Draft {
        private final List<Write> writes = new ArrayList<>();
        private final List<Batch> fresh = new ArrayList<>();
        private final long term;
        private final long stamp;
        private final long[] cuts;
        private final int compressFrom;
        private int bytes;
        private Bytes payload = Bytes.EMPTY;

        private Draft(long term, long stamp, long[] cuts, int compressFrom) {
            this.term = term;
            this.stamp = stamp;
            this.cuts = cuts;
            this.compressFrom = compressFrom;
        }

        int bytes() {
            return bytes;
        }

        /** Does the work, on any thread. */
        Draft encode() {
            if (!fresh.isEmpty()) {
                Block block = BlockEncoder.encode(fresh, cuts, compressFrom);
                int size = block.receipts().length();
                for (Piece piece : block.pieces()) {
                    size += piece.storedBytes() + 32;
                }
                payload = Proposer.encode(block, size);
            }
            return this;
        }
    }

    private final Shard shard;
    private final Replica replica;
    private final Leading leading;
    private final ArrayDeque<Write> gathered = new ArrayDeque<>();
    private final ArrayDeque<Proposal> proposed = new ArrayDeque<>();

    /** By session, the last number that is proposed and not applied. It outlasts a handover that is called off. */
    private final Long2LongHashMap pending = new Long2LongHashMap(NO_NUMBER);

    private final Long2LongHashMap drafted = new Long2LongHashMap(NO_NUMBER);
    private long pendingTerm;
    private CompletableFuture<Long> nextEntry = new CompletableFuture<>();
    private long gatheredBytes;
    private boolean entryWanted;
    private long lowestStamp = Stamps.NONE;

    Proposer(Shard shard, Leading leading) {
        this.shard = shard;
        this.replica = shard.replica();
        this.leading = leading;
    }

    long gatheredBytes() {
        return gatheredBytes;
    }

    void add(Link sender, Batch batch) {
        gathered.add(new Write(sender, batch));
        gatheredBytes += weightOf(batch);
        leading.flushAfterProxies(this, sender);
        if (gatheredBytes >= ENTRY_BYTES) {
            leading.flushNow(this);
        }
    }

    /** Asks for an entry soon, even an empty one, at or above a stamp. Returns that entry's stamp. */
    CompletableFuture<Long> wantEntry(long stamp) {
        leading.flushSoon(this);
        entryWanted = true;
        lowestStamp = Math.max(lowestStamp, stamp);
        return nextEntry;
    }

    /** Takes what has been gathered for the next entry, if anything. The caller encodes it and then proposes it. */
    @Nullable
    Draft draft() {
        if (!replica.isLeader()) {
            abandonGathered();
        }
        if (!entryWanted && gathered.isEmpty()) {
            return null;
        }
        if (pendingTerm != replica.term()) {
            pendingTerm = replica.term();
            pending.clear();
        }
        Draft draft = new Draft(pendingTerm, leading.tickStamp(), shard.logs().watchedBounds(), leading.compressFrom());
        while (!gathered.isEmpty() && draft.bytes < ENTRY_BYTES) {
            Write write = gathered.remove();
            draft.bytes += weightOf(write.batch);
            draft.writes.add(write);
            write.fresh = isNext(write.batch);
            if (write.fresh) {
                draft.fresh.add(write.batch);
                drafted.put(write.batch.session(), write.batch.number());
            }
        }
        if (!drafted.isEmpty()) {
            drafted.clear();
        }
        gatheredBytes -= draft.bytes;
        if (!gathered.isEmpty()) {
            leading.flushNow(this);
        }
        return draft;
    }

    void propose(Draft draft) {
        if (!replica.isLeader() || replica.term() != draft.term) {
            refuse(draft.writes);
            return;
        }
        // An empty entry takes the least stamp that will do, or closing one shard would mean closing all again.
        boolean onlyCloses = draft.writes.isEmpty() && lowestStamp > replica.lastStamp();
        long stamp = onlyCloses ? lowestStamp : Math.max(lowestStamp, Math.max(replica.lastStamp() + 1, draft.stamp));
        draft.fresh.forEach(batch -> pending.put(batch.session(), batch.number()));
        proposed.add(new Proposal(replica.propose(stamp, draft.payload), draft.term, draft.writes, nextEntry));
        nextEntry = new CompletableFuture<>();
        entryWanted = false;
    }

    CompletableFuture<Long> propose(Command command) {
        CompletableFuture<Long> applied = new CompletableFuture<>();
        long index = replica.propose(nextStamp(), encode(command, 0));
        proposed.add(new Proposal(index, replica.term(), List.of(), applied));
        return applied;
    }

    /** Answers those who wait for an entry, if this replica proposed it. The sequencer has just applied its block. */
    void onApplied(Entry entry, Sequencer sequencer, @Nullable BraidException refusal) {
        Proposal proposal = proposed.peek();
        if (proposal == null || proposal.index > entry.index()) {
            return;
        }
        if (proposal.index != entry.index() || proposal.term != entry.term()) {
            abandon();
            return;
        }
        proposed.remove();
        int saved = 0;
        for (Write write : proposal.writes) {
            Batch batch = write.batch;
            leading.answer(
                    write.sender,
                    write.fresh
                            ? new Ack(
                                    batch.shard(),
                                    batch.session(),
                                    batch.number(),
                                    entry.stamp(),
                                    sequencer.sequencesOf(saved++),
                                    null)
                            : answerToUnsaved(batch));
            if (write.fresh && pending.get(batch.session()) == batch.number()) {
                pending.remove(batch.session());
            }
        }
        if (refusal == null) {
            proposal.applied.complete(entry.stamp());
        } else {
            proposal.applied.completeExceptionally(refusal);
        }
    }

    /** Tells all who wait to try elsewhere. What was proposed may still be committed, which a retry will find. */
    void abandon() {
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

    private Ack answerToUnsaved(Batch batch) {
        Ack answer = shard.sessions().answerWithoutSaving(batch);
        return answer != null
                ? answer
                : Ack.refusing(
                        batch,
                        new BraidException(ErrorCode.OUT_OF_ORDER, "Batch " + batch.number() + " came too soon."));
    }

    private void abandonGathered() {
        List<Write> writes = List.copyOf(gathered);
        CompletableFuture<Long> wanted = nextEntry;
        gathered.clear();
        gatheredBytes = 0;
        nextEntry = new CompletableFuture<>();
        entryWanted = false;
        refuse(writes);
        wanted.completeExceptionally(leading.notLeader(replica.shard()));
    }

    private void refuse(List<Write> writes) {
        BraidException notLeader = leading.notLeader(replica.shard());
        writes.forEach(write -> leading.answer(write.sender, Ack.refusing(write.batch, notLeader)));
    }

    private static int weightOf(Batch batch) {
        return batch.changes().length() + BATCH_OVERHEAD_BYTES;
    }

    private long nextStamp() {
        return Math.max(replica.lastStamp() + 1, leading.tickStamp());
    }

    private static Bytes encode(Command command, int expectedBytes) {
        ByteWriter out = new ByteWriter(expectedBytes + 64);
        Records.write(out, Command.class, command);
        return out.view();
    }
}
