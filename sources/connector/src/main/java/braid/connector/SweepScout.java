package braid.connector;

import java.util.List;
import braid.client.BraidClient;
import braid.client.NamedWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds out in the background whether a sweep has any row to delete. Most have none, and so need not hold up the live
 * changes. The answer stays true, since all later writes have later positions. A look ends with the client.
 */
final class SweepScout {
    private record Look(String olderThan, CompletableFuture<Boolean> foundRows) {}

    private final BraidClient client;
    private final NamedWriter writer;
    private final String source;
    private final Executor thread;
    private final Map<List<String>, Look> byTable = new HashMap<>();

    SweepScout(BraidClient client, NamedWriter writer, String source) {
        this.client = client;
        this.writer = writer;
        this.source = source;
        this.thread = new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> new Thread(work, "source-" + source + "-sweeps"));
    }

    /** Begins to look at the first call for a sweep. */
    boolean hasLooked(Sweep sweep, String target) {
        Look look = byTable.get(sweep.table());
        if (look == null || !look.olderThan.equals(sweep.olderThan())) {
            look = new Look(sweep.olderThan(), lookFor(new StoredRows(source, target, sweep::takes)));
            byTable.put(sweep.table(), look);
        }
        return look.foundRows.isDone();
    }

    /** Finds out whether there are any such rows, once all changes so far are saved. */
    CompletableFuture<Boolean> lookFor(StoredRows rows) {
        return writer.flush().thenApplyAsync(saved -> exist(rows), thread);
    }

    /** After a look that failed, the sweep itself meets the failure or succeeds. */
    boolean hasFoundNothingFor(Sweep sweep) {
        Look look = byTable.remove(sweep.table());
        return look != null
                && look.olderThan.equals(sweep.olderThan())
                && !look.foundRows.exceptionally(failure -> true).getNow(true);
    }

    private boolean exist(StoredRows rows) {
        AtomicBoolean found = new AtomicBoolean();
        try {
            rows.scan(client, (key, row) -> found.set(true));
        } catch (InterruptedException e) {
            throw new CompletionException(e);
        }
        return found.get();
    }
}
