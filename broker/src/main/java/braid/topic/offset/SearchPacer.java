package braid.topic.offset;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.merge.OpeningPacer;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Paces the searches for offsets in feeds of many tables. A consumer asks for all its partitions at once, and each search walks
 * every table, so together they would hold the loop until its shards had other leaders.
 */
public final class SearchPacer {
    /** A narrower feed's search costs little more than its messages, and must not wait behind a wide one's. */
    private static final int MANY_TABLES = 32;

    private static final int MICROS_A_TABLE = 1;
    private static final int MOST_WAITING = 8_192;

    private final Catalog catalog;
    private final OpeningPacer pacer;
    private int waiting;

    public SearchPacer(Loop loop, Catalog catalog) {
        this.catalog = catalog;
        this.pacer = new OpeningPacer(loop);
    }

    public <T> CompletableFuture<T> inTurn(int feedId, Supplier<CompletableFuture<T>> search) {
        Feed feed = catalog.feed(feedId);
        if (feed == null || feed.tables().size() < MANY_TABLES) {
            return search.get();
        }
        if (waiting >= MOST_WAITING) {
            throw new BraidException(ErrorCode.OVERLOADED, "This node has " + waiting + " offsets to look for.", 500);
        }
        CompletableFuture<Void> turn = new CompletableFuture<>();
        waiting++;
        pacer.addFlow(() -> {
            waiting--;
            turn.complete(null);
            return feed.tables().size() * MICROS_A_TABLE;
        });
        return turn.thenCompose(come -> search.get());
    }
}
