package braid.client;

import braid.host.Loop;
import braid.host.real.NettyLoop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The way from users' threads onto a client's loop. Once it is closed, nobody is left waiting. */
final class LoopGate {
    private final Loop loop;
    private final Set<CompletableFuture<?>> unanswered = new LinkedHashSet<>();
    private @Nullable BraidException closed;

    LoopGate(Loop loop) {
        this.loop = loop;
    }

    /** Runs a task on the loop, unless the client has closed. */
    synchronized void execute(Runnable task) {
        if (closed == null) {
            loop.execute(task);
        }
    }

    /** Starts some work on the loop, and returns its outcome. */
    synchronized <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> work) {
        if (closed != null) {
            return CompletableFuture.failedFuture(closed);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        unanswered.add(result);
        loop.execute(() -> Futures.whenDone(
                loop,
                CompletableFuture.completedFuture(work).thenCompose(Supplier::get),
                value -> answering(result).complete(value),
                refusal -> answering(result).completeExceptionally(refusal)));
        return result;
    }

    /** Returns false on the loop and in a simulation, where waiting would stop the very work that is waited for. */
    boolean mayBlock() {
        return loop instanceof NettyLoop real && !real.isCurrentThread();
    }

    void checkMayBlock() {
        if (!mayBlock()) {
            throw new IllegalStateException("This call waits, so it cannot be made in a callback of the client.");
        }
    }

    /** Waits for a result, and throws a refusal as it is. */
    <T> T await(CompletableFuture<T> future) {
        checkMayBlock();
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw interrupted();
        } catch (ExecutionException e) {
            throw Futures.cause(e) instanceof BraidException refusal ? refusal : new IllegalStateException(e);
        }
    }

    /** Lets no more work in, and fails what is unanswered. */
    void close(BraidException reason) {
        List<CompletableFuture<?>> waiting;
        synchronized (this) {
            closed = reason;
            waiting = List.copyOf(unanswered);
            unanswered.clear();
        }
        waiting.forEach(future -> future.completeExceptionally(reason));
    }

    static BraidException interrupted() {
        Thread.currentThread().interrupt();
        return new BraidException(ErrorCode.CLOSED, "The thread was interrupted while it waited.");
    }

    @SuppressWarnings("CollectionUndefinedEquality") // Identity is meant.
    private synchronized <T> CompletableFuture<T> answering(CompletableFuture<T> result) {
        unanswered.remove(result);
        return result;
    }
}
