package braid.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.WriteProtocol.Ack;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells callers what became of their writes, one by one and for each flush. Owned by the loop. */
final class Outcomes {
    private final WriteBuffer buffer;
    private final boolean waitsForDiskSpace;
    private FlushInterval oldest;
    private volatile @Nullable BraidException failureSinceClosing;
    private @Nullable Consumer<BraidException> onStopped;
    private boolean stopped;

    Outcomes(WriteBuffer buffer, boolean waitsForDiskSpace) {
        this.buffer = buffer;
        this.waitsForDiskSpace = waitsForDiskSpace;
        this.oldest = buffer.generation();
    }

    /** Returns whether writes that meet this refusal are sent again, without their callers being told. */
    boolean waitsOut(BraidException refusal) {
        return refusal.isRetryable() && (waitsForDiskSpace || refusal.code() != ErrorCode.DISK_FULL);
    }

    /** Returns why the first write failed that had no outcome when the buffer closed, or null. Any thread may call. */
    @Nullable
    BraidException failureSinceClosing() {
        return failureSinceClosing;
    }

    /** Has the first failure stop all sending, for a writer whose writes must leave no gap. */
    void stopAtFirstFailure(Consumer<BraidException> listener) {
        onStopped = listener;
    }

    boolean hasStopped() {
        return stopped;
    }

    /** Settles a write that an earlier writer has saved. Its own result never completes. */
    void skip(PendingWrites write) {
        buffer.release(List.of(write));
        write.generation().unsettled--;
        completeFlushes();
    }

    void expect(PendingWrites write) {
        write.generation().unsettled++;
    }

    /** Answers a flush, once every write of the generation that it has ended is expected. */
    CompletableFuture<Void> flush(FlushInterval ended, FlushInterval.Share flusher) {
        ended.flusher = flusher;
        completeFlushes();
        return ended.flushed;
    }

    void save(List<PendingWrites> writes, Ack ack) {
        buffer.release(writes);
        Spans named = writes.isEmpty() ? null : writes.get(0).spans;
        if (named != null) {
            named.uncheckpointed.onSaved(ack);
        }
        int next = 0;
        Instant savedAt = ack.savedAt();
        for (PendingWrites some : writes) {
            some.generation().unsettled--;
            for (PendingWrites.Result result : some.results) {
                result.complete(new Saved(result.partition, ack.sequences()[next++], ack.stamp(), savedAt));
            }
        }
        completeFlushes();
    }

    void fail(List<PendingWrites> writes, BraidException why) {
        if (onStopped != null && !stopped && !writes.isEmpty()) {
            stopped = true;
            onStopped.accept(why);
        }
        buffer.release(writes);
        if (!writes.isEmpty() && failureSinceClosing == null && buffer.isClosed()) {
            failureSinceClosing = why;
        }
        for (PendingWrites write : writes) {
            FlushInterval generation = write.generation();
            generation.unsettled--;
            generation.firstFailure = requireNonNullElse(generation.firstFailure, why);
            for (PendingWrites.Result result : write.results) {
                result.share.firstFailure = requireNonNullElse(result.share.firstFailure, why);
                result.completeExceptionally(why);
            }
        }
        completeFlushes();
    }

    private void completeFlushes() {
        while (oldest.flusher != null && oldest.unsettled == 0) {
            FlushInterval done = oldest;
            BraidException failure = done.firstFailure != null ? done.firstFailure : oldest.flusher.firstFailure;
            oldest = requireNonNull(done.next);
            if (failure == null) {
                done.flushed.complete(null);
            } else {
                done.flushed.completeExceptionally(failure);
            }
        }
    }
}
