package braid.json;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Reader;
import braid.client.Scan;
import braid.model.Feed;
import braid.protocol.ReadProtocol.Describe;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Names the stream of each change, where that is certain. A reader of a whole feed or of a partition does not wait for
 * moves, so it may get a change whose stream is yet to be decided.
 */
public final class StreamFinder {
    public static final int UNKNOWN = -1;

    /** Knows the stream only of what is read from one. */
    public static final StreamFinder OF_BATCHES = new StreamFinder(null, 0);

    private final @Nullable Feed feed;
    private final long lastStamp;

    private StreamFinder(@Nullable Feed feed, long lastStamp) {
        this.lastStamp = lastStamp;
        this.feed = feed;
    }

    /** A reader that ends has had its shards closed up to its end, so a feed at rest has the layouts up to there. */
    public static CompletableFuture<StreamFinder> of(BraidClient client, Reader reader, boolean untilNow) {
        if (!untilNow || reader.start().get(0).stream() >= 0) {
            return completedFuture(OF_BATCHES);
        }
        return client.call(new Describe(reader.feed().name()))
                .thenApply(now ->
                        now.atRest() && now.feed().identity() == reader.feed().identity()
                                ? new StreamFinder(now.feed(), reader.lastStamp())
                                : OF_BATCHES);
    }

    /** Returns a stream's number, or {@link #UNKNOWN}. */
    public int streamOf(Batch batch, Scan change) {
        if (batch.stream() >= 0) {
            return batch.stream();
        }
        return feed == null || change.stamp() > lastStamp
                ? UNKNOWN
                : feed.streamOf(change.partitionId(), change.stamp());
    }
}
