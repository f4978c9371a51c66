package braid.shard.write;

import static java.util.Objects.requireNonNull;

import braid.host.ComputePool;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.Piece;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command;
import braid.shard.Command.Block;
import braid.shard.Registers;
import braid.shard.session.NamedBatches;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A shard's next entry while its block is made. All that a leader does for each change is done here, and nothing here is
 * shared with the loop meanwhile.
 */
public final class PendingEntry {
    /** A batch on its way into an entry. */
    public static final class Write {
        final Link sender;
        public final Batch batch;

        /** For the trace. */
        final long arrivedAt;

        /** Whether it is in the entry's block, being neither a repeat, nor out of turn, nor refused. */
        public boolean fresh;

        public @Nullable BraidException refusal;

        /** What it does to its writer's mark, if that has a name and the batch was drafted as fresh. */
        public Registers.@Nullable Put mark;

        /** Null until it has passed the gate. */
        WriteGate.@Nullable Pass pass;

        Write(Link sender, Batch batch, long arrivedAt) {
            this.sender = sender;
            this.batch = batch;
            this.arrivedAt = arrivedAt;
        }

        /** Returns it as it was when gathered. Another thread may still be at work on this one. */
        Write again() {
            Write copy = new Write(sender, batch, arrivedAt);
            copy.pass = pass;
            return copy;
        }
    }

    final List<Write> writes;
    final int bytes;
    final long term;
    final long stamp;
    private final BatchValidator admission;
    private final BlockFormat format;
    private final ComputePool cores;
    private final int roomKib;
    private final int mostSessions;

    /** The sessions with a refused batch. Their later ones are out of turn. */
    private @Nullable LongHashSet interrupted;

    long gatheredAt;

    private Bytes payload = Bytes.EMPTY;

    PendingEntry(
            List<Write> writes,
            int bytes,
            long term,
            long stamp,
            BatchValidator admission,
            BlockFormat format,
            ComputePool cores,
            int roomKib,
            int mostSessions) {
        this.writes = writes;
        this.bytes = bytes;
        this.term = term;
        this.stamp = stamp;
        this.admission = admission;
        this.format = format;
        this.cores = cores;
        this.roomKib = roomKib;
        this.mostSessions = mostSessions;
    }

    /** Checks, sorts and compresses the fresh batches, on any thread. A large entry gets the help of more. */
    PendingEntry encode() {
        List<Write> fresh = new ArrayList<>(writes.size());
        for (Write write : writes) {
            if (write.fresh) {
                fresh.add(write);
            }
        }
        int helpers = format.helpersFor(bytes);
        if (helpers == 0) {
            check(fresh, admission);
        } else {
            cores.runAll(checksOf(fresh, helpers + 1), helpers);
        }
        List<Batch> admitted = new ArrayList<>(fresh.size());
        for (Write write : fresh) {
            if (admit(write)) {
                admitted.add(write.batch);
            }
        }
        Block block = BlockEncoder.encodeInPassing(admitted, format, cores, helpers);
        block = NamedBatches.mark(block, fresh);
        if (block.batches() > 0) {
            int size = block.receipts().length() + 64;
            for (Piece piece : block.pieces()) {
                size += piece.storedBytes() + 32;
            }
            for (Write write : fresh) { // An entry that outgrew its array would keep one of twice its size.
                Registers.Put mark = write.mark;
                size += mark == null
                        ? 0
                        : mark.key().length() + requireNonNull(mark.value()).length() + 32;
            }
            ByteWriter out = new ByteWriter(size);
            Records.write(out, Command.class, block.withRoom(roomKib).withMostSessions(mostSessions));
            payload = out.view();
        }
        return this;
    }

    boolean isQuickToEncode() {
        return format.isQuickToEncode(bytes);
    }

    /** Returns whether encoding has left out a batch that was drafted as fresh. */
    boolean hasRefusedBatch() {
        return interrupted != null;
    }

    Bytes payload() {
        return payload;
    }

    private List<Runnable> checksOf(List<Write> fresh, int parts) {
        List<Runnable> jobs = new ArrayList<>(parts);
        for (int part = 0; part < parts; part++) {
            List<Write> some = fresh.subList(part * fresh.size() / parts, (part + 1) * fresh.size() / parts);
            jobs.add(() -> check(some, admission.forAnotherThread()));
        }
        return jobs;
    }

    private static void check(List<Write> some, BatchValidator validator) {
        for (Write write : some) {
            try {
                validator.admit(write.batch);
            } catch (BraidException refusal) {
                write.refusal = refusal;
            }
        }
    }

    /** A named writer's batches follow each other even in different sessions. A collision costs only a retry. */
    private static long chainOf(Batch batch) {
        Span span = batch.span();
        return span == null ? batch.session() : span.name().hashCode();
    }

    private boolean admit(Write write) {
        write.fresh = write.refusal == null
                && (interrupted == null
                        || !(interrupted.contains(write.batch.session())
                                || interrupted.contains(chainOf(write.batch))));
        if (write.refusal != null) {
            interrupted = interrupted == null ? new LongHashSet() : interrupted;
            interrupted.add(write.batch.session());
            interrupted.add(chainOf(write.batch));
        }
        return write.fresh;
    }
}
