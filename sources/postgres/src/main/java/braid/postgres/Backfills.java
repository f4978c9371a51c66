package braid.postgres;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Requests to copy a table again. Each stays until a checkpoint with its copy is saved. Any thread may add one. */
final class Backfills {
    record Request(String table, CompletableFuture<Void> accepted) {}

    private final Queue<Request> waiting = new ConcurrentLinkedQueue<>();
    private volatile boolean ended;

    CompletableFuture<Void> add(String table) {
        Request request = new Request(table, new CompletableFuture<>());
        waiting.add(request);
        if (ended) {
            end();
        }
        return request.accepted;
    }

    /** Refuses the requests for tables that are not captured, and returns the others. */
    List<Request> due(Map<String, Table> captured) {
        for (Request request : waiting) {
            if (!captured.containsKey(request.table)) {
                request.accepted.completeExceptionally(
                        SourceException.invalid("The source does not capture a table " + request.table + "."));
            }
        }
        waiting.removeIf(request -> request.accepted.isDone());
        return waiting.stream()
                .filter(request -> captured.containsKey(request.table))
                .toList();
    }

    void end() {
        ended = true;
        for (Request request = waiting.poll(); request != null; request = waiting.poll()) {
            request.accepted.completeExceptionally(new IllegalStateException("The capture has ended."));
        }
    }
}
