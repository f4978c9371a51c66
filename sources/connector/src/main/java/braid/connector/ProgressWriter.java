package braid.connector;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.model.Feed;
import braid.postgres.Checkpoint;
import braid.postgres.Table;
import braid.protocol.Arguments;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells readers, about once a second, up to which time of the database's all commits are saved. Before each record every
 * shard is closed past the changes that it vouches for, so it follows them in the order of every feed.
 */
final class ProgressWriter {
    /** Enough for one in every shard, since only the shards of the table are closed. */
    private static final int PARTITIONS = 8192;

    private static final long APART_MICROS = 900_000;

    private final BraidClient client;
    private final NamedWriter writer;
    private final SourceSpec spec;
    private final TargetTables targets;
    private final Positions positions;
    private final Supplier<List<String>> lackingErasedRows;
    private final Set<String> alsoIncomplete = new HashSet<>();
    private @Nullable CompletableFuture<Checkpoint> next;
    private long writtenThroughMicros;
    private boolean hasUnclosedChanges = true;

    ProgressWriter(
            BraidClient client,
            NamedWriter writer,
            SourceSpec spec,
            TargetTables targets,
            Positions positions,
            Supplier<List<String>> lackingErasedRows) {
        this.client = client;
        this.writer = writer;
        this.spec = spec;
        this.targets = targets;
        this.positions = positions;
        this.lackingErasedRows = lackingErasedRows;
    }

    void onChange() {
        hasUnclosedChanges = true;
    }

    /** A record that is under way will follow this news, but is of a checkpoint that did not know of the migration. */
    void onNews(Table table) {
        alsoIncomplete.add(TableNames.of(spec, table));
    }

    /** Begins to make a record of a checkpoint, unless one is under way or was just written. */
    void prepare(Checkpoint checkpoint, Set<String> unswept, CompletableFuture<?> saved) {
        Feed table = table();
        long through = checkpoint.heardThroughMicros();
        if (next == null && through != 0 && Math.abs(through - writtenThroughMicros) >= APART_MICROS) {
            CompletableFuture<?> closed = hasUnclosedChanges
                    ? saved.thenCompose(done -> client.call(new Locate(table.id(), List.of(), Edge.LATEST)))
                    : saved;
            hasUnclosedChanges = false;
            alsoIncomplete.clear();
            alsoIncomplete.addAll(unswept);
            next = closed.thenApply(done -> checkpoint);
        }
    }

    /** A row that is read again while a record is under way may follow that record. */
    void writeIfReady() {
        alsoIncomplete.addAll(lackingErasedRows.get());
        if (next == null || !next.isDone()) {
            return;
        }
        if (next.isCompletedExceptionally()) {
            hasUnclosedChanges = true;
        } else {
            write(next.join());
        }
        next = null;
    }

    private void write(Checkpoint checkpoint) {
        writtenThroughMicros = checkpoint.heardThroughMicros();
        ObjectNode key = Json.object().put("source", spec.name());
        ObjectNode value = key.deepCopy()
                .put(
                        "complete_through",
                        Instant.EPOCH
                                .plus(writtenThroughMicros, ChronoUnit.MICROS)
                                .toString());
        incompleteIn(checkpoint).forEach(value.putArray("except")::add);
        Bytes at = positions.nextAfter(OwnChanges.endOf(checkpoint.generation(), checkpoint.lsn()));
        writer.put(table().name(), Json.write(key), Json.write(value), at);
    }

    private Stream<String> incompleteIn(Checkpoint checkpoint) {
        Stream<String> listed = Stream.concat(
                        checkpoint.suspended().values().stream().map(Checkpoint.Suspension::table),
                        checkpoint.tables().values().stream().filter(checkpoint::awaitsRows))
                .map(table -> TableNames.of(spec, table));
        return Stream.concat(listed, alsoIncomplete.stream()).distinct().sorted();
    }

    Feed table() {
        Feed table = targets.prepare(TableNames.ofProgress(spec), PARTITIONS);
        Arguments.require(
                table.tables().get(0).partitions() >= PARTITIONS,
                "The table '%s' was not made by a source. Drop it.",
                table.name());
        return table;
    }
}
