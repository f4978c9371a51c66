package braid.cli;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** While open, gives a command a moment to finish in good order when the process is told to stop. */
final class OnInterrupt implements AutoCloseable {
    private static final long GRACE_SECONDS = 5;

    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile boolean come;

    OnInterrupt() {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            come = true;
            closed.completeOnTimeout(null, GRACE_SECONDS, TimeUnit.SECONDS).join();
        }));
    }

    boolean hasCome() {
        return come;
    }

    @Override
    public void close() {
        closed.complete(null);
    }
}
