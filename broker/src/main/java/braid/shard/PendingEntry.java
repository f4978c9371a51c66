package braid.shard;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.Piece;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A shard's next entry while its block is made. All that a leader does for each change is done here, and nothing here is
 * shared with the loop meanwhile. A shard has one draft at most, so that it knows all that comes before it.
 */
final class PendingEntry {
    /** A batch on its way into an entry. */
    static final class Write {
        final Link sender;
        final Batch batch;

        /** For the trace. */
        final long arrivedAt;

        /** Whether it is in the entry's block, being neither a repeat, nor out of turn, nor refused. */
        boolean fresh;

        @Nullable
        BraidException refusal;

        /** Null until it has passed the gate. */
        WriteGate.@Nullable Pass pass;

        Write(Link sender, Batch batch, long arrivedAt) {
            this.sender = sender;
            this.batch = batch;
            this.arrivedAt = arrivedAt;
        }
    }

    final List<Write> writes;
    final int bytes;
    final long term;
    final long stamp;
    private final BatchValidator admission;
    private final long[] cuts;
    private final int compressFrom;
    private final int roomKib;
    private final int mostSessions;

    /** The sessions with a refused batch. Their later ones are out of turn. */
    private @Nullable LongHashSet interrupted;

    /** For the trace. */
    long gatheredAt;

    /** Null unless some of the writes are named writers'. */
    NamedBatches.@Nullable Draft named;

    private Bytes payload = Bytes.EMPTY;

    PendingEntry(
            List<Write> writes,
            int bytes,
            long term,
            long stamp,
            BatchValidator admission,
            long[] cuts,
            int compressFrom,
            int roomKib,
            int mostSessions) {
        this.writes = writes;
        this.bytes = bytes;
        this.term = term;
        this.stamp = stamp;
        this.admission = admission;
        this.cuts = cuts;
        this.compressFrom = compressFrom;
        this.roomKib = roomKib;
        this.mostSessions = mostSessions;
    }

    /** Checks, sorts and compresses the fresh batches, on any thread. */
    PendingEntry encode() {
        List<Write> fresh = writes.stream().filter(write -> write.fresh).toList();
        Iterator<Write> inTurn = fresh.iterator();
        Block block = BlockEncoder.encode(
                fresh.stream().map(write -> write.batch).toList(), batch -> admit(inTurn.next()), cuts, compressFrom);
        block = named == null ? block : named.mark(block);
        if (block.batches() > 0) {
            int size = block.receipts().length() + 64;
            for (Piece piece : block.pieces()) {
                size += piece.storedBytes() + 32;
            }
            ByteWriter out = new ByteWriter(size);
            Records.write(out, Command.class, block.withRoom(roomKib).withMostSessions(mostSessions));
            payload = out.view();
        }
        return this;
    }

    Bytes payload() {
        return payload;
    }

    private boolean admit(Write write) {
        write.fresh = interrupted == null || !interrupted.contains(write.batch.session());
        try {
            admission.admit(write.batch);
            Span span = write.batch.span();
            if (named != null && span != null && write.fresh) {
                named.admit(span);
            }
        } catch (BraidException refusal) {
            write.fresh = false;
            write.refusal = refusal;
            interrupted = interrupted == null ? new LongHashSet() : interrupted;
            interrupted.add(write.batch.session());
        }
        return write.fresh;
    }
}
