package braid.json;

import braid.model.Feed;
import braid.model.Stamps;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.StreamChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a new layout changed, or would change. A feed's Kafka topic, if it has one, keeps its partitions. */
public record ReshapedView(
        FeedView feed,
        boolean applied,
        @Nullable String time,
        long partitionsMoved,
        @Nullable Integer kafkaPartitions,
        List<StreamChange> streams) {
    public static ReshapedView of(Reshaped reshaped) {
        Feed feed = reshaped.feed();
        boolean applied = reshaped.stamp() != Stamps.NONE;
        return new ReshapedView(
                FeedView.of(feed),
                applied,
                applied ? ChangeWriter.time(reshaped.time()) : null,
                reshaped.partitionsMoved(),
                feed.prefixes().isEmpty() ? feed.kafkaPartitions() : null,
                reshaped.streams());
    }
}
