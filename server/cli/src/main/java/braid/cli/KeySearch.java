package braid.cli;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Table;
import braid.model.Words;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Looks for a key's values for a few seconds, so that the preview of an erasure shows a key that is mistyped. */
final class KeySearch {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final BraidClient client;
    private final Bytes key;
    private final long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();

    /** A row of a snapshot may be a change of the history too. */
    private final Set<List<Long>> found = new HashSet<>();

    private KeySearch(BraidClient client, Bytes key) {
        this.client = client;
        this.key = key;
    }

    /** Says in a sentence what readers can get. */
    static String describe(BraidClient client, String name, Bytes key) {
        Table table = client.await(client.describe(name)).tables().get(0);
        ReadOptions all = ReadOptions.feed(name).untilNow();
        ReadOptions options = table.pinned() ? all.wholeFeed() : all.partition(table.partitionOf(key));
        KeySearch search = new KeySearch(client, key);
        boolean isWhole = search.read(options.from(Start.earliest()))
                && (client.await(client.admin().tablesKeepingLatest(List.of(name)))
                                .isEmpty()
                        || search.read(options.from(Start.snapshot())));
        String values = Words.count(search.found.size(), "value");
        return isWhole
                ? "Readers can get " + values + " of this key."
                : "Readers can get " + values + " of this key in the part of the table that could be searched quickly.";
    }

    /** Returns whether it got to the end. */
    private boolean read(ReadOptions options) {
        try (Reader reader = client.await(client.openReader(options))) {
            while (!reader.isFinished() && System.nanoTime() - deadlineNanos < 0) {
                Batch batch = reader.poll(Duration.ofMillis(100));
                for (Change change : batch == null ? List.<Change>of() : batch.changes()) {
                    if (change.key().equals(key) && !change.isDelete()) {
                        found.add(List.of((long) change.partition(), change.sequence()));
                    }
                }
            }
            return reader.isFinished();
        } catch (BraidException refusal) {
            return false;
        }
    }
}
