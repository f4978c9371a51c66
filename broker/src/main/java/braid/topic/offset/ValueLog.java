package braid.topic.offset;

import braid.catalog.Catalog;
import braid.catalog.GivenSettings;
import braid.catalog.Keeping;
import braid.compaction.CompactionProtocol.DescribeValueLog;
import braid.compaction.CompactionProtocol.FindLastValue;
import braid.compaction.CompactionProtocol.FindValueStart;
import braid.compaction.CompactionProtocol.ReadValueLog;
import braid.compaction.CompactionProtocol.SnapshotRows;
import braid.compaction.CompactionProtocol.ValueLogFacts;
import braid.compaction.CompactionProtocol.ValueSequence;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a compacted topic's partition that comes before its history. The shard that has the partition now has all of it,
 * among its latest values. The table is pinned, so a position is a sequence number.
 */
record ValueLog(Leaders leaders, Keeping keeping, int shard, long partition) {

    /** Returns null unless the feed's topic may have compacted records. */
    static @Nullable ValueLog of(NodeContext context, ShardMap map, Feed feed, int partition) {
        return Keeping.isCompacted(context.catalog(), feed)
                ? new ValueLog(
                        context.leaders(),
                        Keeping.of(context.catalog(), feed.id()),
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

    /** Before the cluster has version 9, any timestamp may be there, and no delete is known to be gone. */
    CompletableFuture<ValueLogFacts> describe(long trimmedThrough, Catalog catalog) {
        if (trimmedThrough == Stamps.NONE || !Keeping.hasAllFields(catalog)) {
            return CompletableFuture.completedFuture(
                    new ValueLogFacts(trimmedThrough == Stamps.NONE ? -1 : Long.MAX_VALUE, null, Stamps.NONE));
        }
        return leaders.call(new DescribeValueLog(shard, partition, trimmedThrough));
    }

    /** Finds out whether the partition begins before its history, if only with records that later ones have replaced. */
    CompletableFuture<Boolean> beginsBeforeHistory(long trimmedThrough, StreamCounts counts) {
        return trimmedThrough == Stamps.NONE || !keeping.standsInFor(trimmedThrough)
                ? CompletableFuture.completedFuture(false)
                : start(trimmedThrough, true)
                        .thenCombine(counts.through(trimmedThrough), (start, ofHistory) -> ofHistory > start);
    }

    /** Refuses unless the history is gone because it was due to be compacted. A size limit does not wait for {@code min.compaction.lag.ms}. */
    CompletableFuture<Void> requireCompacted(
            Catalog catalog,
            long nowMillis,
            long position,
            long trimmedThrough,
            Supplier<CompletableFuture<Boolean>> isTrimmedBySize) {
        if (!keeping.standsInFor(trimmedThrough)) {
            return Futures.refused(ErrorCode.CURSOR_EXPIRED, "Offset %d has passed retention.".formatted(position));
        }
        long lag = GivenSettings.policyOf(catalog, keeping.table()).uncompactedMillis();
        boolean isYoung = lag > 0
                && trimmedThrough != Stamps.NONE
                && nowMillis - catalog.dates().millisOf(trimmedThrough) < lag;
        return (isYoung ? isTrimmedBySize.get() : CompletableFuture.completedFuture(false)).thenAccept(isEarly -> {
            if (isEarly) {
                throw new BraidException(
                        ErrorCode.CURSOR_EXPIRED,
                        ("Cannot read from offset %d: a size limit has removed records up to %s, within min.compaction.lag.ms. Each key's last"
                                        + " record is kept. To go on with those, lower that setting, or wait until it has passed.")
                                .formatted(position, catalog.dates().timeOf(trimmedThrough)));
            }
        });
    }

    CompletableFuture<SnapshotRows> read(long position, long trimmedThrough) {
        return leaders.call(new ReadValueLog(shard, new Position(trimmedThrough, partition, position)));
    }
}
