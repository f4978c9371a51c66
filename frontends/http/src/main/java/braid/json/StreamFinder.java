package braid.json;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Scan;
import braid.model.Feed;

/**
 * Names the stream of each change. A reader of a whole feed or of a partition meets no hand-offs, so for it the feed is
 * looked up again each second, and a change read just after a move may name the stream that it would have had before.
 */
public final class StreamFinder {
    private static final long REFRESH_NANOS = 1_000_000_000;

    private final BraidClient client;
    private volatile Feed feed;
    private volatile boolean refreshing;
    private long refreshed = System.nanoTime();

    public StreamFinder(BraidClient client, Feed feed) {
        this.client = client;
        this.feed = feed;
    }

    /** Call this once for each batch. */
    public void onBatch(Batch batch) {
        if (batch.stream() < 0 && !refreshing && System.nanoTime() - refreshed > REFRESH_NANOS) {
            refreshed = System.nanoTime();
            refreshing = true;
            var unused = client.describe(feed.name()).whenComplete((found, failure) -> {
                if (failure == null && found.identity() == feed.identity() && found.settled() >= feed.settled()) {
                    feed = found;
                }
                refreshing = false;
            });
        }
    }

    public int streamOf(Batch batch, Scan change) {
        return batch.stream() >= 0 ? batch.stream() : feed.streamOf(change.partitionId(), change.stamp());
    }
}
