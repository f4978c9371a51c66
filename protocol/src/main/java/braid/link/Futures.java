package braid.link;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Futures as a loop uses them: a {@link BraidException} is an answer, and anything else is a bug that must surface. */
public final class Futures {
    private Futures() {}

    /** Ends a chain of futures. A bug in the chain or in either callback goes to {@link Loop#fail}. */
    public static <T> void whenDone(
            Loop loop, CompletableFuture<T> future, Consumer<? super T> onValue, Consumer<BraidException> onRefusal) {
        var unused = future.whenComplete((value, error) -> {
            try {
                if (error == null) {
                    onValue.accept(value);
                } else if (cause(error) instanceof BraidException refusal) {
                    onRefusal.accept(refusal);
                } else {
                    loop.fail(cause(error));
                }
            } catch (RuntimeException | Error bug) {
                loop.fail(bug);
            }
        });
    }

    /** Returns what went wrong, without the wrappers that futures add. */
    public static Throwable cause(Throwable error) {
        boolean wrapper = error instanceof CompletionException || error instanceof ExecutionException;
        return wrapper && error.getCause() != null ? cause(error.getCause()) : error;
    }

    /** Returns whether what went wrong is a refusal with this code. */
    public static boolean isRefusal(Throwable error, ErrorCode code) {
        return cause(error) instanceof BraidException refusal && refusal.code() == code;
    }

    public static <T> CompletableFuture<T> refused(ErrorCode code, String message) {
        return CompletableFuture.failedFuture(new BraidException(code, message));
    }

    public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        if (futures.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Returns a future's value, or another if that is refused or does not come in time. */
    public static <T> CompletableFuture<T> within(Loop loop, long micros, CompletableFuture<T> future, T otherwise) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Loop.Timer timer = loop.schedule(micros, () -> result.complete(otherwise));
        RequestBoundary.<T>run(loop, () -> future, result::complete, refusal -> result.complete(otherwise));
        return result.whenComplete((value, failure) -> timer.cancel());
    }

    /** Makes attempts, as far apart as each refusal asks, until one succeeds, a refusal is final, or time is up. */
    public static <T> CompletableFuture<T> retrying(Loop loop, long forMicros, Supplier<CompletableFuture<T>> attempt) {
        return retrying(loop, forMicros, () -> true, attempt);
    }

    /** The same, but it also gives up once there is no hope. */
    public static <T> CompletableFuture<T> retrying(
            Loop loop, long forMicros, BooleanSupplier hope, Supplier<CompletableFuture<T>> attempt) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long deadline = loop.nowMicros() + forMicros;
        retry(loop, () -> loop.nowMicros() < deadline && hope.getAsBoolean(), attempt, result);
        return result;
    }

    private static <T> void retry(
            Loop loop, BooleanSupplier goOn, Supplier<CompletableFuture<T>> attempt, CompletableFuture<T> result) {
        RequestBoundary.<T>run(loop, attempt, result::complete, refusal -> {
            if (refusal.isRetryable() && goOn.getAsBoolean()) {
                loop.schedule(refusal.retryAfterMillis() * 1000L, () -> retry(loop, goOn, attempt, result));
            } else {
                result.completeExceptionally(refusal);
            }
        });
    }
}
