package braid.fanout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.HandOffIndexes;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.Lineage;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.peer.Leaders;
import braid.shard.Lineages;
import braid.shard.ShardProtocol.Epoch;
import braid.shard.ShardProtocol.ReadEpoch;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Refuses a cursor whose reader may have seen changes that a forced recovery or a restore has given up. */
public final class CursorCheck {
    private final Catalog catalog;
    private final Leaders leaders;
    private final HandOffIndexes handOffs;

    public CursorCheck(Catalog catalog, Leaders leaders) {
        this.catalog = catalog;
        this.leaders = leaders;
        this.handOffs = new HandOffIndexes(catalog);
    }

    /** Fails as a read from any of these cursors would for a lost history. Those of no known feed are left to others. */
    public CompletableFuture<Void> confirmAll(List<Cursor> cursors) {
        if (cursors.isEmpty()) {
            return completedFuture(null);
        }
        leaders.requireRoom();
        return catalog.refresh().thenCompose(fresh -> {
            Map<Long, Feed> feeds = new HashMap<>();
            catalog.feeds().forEach(feed -> feeds.put(feed.identity(), feed));
            CompletableFuture<Void> all = completedFuture(null);
            // One after another, since each may ask every shard.
            for (Cursor cursor : cursors) {
                Feed feed = feeds.get(cursor.feedIdentity());
                all = feed == null ? all : all.thenCompose(sound -> confirm(feed, cursor));
            }
            return all;
        });
    }

    private CompletableFuture<Void> confirm(Feed feed, Cursor cursor) {
        View view = new View(feed.id(), feed.identity(), cursor.stream(), cursor.firstLayout());
        Lineage lineage = cursor.lineage().at(cursor.position());
        if (view.followsLayouts() && !view.existsIn(feed)) {
            throw view.lostIn(feed);
        }
        if (!view.existsIn(feed) || lineage.recoveries() < 0) {
            throw new BraidException(ErrorCode.CURSOR_FOREIGN, "A cursor is not from a stream of its feed.");
        }
        requireOutsideRecoveries(feed, view, cursor.position(), lineage);
        return lineage.hasEpoch() ? confirm(view, cursor.position(), lineage) : completedFuture(null);
    }

    /**
     * Checks what the cursor's epoch does not vouch for against the catalog's list of recoveries: the shards that its
     * stream had before a move, or all of them if it has no epoch.
     */
    void requireOutsideRecoveries(Feed feed, View view, Position position, Lineage lineage) {
        List<Catalog.Recovery> all = catalog.recoveries();
        if (lineage.recoveries() > all.size()) {
            throw Lineages.unsafe(position.stamp(), catalog); // The catalog itself has gone back.
        }
        for (Catalog.Recovery recovery : all.subList(lineage.recoveries(), all.size())) {
            // A restore of all shards changes the epoch of every stream.
            boolean ofAll = recovery.isRestore() && !recovery.restored().contains(Catalog.Recovery.SPARED);
            if (position.stamp() > recovery.stamp()
                    && !(ofAll && lineage.hasEpoch())
                    && mayHaveLost(feed, view, position.stamp(), lineage, recovery)) {
                throw new BraidException(
                        ErrorCode.CURSOR_UNSAFE,
                        "%s, and may have lost changes after %s that this reader has seen. Check your copy, then read from that time."
                                .formatted(
                                        recovery.isRestore()
                                                ? "The cluster was restored"
                                                : "Shard " + recovery.shard() + " was recovered by force",
                                        catalog.dates().timeOf(recovery.stamp())));
            }
        }
    }

    /** Asks the shards' leaders whether a position lies in their history. A mismatch may only show an unknown move. */
    CompletableFuture<Void> confirm(View view, Position position, Lineage lineage) {
        return ask(view, position, lineage)
                .exceptionallyCompose(
                        error -> view.followsLayouts() && Futures.isRefusal(error, ErrorCode.CURSOR_UNSAFE)
                                ? catalog.refresh().thenCompose(fresh -> ask(view, position, lineage))
                                : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Void> ask(View view, Position position, Lineage lineage) {
        long stamp = position.stamp();
        long closed = lineage.hasEpoch() ? stamp : Stamps.NONE;
        return catalog.requireFeed(view.feed()).thenCompose(feed -> {
            if (view.followsLayouts() && feed.oldestKept() > 0 && stamp <= feed.horizonOf(view.stream())) {
                // The layout is gone, with all of its changes, so the epoch cannot be checked.
                requireOutsideRecoveries(feed, view, position, lineage.withEpoch(Lineage.UNKNOWN_EPOCH));
                return completedFuture(null);
            }
            return Futures.all(view.partitionsAt(feed, stamp).entrySet().stream()
                            .map(part -> leaders.call(new ReadEpoch(
                                    part.getKey(),
                                    stamp,
                                    part.getValue().isEmpty() ? closed : Math.max(closed, lineage.earliestAt()))))
                            .toList())
                    .thenAccept(epochs -> {
                        int sum =
                                Lineage.sum(epochs.stream().mapToInt(Epoch::id).toArray());
                        if (Lineage.conflict(view.epochAt(handOffs.of(feed), position, sum), lineage.leaderEpoch())) {
                            throw Lineages.unsafe(stamp, catalog);
                        }
                        if (sum == Lineage.UNKNOWN_EPOCH) { // A shard has forgotten it, so the cursor's vouches for
                            // nothing.
                            requireOutsideRecoveries(feed, view, position, lineage.withEpoch(sum));
                        }
                    });
        });
    }

    private static boolean mayHaveLost(Feed feed, View view, long stamp, Lineage lineage, Catalog.Recovery recovery) {
        var present = view.partitionsAt(feed, stamp);
        if (!lineage.hasEpoch()
                && present.entrySet().stream()
                        .anyMatch(each -> !each.getValue().isEmpty() && stamp > recovery.keptIn(each.getKey()))) {
            return true;
        }
        if (!view.followsLayouts()) {
            return false;
        }
        // An epoch vouches for a shard only as far back as the stream has had it without a break, as it has its home.
        BitSet vouched = new BitSet();
        if (lineage.hasEpoch()) {
            present.keySet().forEach(vouched::set);
        }
        List<Layout> layouts = feed.keptLayouts();
        for (int i = layouts.size() - 1; i > 0 && layouts.get(i).since() > recovery.stamp(); i--) {
            long end = layouts.get(i).since();
            if (end < stamp) {
                BitSet earlier = new BitSet();
                feed.markShards(layouts.get(i - 1), stream -> stream == view.stream() ? earlier : null);
                if (earlier.stream().anyMatch(shard -> !vouched.get(shard) && end > recovery.keptIn(shard))) {
                    return true;
                }
                earlier.set(view.homeIn(feed));
                vouched.and(earlier);
            }
        }
        return recovery.stamp() < feed.horizonOf(view.stream());
    }
}
