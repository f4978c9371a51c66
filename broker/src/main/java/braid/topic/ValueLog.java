package braid.topic;

import braid.catalog.Keeping;
import braid.compaction.CompactionProtocol.FindLastValue;
import braid.compaction.CompactionProtocol.FindValueStart;
import braid.compaction.CompactionProtocol.ReadValueLog;
import braid.compaction.CompactionProtocol.SnapshotRows;
import braid.compaction.CompactionProtocol.ValueSequence;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The part of a compacted topic's partition that comes before its history. The shard that has the partition now has all of it,
 * among its latest values. The table is pinned, so a position is a sequence number.
 */
record ValueLog(Leaders leaders, int shard, long partition) {

    /** Returns null unless the feed's topic is compacted. */
    static @Nullable ValueLog of(NodeContext context, ShardMap map, Feed feed, int partition) {
        return Keeping.isCompacted(context.catalog(), feed)
                ? new ValueLog(
                        context.leaders(),
                        map.now().shardAt(feed.tables().get(0).slotOf(partition)),
                        PartitionIds.of(feed.id(), partition))
                : null;
    }

    /** See {@link FindValueStart}. */
    CompletableFuture<Long> start(long trimmedThrough, boolean isLasting) {
        return trimmedThrough == Stamps.NONE
                ? CompletableFuture.completedFuture(0L)
                : leaders.call(new FindValueStart(shard, partition, trimmedThrough, isLasting))
                        .thenApply(ValueSequence::sequence);
    }

    /** Returns a position that parts the records that are left as the end of a stamp does. */
    CompletableFuture<Long> positionAt(long stamp) {
        return leaders.call(new FindLastValue(shard, partition, stamp)).thenApply(ValueSequence::sequence);
    }

    CompletableFuture<SnapshotRows> read(long position, long trimmedThrough) {
        return leaders.call(new ReadValueLog(shard, new Position(trimmedThrough, partition, position)));
    }
}
