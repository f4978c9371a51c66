package braid.client;

import braid.model.BraidException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The writes between two calls of flush. The {@link WriteBuffer} puts each write in one, and the loop settles them. */
final class FlushInterval {
    /** One thread's writes since its own last flush, which other threads' flushes may spread over many generations. */
    static final class Share {
        @Nullable
        BraidException firstFailure;
    }

    final CompletableFuture<Void> flushed = new CompletableFuture<>();

    /** Set by the flush that ends this one. */
    volatile @Nullable FlushInterval next;

    /** The share of the thread that flushed, once the loop has taken all of these writes. */
    @Nullable
    Share flusher;

    long unsettled;

    @Nullable
    BraidException firstFailure;
}
