package braid.shard.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.ComputePool;
import braid.model.BraidException;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.shard.session.ProducerMarks;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets a shard's leader commit changes in one entry with {@link ProducerMarks}. They wait at the node's {@link WriteGate}
 * like any writer's. The caller has checked the changes and dropped the repeats, and makes one write at a time.
 */
public final class MarkedWrites {
    /** A block names a session for its changes. No intake has this one. */
    private static final long SESSION = Batch.permanentSession(0xFFFF);

    private final Shards shards;
    private final Shard shard;
    private final LeaderRounds leading;

    public MarkedWrites(Shards shards, Shard shard) {
        this.shards = shards;
        this.shard = shard;
        this.leading = shards.leading;
    }

    /** Throws if the shard should not take so many bytes of changes just now. */
    public void requireRoom(int bytes) {
        shards.requireRoom(shards.led(shard.id()), bytes);
    }

    /** One writer's way through the gate, with a pass for each of its tables. */
    public final class Admission implements WriteGate.Waiter {
        private final int tables;
        private final Runnable onGranted;
        private final List<WriteGate.Pass> passes = new ArrayList<>();

        private Admission(int tables, Runnable onGranted) {
            this.tables = tables;
            this.onGranted = onGranted;
        }

        @Override
        public void enter(WriteGate.Pass pass, boolean hasWaited) {
            passes.add(pass);
            if (isGranted()) {
                onGranted.run();
            }
        }

        public boolean isGranted() {
            return passes.size() == tables;
        }

        /** To be called once, when the writer is answered. */
        public void end(boolean saved) {
            if (!isGranted()) {
                leading.gate.withdraw(waiter -> waiter == this);
            }
            passes.forEach(pass ->
                    leading.gate.leave(pass, saved, leading.context.loop().nowMicros()));
        }
    }

    /** Queues a token's changes at the gate, or throws {@code OVERLOADED}. */
    public Admission admit(String token, Map<Integer, Integer> bytesByTable, Runnable onGranted) {
        Admission admission = new Admission(bytesByTable.size(), onGranted);
        try {
            bytesByTable.forEach((table, bytes) -> {
                long queue = ((long) token.hashCode() << Integer.SIZE) | Integer.toUnsignedLong(table);
                leading.gate.offer(
                        new WriteGate.Source(token, table),
                        queue,
                        bytes,
                        leading.context.loop().nowMicros(),
                        admission);
            });
        } catch (BraidException overloaded) {
            admission.end(false);
            throw overloaded;
        }
        return admission;
    }

    /**
     * Commits admitted changes, which are as in a {@link Batch}, and returns their stamp. After a failure they may or may not
     * be saved.
     */
    public CompletableFuture<Long> save(Bytes changes, ProducerMarks marks, LeaderTime deadline) {
        long number = shard.closedStamp(); // It rises from one write to the next.
        Batch batch = new Batch(shard.id(), SESSION, Long.MAX_VALUE, number, number - 1, changes, true).until(deadline);
        return encode(batch).thenCompose(block -> propose(batch, block, marks));
    }

    private CompletableFuture<Block> encode(Batch batch) {
        int bytes = batch.changes().length();
        BlockFormat format = leading.formats.next(shard.watches().cuts.all(), bytes, 1);
        ComputePool cores = leading.context.host().calculator();
        Supplier<Block> job =
                () -> BlockEncoder.encode(List.of(batch), format, jobs -> cores.runAll(jobs, format.helpersFor(bytes)));
        return format.isQuickToEncode(bytes) ? completedFuture(job.get()) : cores.submit(job::get);
    }

    private CompletableFuture<Long> propose(Batch batch, Block block, ProducerMarks marks) {
        BraidException refusal = shard.registers().refusalOf(marks.puts());
        return refusal == null
                ? LogEntrance.submit(
                        shard,
                        leading.context.catalog(),
                        batch,
                        block.withRoom(shard.room().kib()).withMarks(marks))
                : CompletableFuture.failedFuture(refusal);
    }
}
