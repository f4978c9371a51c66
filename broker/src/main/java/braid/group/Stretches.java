package braid.group;

import static java.util.Objects.requireNonNull;

import braid.model.Cursor;
import braid.model.Feed;
import braid.model.HandOffIndex;
import braid.model.Layout;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.StreamShares;
import braid.model.View;
import braid.shard.ShardProtocol.CountMatching;
import braid.shard.ShardProtocol.Stretch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says what must be counted for a stream's lag. A stretch lasts until the stream itself gives or gains partitions, so the
 * moves of others add nothing. A group's streams come one after another, so only the last feed's indexes are kept.
 */
final class Stretches {
    private @Nullable StreamShares shares;
    private @Nullable HandOffIndex handOffs;

    /** Returns a count for each shard of each stretch after a cursor, oldest first. The last stretch has no end. */
    List<CountMatching> after(Cursor cursor, Feed feed, ShardMap map) {
        List<Layout> layouts = feed.keptLayouts();
        HandOffIndex index = handOffsOf(feed);
        Position done = cursor.position();
        List<CountMatching> ahead = new ArrayList<>();
        for (int next = 0; next < layouts.size(); ) {
            Layout layout = layouts.get(next);
            // The dropped layouts since the stream's last hand-off gave it the same partitions.
            long since = next == 0 ? feed.horizonOf(cursor.stream()) : layout.since();
            next = index.nextChange(cursor.stream(), next);
            long end = next < layouts.size() ? layouts.get(next).since() : Long.MAX_VALUE;
            Position from = done.stamp() > since ? done : Position.passed(since);
            if (from.completeStamp() < end) {
                sharesOf(feed).of(cursor.stream(), layout, map).forEach((shard, share) -> {
                    Position start = map.startIn(shard, from);
                    long last = Math.min(end, requireNonNull(map.range(shard)).until());
                    if (start.completeStamp() < last) {
                        ahead.add(new CountMatching(
                                shard,
                                share.partitions(),
                                share.prefixes(),
                                start,
                                cursor.lineage().earliestAt(),
                                new Stretch(View.of(feed, cursor.stream()), layout.version(), last)));
                    }
                });
            }
        }
        return ahead;
    }

    private StreamShares sharesOf(Feed feed) {
        if (shares == null || !shares.isOf(feed)) {
            shares = new StreamShares(feed);
        }
        return shares;
    }

    @SuppressWarnings("ReferenceEquality") // To compare the layouts would cost what the index saves.
    private HandOffIndex handOffsOf(Feed feed) {
        if (handOffs == null || handOffs.feed() != feed) {
            handOffs = new HandOffIndex(feed, handOffs);
        }
        return handOffs;
    }
}
