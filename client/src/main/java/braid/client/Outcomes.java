package braid.client;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.WriteProtocol.Ack;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells callers what became of their writes, one by one and for each flush. Owned by the loop. */
final class Outcomes {
    /** The writes between two flushes. */
    private static final class Generation {
        final CompletableFuture<Void> flushed = new CompletableFuture<>();
        long unsettled;

        @Nullable
        BraidException firstFailure;
    }

    private final WriteBuffer buffer;
    private final boolean waitsForDiskSpace;
    private final List<Generation> generations = new ArrayList<>(List.of(new Generation()));
    private long oldest;

    Outcomes(WriteBuffer buffer, boolean waitsForDiskSpace) {
        this.buffer = buffer;
        this.waitsForDiskSpace = waitsForDiskSpace;
    }

    /** Returns whether writes that meet this refusal are sent again, without their callers being told. */
    boolean waitsOut(BraidException refusal) {
        return refusal.isRetryable() && (waitsForDiskSpace || refusal.code() != ErrorCode.DISK_FULL);
    }

    void expect(PendingWrites write) {
        write.generation = oldest + generations.size() - 1;
        generationOf(write).unsettled++;
    }

    CompletableFuture<Void> flush() {
        CompletableFuture<Void> flushed = generations.get(generations.size() - 1).flushed;
        generations.add(new Generation());
        completeFlushes();
        return flushed;
    }

    void save(List<PendingWrites> writes, Ack ack) {
        buffer.release(writes);
        int next = 0;
        for (PendingWrites some : writes) {
            generationOf(some).unsettled--;
            for (PendingWrites.Result result : some.results) {
                result.complete(new Saved(result.partition, ack.sequences()[next++], ack.stamp()));
            }
        }
        completeFlushes();
    }

    void fail(List<PendingWrites> writes, BraidException why) {
        buffer.release(writes);
        for (PendingWrites write : writes) {
            Generation generation = generationOf(write);
            generation.unsettled--;
            if (generation.firstFailure == null) {
                generation.firstFailure = why;
            }
            write.results.forEach(result -> result.completeExceptionally(why));
        }
        completeFlushes();
    }

    private Generation generationOf(PendingWrites write) {
        return generations.get((int) (write.generation - oldest));
    }

    private void completeFlushes() {
        while (generations.size() > 1 && generations.get(0).unsettled == 0) {
            Generation done = generations.remove(0);
            oldest++;
            if (done.firstFailure == null) {
                done.flushed.complete(null);
            } else {
                done.flushed.completeExceptionally(done.firstFailure);
            }
        }
    }
}
