package braid.connector;

import static java.util.Objects.requireNonNull;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.model.Header;
import braid.postgres.CapturedChange;
import braid.postgres.Position;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes a delete for each row of a sweep, since a reader of one stream could not order news of a whole table against its rows. Other
 * tables' changes go on between them. A sweep ends before its own table's next change, and before a checkpoint that has passed it.
 *
 * <p>A successor meets the sweep again, and a shard would drop what it wrote below the changes that have overtaken it. So it waits until
 * it has passed them. If the table's own next change comes first, a shard that has anything later has all the deletes too.
 */
final class Deletions {
    private static final Duration SLICE = Duration.ofMillis(1);

    private final BraidClient client;
    private final NamedWriter writer;
    private final UnsavedWrites unsaved;
    private final Positions positions;
    private final Position ofEarlierRuns;
    private final Map<String, Pending> byTarget = new LinkedHashMap<>();

    Deletions(BraidClient client, NamedWriter writer, UnsavedWrites unsaved, Positions positions) {
        this.client = client;
        this.writer = writer;
        this.unsaved = unsaved;
        this.positions = positions;
        this.ofEarlierRuns = Positions.decode(writer.highestPosition());
    }

    boolean arePending() {
        return !byTarget.isEmpty();
    }

    /** Before the cluster has version 9, a successor may be of a release that would not wait, so nothing overtakes the deletes. */
    void begin(StoredRows rows, CapturedChange cause) throws InterruptedException {
        positions.pass(cause.position());
        byTarget.put(rows.target(), new Pending(rows, cause));
        if (cause.position().commitMicros() == 0) {
            finish(rows.target());
        }
    }

    /** Works for about a millisecond, and waits for no row. */
    void writeSome() throws InterruptedException {
        if (arePending() && positions.haveReached(ofEarlierRuns)) {
            Pending first = byTarget.values().iterator().next();
            if (first.scan().isDone() && client.await(first.scan()).visitFor(SLICE, first::delete)) {
                byTarget.remove(first.rows.target());
            }
        }
    }

    /** A change whose position has a time is never the first of its transaction, so there is a place just below it. */
    void finishBefore(String target, Position next) throws InterruptedException {
        if (byTarget.containsKey(target)) {
            positions.pass(new Position(next.generation(), next.lsn(), next.index() - 1, next.commitMicros()));
            finish(target);
        }
    }

    void finishBelow(long lsn) throws InterruptedException {
        for (Pending pending : List.copyOf(byTarget.values())) {
            if (pending.cause.position().lsn() < lsn) {
                finish(pending.rows.target());
            }
        }
    }

    private void finish(String target) throws InterruptedException {
        Pending pending = requireNonNull(byTarget.remove(target));
        client.await(pending.scan()).visitAll(pending::delete);
    }

    private final class Pending {
        final StoredRows rows;
        final CapturedChange cause;
        private final List<Header> header;
        private @Nullable CompletableFuture<StoredRows.Pass> scan;

        Pending(StoredRows rows, CapturedChange cause) {
            this.rows = rows;
            this.cause = cause;
            this.header = TableSink.headerOf(cause);
        }

        CompletableFuture<StoredRows.Pass> scan() {
            if (scan == null) {
                scan = writer.flush()
                        .thenApplyAsync(
                                saved -> rows.open(client),
                                work -> PostgresConnector.startThread("source-" + rows.source() + "-scan", work));
            }
            return scan;
        }

        void delete(Bytes key, StoredRows.Row row) throws InterruptedException {
            writer.write(rows.target(), key, null, header, positions.nextAfter(cause.position()));
            unsaved.add(key.length() + cause.value().length);
        }
    }
}
