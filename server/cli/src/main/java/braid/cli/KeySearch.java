package braid.cli;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.model.Words;
import braid.protocol.ErasureProtocol.ListSpellings;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Looks for a key's values for a few seconds, so that an erasure shows a key that is mistyped. */
final class KeySearch {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final BraidClient client;
    private final Set<Bytes> keys;
    private final long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();

    /** A row of a snapshot may be a change of the history too. */
    private final Set<List<Long>> found = new HashSet<>();

    private KeySearch(BraidClient client, Set<Bytes> keys) {
        this.client = client;
        this.keys = keys;
    }

    /** How many values readers can get, and whether the whole table was searched for them. */
    record Found(int values, boolean isWhole) {
        String asWhatReaders(String can) {
            return "Readers %s get %s of this key%s."
                    .formatted(
                            can,
                            Words.count(values, "value"),
                            isWhole ? "" : " in the part of the table that could be searched quickly");
        }
    }

    static Found search(BraidClient client, String name, Bytes key) {
        Table table = client.await(client.describe(name)).tables().get(0);
        List<Bytes> spellings = spellingsOf(client, name, key);
        KeySearch search = new KeySearch(client, spellings.isEmpty() ? Set.of(key) : Set.copyOf(spellings));
        List<ReadOptions> parts = table.pinned()
                ? List.of(ReadOptions.feed(name).untilNow().wholeFeed())
                : search.keys.stream()
                        .map(table::partitionOf)
                        .distinct()
                        .map(partition -> ReadOptions.feed(name).untilNow().partition(partition))
                        .toList();
        boolean isWhole = parts.stream().allMatch(part -> search.read(part.from(Start.earliest())))
                && (client.await(client.admin().tablesKeepingLatest(List.of(name)))
                                .isEmpty()
                        || parts.stream().allMatch(part -> search.read(part.from(Start.snapshot()))));
        return new Found(search.found.size(), !spellings.isEmpty() && isWhole);
    }

    /** Returns none if they are not known, as while a source is starting. */
    private static List<Bytes> spellingsOf(BraidClient client, String table, Bytes key) {
        return client.call(new ListSpellings(table, key))
                .handle((listed, refusal) -> listed != null
                        ? listed.keys()
                        : Futures.isRefusal(refusal, ErrorCode.UNSUPPORTED_VERSION) ? List.of(key) : List.<Bytes>of())
                .completeOnTimeout(List.of(), PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    /** Returns whether it got to the end. */
    private boolean read(ReadOptions options) {
        CompletableFuture<Reader> opening = client.openReader(options);
        // A snapshot waits for as long as a source owes the table rows.
        long left = Math.max(0, deadlineNanos - System.nanoTime());
        if (!opening.handle((reader, refusal) -> true)
                .completeOnTimeout(false, left, TimeUnit.NANOSECONDS)
                .join()) {
            var unused = opening.thenAccept(Reader::close);
            return false;
        }
        try (Reader reader = client.await(opening)) {
            while (!reader.isFinished() && System.nanoTime() - deadlineNanos < 0) {
                Batch batch = reader.poll(Duration.ofMillis(100));
                for (Change change : batch == null ? List.<Change>of() : batch.changes()) {
                    if (keys.contains(change.key()) && !change.isDelete()) {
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
