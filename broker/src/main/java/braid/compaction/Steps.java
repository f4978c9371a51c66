package braid.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A loop of steps that each take their time. Unlike futures that are chained, it holds nothing for the steps that are done. */
final class Steps {
    private Steps() {}

    /** Goes from state to state until one is the last, or a step fails. */
    static <T> CompletableFuture<T> repeat(
            Loop loop, T first, Predicate<T> isLast, Function<T, CompletableFuture<T>> step) {
        CompletableFuture<T> result = new CompletableFuture<>();
        new Consumer<T>() {
            @Override
            public void accept(T state) {
                if (isLast.test(state)) {
                    result.complete(state);
                    return;
                }
                var unused = completedFuture(state)
                        .thenCompose(step)
                        .thenAcceptAsync(this, loop)
                        .whenComplete((next, error) -> {
                            if (error != null) {
                                result.completeExceptionally(error);
                            }
                        });
            }
        }.accept(first);
        return result;
    }
}
