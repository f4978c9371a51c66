package braid.compaction;

import braid.host.Loop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs only so many jobs at a time, and the others in the order in which they came. */
final class JobLimit {
    private final Loop loop;
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
    private int free;

    JobLimit(Loop loop, int most) {
        this.loop = loop;
        this.free = most;
    }

    <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> job) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        waiting.add(turn);
        startNext();
        return turn.thenCompose(now -> job.get()).whenComplete((result, error) -> {
            free++;
            loop.execute(this::startNext);
        });
    }

    private void startNext() {
        if (free > 0 && !waiting.isEmpty()) {
            free--;
            waiting.remove().complete(null);
        }
    }
}
