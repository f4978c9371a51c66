package braid.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.ComputePool;
import braid.model.BraidException;
import braid.model.PartitionIds;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

    /** Returns whether the shard takes so many bytes of changes just now. */
    public boolean hasRoom(int bytes) {
        try {
            requireRoom(bytes);
            return shard.span().isSettled() && !shard.span().hasEnded();
        } catch (BraidException refusal) {
            return false;
        }
    }

    /**
     * Commits changes, which are as in a {@link Batch}, and returns their stamp. After a failure they may or may not be saved.
     *
     * @param batches in how many batches the producers sent them. Many small ones are no bulk load, however large the round.
     * @param stillWanted is asked just before the entry is proposed
     */
    public CompletableFuture<Long> save(Bytes changes, int batches, ProducerMarks marks, BooleanSupplier stillWanted) {
        CompletableFuture<WriteGate.Pass> entered = new CompletableFuture<>();
        var source =
                new WriteGate.Source("", PartitionIds.table(changes.reader().readVarint()));
        try {
            leading.gate.offer(
                    source, SESSION + shard.id(), changes.length(), (pass, hasWaited) -> entered.complete(pass));
        } catch (BraidException overloaded) {
            entered.completeExceptionally(overloaded);
        }
        return entered.thenCompose(pass -> encode(changes, batches)
                .thenCompose(block -> propose(block, marks, stillWanted))
                .whenComplete((stamp, failure) -> leading.gate.leave(pass, failure == null)));
    }

    private CompletableFuture<Block> encode(Bytes changes, int batches) {
        long number = shard.closedStamp(); // It rises from one write to the next.
        Batch batch = new Batch(shard.id(), SESSION, Long.MAX_VALUE, number, number - 1, changes, true);
        var format = leading.formats.next(shard.watches().cuts.all(), changes.length(), batches);
        ComputePool cores = leading.context.host().calculator();
        int helpers = format.helpersFor(changes.length());
        Supplier<Block> job =
                () -> BlockEncoder.encode(List.of(batch), checked -> true, format, jobs -> cores.runAll(jobs, helpers));
        return format.isQuickToEncode(changes.length()) ? completedFuture(job.get()) : cores.submit(job::get);
    }

    private CompletableFuture<Long> propose(Block block, ProducerMarks marks, BooleanSupplier stillWanted) {
        BraidException refusal =
                stillWanted.getAsBoolean() ? shard.registers().refusalOf(marks.puts()) : leading.notLeader(shard.id());
        return refusal == null
                ? shard.submit(block.withRoom(shard.room().kib()).withMarks(marks))
                : CompletableFuture.failedFuture(refusal);
    }
}
