package braid.shard;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.raft.Entry;
import braid.replication.Replica;
import braid.shard.Command.Append;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leader side: it gathers batches and requests to close, makes entries of them, and answers each sender once
 * its entry is applied.
 */
final class Proposer {
    private static final int ENTRY_BYTES = 1 << 20;
    private static final int BATCH_OVERHEAD_BYTES = 48;
    /** What waits for one entry: the senders of its batches, in order, and whoever wants its stamp. */
    private record Proposal(
            long index, long term, List<Link> senders, List<Batch> batches, CompletableFuture<Long> applied) {}

    private final Replica replica;
    private final Leading leading;
    private final ArrayDeque<Proposal> proposed = new ArrayDeque<>();
    private List<Link> senders = new ArrayList<>();
    private List<Batch> batches = new ArrayList<>();
    private CompletableFuture<Long> nextEntry = new CompletableFuture<>();
    private int bytes;
    private boolean entryWanted;
    private long lowestStamp = Stamps.NONE;

    Proposer(Replica replica, Leading leading) {
        this.replica = replica;
        this.leading = leading;
    }

    void add(Link sender, Batch batch) {
        senders.add(sender);
        batches.add(batch);
        bytes += batch.changes().length() + BATCH_OVERHEAD_BYTES;
        if (bytes >= ENTRY_BYTES) {
            flush();
        }
        leading.flushAfterProxies(this, sender);
    }

    /** Asks for an entry soon, even an empty one, at or above a stamp. Returns that entry's stamp. */
    CompletableFuture<Long> wantEntry(long stamp) {
        leading.flushSoon(this);
        entryWanted = true;
        lowestStamp = Math.max(lowestStamp, stamp);
        return nextEntry;
    }

    void flush() {
        if (!replica.isLeader()) {
            abandonGathered();
        } else if (entryWanted || !batches.isEmpty()) {
            // An empty entry takes the least stamp that will do, or closing one shard would mean closing all again.
            boolean onlyCloses = batches.isEmpty() && lowestStamp > replica.lastStamp();
            long stamp = onlyCloses ? lowestStamp : Math.max(lowestStamp, nextStamp());
            Bytes payload = batches.isEmpty() ? Bytes.EMPTY : encode(new Append(batches), bytes);
            proposed.add(new Proposal(replica.propose(stamp, payload), replica.term(), senders, batches, nextEntry));
            startAnew();
        }
    }

    CompletableFuture<Long> propose(Command command) {
        CompletableFuture<Long> applied = new CompletableFuture<>();
        long index = replica.propose(nextStamp(), encode(command, 0));
        proposed.add(new Proposal(index, replica.term(), List.of(), List.of(), applied));
        return applied;
    }

    /** Answers those who wait for an entry, if this replica proposed it. */
    void onApplied(Entry entry, @Nullable IntFunction<Ack> acks, @Nullable BraidException refusal) {
        Proposal proposal = proposed.peek();
        if (proposal == null || proposal.index > entry.index()) {
            return;
        }
        if (proposal.index != entry.index() || proposal.term != entry.term()) {
            abandon();
            return;
        }
        proposed.remove();
        for (int i = 0; acks != null && i < proposal.senders.size(); i++) {
            leading.answer(proposal.senders.get(i), acks.apply(i));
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
        inDoubt.forEach(this::refuse);
        abandonGathered();
    }

    private void abandonGathered() {
        Proposal gathered = new Proposal(0, 0, senders, batches, nextEntry);
        startAnew();
        refuse(gathered);
    }

    private void refuse(Proposal proposal) {
        BraidException notLeader = leading.notLeader(replica.shard());
        for (int i = 0; i < proposal.batches.size(); i++) {
            leading.answer(proposal.senders.get(i), Ack.refusing(proposal.batches.get(i), notLeader));
        }
        proposal.applied.completeExceptionally(notLeader);
    }

    private void startAnew() {
        senders = new ArrayList<>();
        batches = new ArrayList<>();
        nextEntry = new CompletableFuture<>();
        bytes = 0;
        entryWanted = false;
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
