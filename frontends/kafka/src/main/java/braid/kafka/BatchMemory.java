package braid.kafka;

import static java.util.Objects.requireNonNull;

import braid.host.Loop;
import braid.host.real.AdmissionQueue;
import braid.host.real.MemoryBudget;
import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reserves memory for what one connection's batches unpack to. They are handed over one at a time. */
final class BatchMemory {
    private final Loop loop;
    private final AdmissionQueue queue;
    private final Channel channel;
    private AdmissionQueue.@Nullable Reservation next;

    /** How many times its size the last batch took. A good guess spares unpacking a batch twice. */
    private double growth = 2;

    BatchMemory(Loop loop, AdmissionQueue queue, Channel channel) {
        this.loop = loop;
        this.queue = queue;
        this.channel = channel;
    }

    /** Returns null if a batch may be unpacked now, or else what to wait for before asking again. */
    @Nullable
    CompletableFuture<?> reserveToUnpack(String table, int packedBytes) {
        return next == null ? reserve(table, (long) (packedBytes * growth * 1.25)) : null;
    }

    /** Does the same for keeping what it has turned out to take. Nothing unpacked may be kept during the wait. */
    @Nullable
    CompletableFuture<?> reserveToKeep(String table, int packedBytes, long bytes) {
        growth = Math.min(32, (double) bytes / Math.max(1, packedBytes));
        if (requireNonNull(next).tryResize(bytes)) {
            return null;
        }
        cancel();
        return reserve(table, bytes);
    }

    /** Returns what gives the batch's memory back. */
    Runnable take() {
        Runnable giveBack = requireNonNull(next)::close;
        next = null;
        return giveBack;
    }

    /** Gives back the memory of a batch that is refused, or must wait for something else. */
    void cancel() {
        if (next != null) {
            take().run();
        }
    }

    private @Nullable CompletableFuture<?> reserve(String table, long bytes) {
        next = queue.reserve(MemoryBudget.accountOf(table, channel), bytes);
        return next.isGranted() ? null : next.await(loop, () -> {});
    }
}
