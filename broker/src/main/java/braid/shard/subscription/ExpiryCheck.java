package braid.shard.subscription;

import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.TableStamps;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Stretch;
import java.util.concurrent.CompletableFuture;

/** Tells without a subscription whether retention has removed a change that a stream's reader has yet to get. */
public final class ExpiryCheck {
    private ExpiryCheck() {}

    /** Returns for each table a stamp above which the shard has kept every change. */
    public static TableStamps trimsOf(Shard shard) {
        return shard.logs().history().trims();
    }

    /** Fails with {@code CURSOR_EXPIRED} exactly if a {@link MergerSubscription} from this position would. */
    public static CompletableFuture<?> requireKept(
            Shard shard, PartitionSet partitions, Position position, long earliestAt, Stretch stretch, int recoveries) {
        TableStamps starts = shard.startsAt(earliestAt, partitions);
        Position start = atLeast(position, starts.lowestIn(partitions));
        Position after = atLeast(start, TrimNote.nothingThrough(shard, stretch, recoveries, start));
        long nextStamp = Math.min(after.completeStamp() + 1, Math.min(stretch.end(), shard.closedStamp()));
        return earliestAt > shard.closedStamp()
                ? CompletableFuture.completedFuture(null) // Where such a reader's log begins is not settled yet.
                : shard.logs().readFrom(starts, partitions, after, nextStamp, 1);
    }

    private static Position atLeast(Position position, long stamp) {
        return position.completeStamp() < stamp ? Position.endOf(stamp) : position;
    }
}
