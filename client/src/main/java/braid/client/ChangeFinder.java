package braid.client;

import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one change of a feed. */
final class ChangeFinder {
    private final Reader reader;
    private final CompletableFuture<@Nullable Change> found = new CompletableFuture<>();
    private long toPass;

    private ChangeFinder(Reader reader, long toPass) {
        this.reader = reader;
        this.toPass = toPass;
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
        return client.openReader(ReadOptions.feed(feed).from(Start.after(start)).untilNow())
                .thenCompose(reader -> {
                    ChangeFinder finder = new ChangeFinder(reader, others);
                    reader.onReady(finder::look);
                    return client.inTime(finder.found, "The change cannot be read now.")
                            .whenComplete((change, failure) -> reader.close());
                })
                .thenApply(change -> {
                    if (change == null) {
                        throw noChange();
                    }
                    return change;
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
                if (toPass < changes.size()) {
                    found.complete(changes.get((int) toPass));
                } else if (batch == null || batch.handOff() != null) {
                    found.complete(null);
                }
                toPass -= changes.size();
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
