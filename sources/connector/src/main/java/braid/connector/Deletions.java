package braid.connector;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.postgres.Position;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes a delete for each row of a sweep, since a reader of one stream could not order news of a whole table against its rows. Live
 * changes and checkpoints go on between them, and a row that is written meanwhile needs none. Only a truncation has a place among its
 * table's changes, so it ends before the next of those.
 *
 * <p>A successor gets the sweeps from the checkpoint or the log, and a shard would drop what it wrote below the changes that have overtaken
 * them. So it waits until it has passed those. If a truncated table's next change comes first, a shard that has anything later has all the
 * deletes too.
 */
final class Deletions {
    private static final Duration SLICE = Duration.ofMillis(1);
    private static final Duration REST = Duration.ofSeconds(5);

    /** Of the keys that are written during a scan. Beyond this, live changes wait for its end. */
    private static final int MOST_KEY_BYTES = 8 << 20;

    private static final int KEY_OVERHEAD_BYTES = 100;

    /**
     * A sweep that has not ended, as a checkpoint keeps it.
     *
     * @param identity that of the target
     * @param lsn that of its cause. Whoever starts from an earlier checkpoint meets the sweep again.
     * @param cause the JSON for the header of each delete
     */
    record Due(String target, long identity, Sweep sweep, boolean isTruncation, long lsn, String cause) {}

    private final BraidClient client;
    private final NamedWriter writer;
    private final UnsavedWrites unsaved;
    private final Positions positions;
    private final String source;
    private final Position ofEarlierRuns;

    /** Only the first of a target can have begun. */
    private final Map<String, Deque<Scan>> byTarget = new LinkedHashMap<>();

    Deletions(BraidClient client, NamedWriter writer, UnsavedWrites unsaved, Positions positions, String source) {
        this.client = client;
        this.writer = writer;
        this.unsaved = unsaved;
        this.positions = positions;
        this.source = source;
        this.ofEarlierRuns = Positions.decode(writer.highestPosition());
    }

    boolean arePending() {
        return !byTarget.isEmpty();
    }

    List<Due> pending() {
        return byTarget.values().stream()
                .flatMap(Deque::stream)
                .flatMap(scan -> scan.byTable.values().stream())
                .flatMap(List::stream)
                .toList();
    }

    /** Before the cluster has version 9, a successor may be of a release that would not wait, so nothing overtakes the deletes. */
    void begin(Due due, Position cause) throws InterruptedException {
        positions.pass(cause);
        add(due);
        if (cause.commitMicros() == 0) {
            finish(due.target);
        }
    }

    void add(Due due) {
        Deque<Scan> scans = byTarget.computeIfAbsent(due.target, target -> new ArrayDeque<>());
        if (scans.isEmpty() || scans.getLast().pass != null) {
            scans.add(new Scan(due.target));
        }
        scans.getLast().add(due);
    }

    /** Works for about a millisecond, and waits for no row. */
    void writeSome() throws InterruptedException {
        Optional<Deque<Scan>> due = byTarget.values().stream()
                .filter(scans -> !scans.element().rests())
                .findFirst();
        if (due.isPresent()
                && positions.haveReached(ofEarlierRuns)
                && due.get().element().writeSome()) {
            due.get().remove();
            byTarget.values().removeIf(Deque::isEmpty);
        }
    }

    /** Returns why a table's rows cannot be deleted, or the empty string. */
    String problemOf(String target) {
        Deque<Scan> scans = byTarget.get(target);
        return scans == null ? "" : scans.element().problem;
    }

    /**
     * Must precede each write of a row, which names the schema and name of its table. A change whose position has a time is never the first
     * of its transaction, so there is a place just below it.
     */
    void before(String target, String schema, String table, Bytes key, Position next) throws InterruptedException {
        Deque<Scan> scans = byTarget.get(target);
        if (scans == null) {
            return;
        }
        List<String> name = List.of(schema, table);
        if (scans.stream().anyMatch(scan -> scan.truncated.contains(name))
                || !scans.element().trySpare(key)) {
            positions.pass(new Position(next.generation(), next.lsn(), next.index() - 1, next.commitMicros()));
            finish(target);
        }
    }

    private void finish(String target) throws InterruptedException {
        for (Scan scan : byTarget.getOrDefault(target, new ArrayDeque<>())) {
            client.await(scan.pass()).visitAll(scan::delete);
        }
        byTarget.remove(target);
    }

    /** One way through a table in Braid, for the sweeps of any number of its partitions. */
    private final class Scan {
        final Map<List<String>, List<Due>> byTable = new HashMap<>();
        final Set<List<String>> truncated = new HashSet<>();

        @Nullable
        CompletableFuture<StoredRows.Pass> pass;

        String problem = "";

        private final String target;
        private final Map<String, List<Header>> headers = new HashMap<>();
        private final Set<Bytes> spared = new HashSet<>();
        private long sparedBytes;
        private long refusedAtNanos;

        Scan(String target) {
            this.target = target;
        }

        void add(Due due) {
            byTable.computeIfAbsent(due.sweep.table(), table -> new ArrayList<>())
                    .add(due);
            if (due.isTruncation) {
                truncated.add(due.sweep.table());
            }
        }

        boolean rests() {
            return !problem.isEmpty() && System.nanoTime() - refusedAtNanos < REST.toNanos();
        }

        /** Returns whether that was all. A table that has no snapshot for now stops no other. */
        boolean writeSome() throws InterruptedException {
            try {
                return pass().isDone() && client.await(pass()).visitFor(SLICE, this::delete);
            } catch (BraidException refusal) {
                if (refusal.code() != ErrorCode.CONFLICT) {
                    throw refusal;
                }
                problem = "Its old rows cannot be deleted: " + refusal.getMessage();
                refusedAtNanos = System.nanoTime();
                pass = null;
                spared.clear();
                sparedBytes = 0;
                return false;
            }
        }

        /** It reads the rows as they are once all writes so far are saved. */
        CompletableFuture<StoredRows.Pass> pass() {
            if (pass == null) {
                pass = writer.flush()
                        .thenApplyAsync(
                                saved -> new StoredRows(source, target, row -> true).open(client),
                                work -> PostgresConnector.startThread("source-" + source + "-scan", work));
            }
            return pass;
        }

        /** Returns false if there is no room to note that a key has a newer change than the scan may show. */
        boolean trySpare(Bytes key) {
            if (pass == null) {
                return true;
            } else if (sparedBytes >= MOST_KEY_BYTES) {
                return false;
            }
            sparedBytes += spared.add(key) ? key.length() + KEY_OVERHEAD_BYTES : 0;
            return true;
        }

        void delete(Bytes key, StoredRows.Row row) throws InterruptedException {
            Optional<Due> due = byTable.getOrDefault(List.of(row.schema(), row.table()), List.of()).stream()
                    .filter(each -> each.sweep.takes(row))
                    .findFirst();
            if (due.isPresent() && !spared.contains(key)) {
                String cause = due.get().cause;
                List<Header> header = headers.computeIfAbsent(cause, json -> TableSink.headerOf(Bytes.utf8(json)));
                writer.write(target, key, null, header, positions.nextAfter(Position.BEFORE_ALL));
                unsaved.add(key.length() + cause.length());
            }
        }
    }
}
