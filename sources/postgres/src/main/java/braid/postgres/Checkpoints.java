package braid.postgres;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** The checkpoints that a sink is saving, and the latest that it has saved. */
final class Checkpoints {
    private static final int MOST_UNSAVED = 16;

    private record Saving(Checkpoint checkpoint, CompletableFuture<?> done) {}

    private final ChangeSink sink;
    private final Deque<Saving> unsaved = new ArrayDeque<>();
    private volatile Checkpoint saved;

    Checkpoints(ChangeSink sink, Checkpoint saved) {
        this.sink = sink;
        this.saved = saved;
    }

    /** Any thread may call it. */
    Checkpoint saved() {
        return saved;
    }

    void save(Checkpoint checkpoint) throws InterruptedException {
        if (unsaved.size() == MOST_UNSAVED) {
            awaitOldest();
        }
        unsaved.add(new Saving(checkpoint, sink.save(checkpoint)));
    }

    /** Takes note of the saves that have ended, and throws if one failed. */
    void collect() throws InterruptedException {
        while (!unsaved.isEmpty() && unsaved.element().done.isDone()) {
            awaitOldest();
        }
    }

    void awaitAll() throws InterruptedException {
        while (!unsaved.isEmpty()) {
            awaitOldest();
        }
    }

    private void awaitOldest() throws InterruptedException {
        try {
            unsaved.element().done.get();
        } catch (ExecutionException e) {
            throw new CompletionException("The sink could not save the changes.", e.getCause());
        }
        saved = unsaved.remove().checkpoint;
    }
}
