package braid.link;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Invariants;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a failure means while a request of any protocol is answered. Its client would take the request to the next
 * node, so a bug costs only that request: it is logged, counted and answered with {@code INTERNAL}. A broken invariant, a
 * failed disk and an error of the JVM stop the node.
 */
public final class RequestBoundary {
    private static final Logger LOG = LoggerFactory.getLogger(RequestBoundary.class);

    /** After so many bugs only one in as many is logged, or a client that retries would fill the disk. */
    private static final int LOGGED = 100;

    private RequestBoundary() {}

    /** Starts some work, and passes on its value or its refusal. The callbacks are outside the boundary. */
    public static <T> void run(
            Loop loop,
            Supplier<? extends CompletableFuture<? extends T>> work,
            Consumer<? super T> onValue,
            Consumer<BraidException> onRefusal) {
        CompletableFuture<? extends T> result;
        try {
            result = work.get();
        } catch (RuntimeException failure) {
            result = CompletableFuture.failedFuture(failure);
        }
        var unused = result.whenComplete((value, failure) -> {
            try {
                if (failure == null) {
                    onValue.accept(value);
                } else if (isFatal(Futures.cause(failure))) {
                    loop.fail(Futures.cause(failure));
                } else {
                    onRefusal.accept(refusalFor(loop, failure));
                }
            } catch (RuntimeException | Error bug) {
                loop.fail(bug);
            }
        });
    }

    /** Returns what the client is told of a failure. One that is fatal stops the loop first. */
    public static BraidException refusalFor(Loop loop, Throwable failure) {
        Throwable cause = Futures.cause(failure);
        if (cause instanceof BraidException refusal) {
            return refusal;
        }
        if (isFatal(cause)) {
            loop.fail(cause);
        } else {
            long count = loop.countInternalError(cause);
            if (count < LOGGED || count % LOGGED == 0) {
                LOG.error("A request has met a bug in Braid (internal error {})", count, cause);
            }
        }
        return new BraidException(
                ErrorCode.INTERNAL,
                "This is a bug in Braid. The request may have taken effect. A node's log has more.");
    }

    private static boolean isFatal(Throwable cause) {
        return cause instanceof Invariants.Broken
                || cause instanceof IOException
                || cause instanceof UncheckedIOException
                || cause instanceof Error;
    }
}
