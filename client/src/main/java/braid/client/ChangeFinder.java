package braid.client;

import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.protocol.CompactedProtocol.ReadCompacted;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one change of a feed. */
final class ChangeFinder {
    private final Reader reader;
    private final CompletableFuture<@Nullable Change> found = new CompletableFuture<>();
    private final Predicate<Change> isWanted;

    private ChangeFinder(Reader reader, Predicate<Change> isWanted) {
        this.reader = reader;
        this.isWanted = isWanted;
    }

    /** Gives the change that has this cursor, as a reader of the cursor's stream gets it. */
    static CompletableFuture<Change> at(BraidClient client, String feed, Cursor cursor) {
        Position at = cursor.position();
        if (at.partition() == PartitionIds.END || at.sequence() == 0) {
            throw noChange();
        }
        Position before = new Position(at.stamp(), at.partition(), at.sequence() - 1);
        Cursor start =
                new Cursor(cursor.feedIdentity(), cursor.stream(), before, cursor.lineage(), cursor.firstLayout());
        return after(client, feed, start, 0).thenApply(change -> {
            if (!change.cursor().position().equals(at)) {
                throw noChange();
            }
            return change;
        });
    }

    /** Gives the change that follows so many others after a cursor, with no hand-off between. */
    static CompletableFuture<Change> after(BraidClient client, String feed, Cursor start, long others) {
        long[] toPass = {others};
        return first(client, ReadOptions.feed(feed).from(Start.after(start)), change -> toPass[0]-- == 0)
                .thenApply(change -> {
                    if (change == null) {
                        throw noChange();
                    }
                    return change;
                });
    }

    /** Gives the first change that passes a test, or null if there is none up to the present or a hand-off. */
    static CompletableFuture<@Nullable Change> first(
            BraidClient client, ReadOptions options, Predicate<Change> isWanted) {
        return client.openReader(options.untilNow()).thenCompose(reader -> {
            ChangeFinder finder = new ChangeFinder(reader, isWanted);
            reader.onReady(finder::look);
            return client.inTime(finder.found, "The change cannot be read now.")
                    .whenComplete((change, failure) -> reader.close());
        });
    }

    /** Gives the first record after a position among those that only a compacted topic's latest values have, or null. */
    static CompletableFuture<@Nullable Change> compacted(BraidClient client, Feed topic, int partition, long position) {
        return client.call(new ReadCompacted(topic.id(), partition, position)).thenCompose(page -> {
            if (page.pieces().isEmpty()) {
                return page.isLast()
                        ? CompletableFuture.completedFuture(null)
                        : compacted(client, topic, partition, page.reached());
            }
            Run row = Piece.runsOf(page.pieces()).get(0);
            ChangeFormat bytes = new ChangeFormat();
            bytes.read(row.changes().reader());
            Position at = new Position(row.stamp(), row.partition(), row.firstSequence());
            return CompletableFuture.completedFuture(new Change(
                    topic.name(),
                    partition,
                    at.sequence(),
                    at.stamp(),
                    bytes.key(),
                    bytes.value(),
                    bytes.headers(),
                    new Cursor(topic.identity(), partition, at, page.recoveries()).withFirstLayout(true),
                    true,
                    bytes.hasTimestamp() ? Instant.ofEpochMilli(bytes.timestamp()) : null,
                    page.dates().timeOf(at.stamp())));
        });
    }

    private void look() {
        try {
            while (!found.isDone()) {
                Batch batch = reader.poll();
                if (batch == null && !reader.isFinished()) {
                    return;
                }
                List<Change> changes = batch == null ? List.of() : batch.changes();
                Change wanted = changes.stream().filter(isWanted).findFirst().orElse(null);
                if (wanted != null || batch == null || batch.handOff() != null) {
                    found.complete(wanted);
                }
            }
        } catch (BraidException refusal) {
            found.completeExceptionally(refusal);
        }
    }

    private static BraidException noChange() {
        return new BraidException(
                ErrorCode.NOT_FOUND,
                "No change is there. Give the cursor of the change itself, and not that of a page, a batch or a checkpoint.");
    }
}
