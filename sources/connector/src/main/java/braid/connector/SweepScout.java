package braid.connector;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * The sweeps of a table's partitions that wait for their turn share one.
 */
final class SweepScout {
    private record Look(String olderThan, CompletableFuture<Boolean> foundRows) {}

    private final BraidClient client;
    private final NamedWriter writer;
    private final String source;
    private final Executor thread;
    private final Map<String, Scan> nextScans = new HashMap<>();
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
            look = new Look(sweep.olderThan(), joinNextScan(sweep, target));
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

    private synchronized CompletableFuture<Boolean> joinNextScan(Sweep sweep, String target) {
        Scan scan = nextScans.computeIfAbsent(target, Scan::new);
        scan.sweeps.put(sweep.table(), sweep);
        scan.saved = writer.flush();
        return scan.found.thenApply(found -> found.contains(sweep));
    }

    private synchronized void close(String target) {
        nextScans.remove(target);
    }

    private boolean exist(StoredRows rows) {
        AtomicBoolean found = new AtomicBoolean();
        visit(rows, (key, row) -> found.set(true));
        return found.get();
    }

    private void visit(StoredRows rows, StoredRows.Visitor onFound) {
        try {
            rows.scan(client, onFound);
        } catch (InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    /** It takes further sweeps until its turn comes, and then finds those that have a row. */
    private final class Scan {
        final Map<List<String>, Sweep> sweeps = new HashMap<>();
        final CompletableFuture<Set<Sweep>> found;
        CompletableFuture<?> saved = CompletableFuture.completedFuture(null);

        Scan(String target) {
            found = CompletableFuture.supplyAsync(() -> run(target), thread);
        }

        private Set<Sweep> run(String target) {
            close(target);
            client.await(saved);
            Set<Sweep> withRows = new HashSet<>();
            visit(new StoredRows(source, target, row -> true), (key, row) -> {
                Sweep sweep = sweeps.get(List.of(row.schema(), row.table()));
                if (sweep != null && sweep.takes(row)) {
                    withRows.add(sweep);
                }
            });
            return withRows;
        }
    }
}
