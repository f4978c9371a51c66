package braid.shard.loss;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.HandOffIndexes;
import braid.catalog.RecoveredRanges;
import braid.catalog.Schema;
import braid.catalog.ShardNews;
import braid.catalog.ShardNumbers;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.Lineage;
import braid.model.LogPoint;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.View;
import braid.peer.Leaders;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.CheckSaved;
import braid.protocol.WriteProtocol.RecoverySpan;
import braid.protocol.WriteProtocol.SavedChecked;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.shard.LogMarks;
import braid.shard.Shard;
import braid.shard.ShardProtocol.ClosePast;
import braid.shard.ShardProtocol.Epoch;
import braid.shard.ShardProtocol.FindRestart;
import braid.shard.ShardProtocol.ReadEpoch;
import braid.shard.ShardProtocol.ReadSessionStart;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.shard.move.MoveProtocol;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says whether what a client has written or read has survived the cluster's restores and forced recoveries.
 *
 * <p>It goes by two kinds of evidence, neither of which a lost history can share with the present one:
 *
 * <ul>
 *   <li>A {@link LogPoint}, or a cursor, which sums the points of its shards. The shards' logs have it or not, so the verdict is
 *       exact. Prefer it.
 *   <li>The {@linkplain Catalog#checksumOfRecovery checksum} of the last recovery that a client knew of. That is for clients
 *       that can keep no position. Every later recovery of a shard counts as a loss there.
 * </ul>
 *
 * <p>An instance listens to the catalog for good, so make one for each service, not for each question. Owned by the node's loop.
 */
public final class LossJudge {
    private final Catalog catalog;
    private final Leaders leaders;
    private final HandOffIndexes handOffs;
    private final IntConsumer onRollback;

    public LossJudge(Catalog catalog, Leaders leaders) {
        this(catalog, leaders, recoveries -> {});
    }

    /** {@code onRollback} is given the number of recoveries on record when a cursor shows a loss that none of them explains. */
    public LossJudge(Catalog catalog, Leaders leaders, IntConsumer onRollback) {
        this.onRollback = onRollback;
        this.catalog = catalog;
        this.leaders = leaders;
        this.handOffs = new HandOffIndexes(catalog);
    }

    /** Returns the last point that a replica has applied. */
    public static LogPoint endOf(Shard shard) {
        return new LogPoint(shard.closedStamp(), shard.marks().epochAt(shard.closedStamp()));
    }

    /**
     * Returns whether a replica's log has a point. A replica that is merely behind lacks it too, so false proves a loss only from a
     * leader that has {@linkplain Shard#close committed an entry} since it was asked.
     */
    public static boolean has(Shard shard, LogPoint point, Catalog catalog) {
        return point.stamp() <= shard.closedStamp()
                && matches(shard.id(), point, shard.marks().epochAt(point.stamp()), catalog);
    }

    /** Asks a shard's leader whether its log still has a point, and so all before it. Fails with a retry hint while there is no leader. */
    public CompletableFuture<Boolean> survived(int shard, LogPoint point) {
        return falseIfUnsafe(leaders.call(new ReadEpoch(shard, point.stamp(), point.stamp()))
                .thenApply(found -> matches(shard, point, found.id(), catalog)));
    }

    /** Answers a writer that has left a shard. */
    public CompletableFuture<SavedChecked> checkSaved(CheckSaved check, ShardNews news) {
        int shard = check.shard();
        if (shard < 0) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "There is no shard " + shard + ".");
        }
        RecoverySpan between = check.between();
        int known = between == null ? -1 : catalog.recoveriesThrough(between.after());
        SavedChecked kept = new SavedChecked(check.point());
        if (between != null
                && known >= 0
                && catalog.recoveriesThrough(between.through()) >= 0
                && !catalog.wasRecoveredSince(known, shard)
                && !catalog.wasRecoveredSince(known, Catalog.SHARD)) {
            return completedFuture(kept);
        }
        return news.isGone(shard)
                .thenCompose(isGone -> isGone
                        ? completedFuture(
                                wasRetiredWith(shard, check.point(), known) ? kept : new SavedChecked(LogPoint.START))
                        : leaders.call(new MoveProtocol.FindKept(shard, check.point())));
    }

    /** Retention is no loss. */
    private boolean wasRetiredWith(int shard, LogPoint point, int knownRecoveries) {
        return ShardNumbers.of(catalog).isRetired(shard)
                && catalog.recoveries().stream()
                        .skip(Math.max(0, knownRecoveries))
                        .allMatch(recovery -> point.stamp() <= recovery.keptIn(shard));
    }

    /** Asks whether the shards still have all that the reader of a cursor may have seen. */
    public CompletableFuture<Boolean> survived(Cursor cursor) {
        return falseIfUnsafe(confirmAll(List.of(cursor)).thenApply(sound -> true));
    }

    /** Returns whether the recovery with a checksum is any other than the catalog's first so many. */
    static boolean isNews(int checksum, int known, Catalog catalog) {
        int through = catalog.recoveriesThrough(checksum);
        return through < 0 || through > known;
    }

    /** Returns how many recoveries there are up to the last that may have lost changes. One of the catalog alone loses none. */
    public static int recoveriesThroughLastLoss(List<Catalog.Recovery> recoveries) {
        int count = recoveries.size();
        while (count > 0 && !recoveries.get(count - 1).concernsAnyShard()) {
            count--;
        }
        return count;
    }

    /** Returns 16 bits of the last recovery's checksum, for a client that has no room for more. */
    public static char tagOf(Catalog catalog) {
        return (char) catalog.checksumOfRecovery(catalog.recoveries().size());
    }

    /** Returns how many recoveries there are up to the one with a tag. A tag of a lost history vouches for none. */
    public static int recoveriesThroughTag(char tag, Catalog catalog) {
        int count = catalog.recoveries().size();
        while (count > 0 && (char) catalog.checksumOfRecovery(count) != tag) {
            count--;
        }
        return count;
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
    public void requireOutsideRecoveries(Feed feed, View view, Position position, Lineage lineage) {
        List<Catalog.Recovery> all = catalog.recoveriesOfChanges();
        ShardMap map = catalog.shardMap();
        if (lineage.recoveries() > all.size()) {
            throw unsafe(position.stamp(), catalog); // The catalog itself has gone back.
        }
        for (Catalog.Recovery recovery : all.subList(lineage.recoveries(), all.size())) {
            // A restore of all shards changes the epoch of every stream.
            boolean ofAll = recovery.isRestore()
                    && map.now().shards().stream()
                            .allMatch(shard -> shard >= recovery.restored().size() || recovery.concerns(shard));
            if (position.stamp() > recovery.stamp()
                    && (hasLeftALoss(feed, map, view, position.stamp(), recovery)
                            || (!(ofAll && lineage.hasEpoch())
                                    && (mayHaveLost(feed, map, view, position.stamp(), lineage, recovery)
                                            || hasJustGainedALoss(feed, map, view, position, recovery))))) {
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

    /**
     * Returns the lineage with which a reader from the earliest change reads on. If the stamp of its start was lost, the present logs
     * may have given up changes at that stamp which the lost ones had not. So nothing more is left out for it: it gets all that
     * follows its position, or is told of a trim.
     */
    public Lineage withoutLostStart(Lineage lineage, Position position) {
        boolean isLost = lineage.earliestAt() > Stamps.NONE
                && position.stamp() > Stamps.NONE
                && catalog.recoveriesOfChanges().stream()
                        .skip(Math.max(0, lineage.recoveries()))
                        .anyMatch(recovery -> recovery.concernsAnyShard() && recovery.stamp() < lineage.earliestAt());
        return isLost ? new Lineage(lineage.recoveries(), lineage.leaderEpoch(), Stamps.NONE) : lineage;
    }

    /** Asks the shards' leaders whether a position lies in their history. A mismatch may only show an unknown move. */
    public CompletableFuture<Void> confirm(View view, Position position, Lineage lineage) {
        Consumer<Set<Integer>> onLost = shards -> reportUnlessExplained(position, lineage, shards);
        return ask(view, position, lineage, view.followsLayouts() ? shards -> {} : onLost)
                .exceptionallyCompose(
                        error -> view.followsLayouts() && Futures.isRefusal(error, ErrorCode.CURSOR_UNSAFE)
                                ? catalog.refresh().thenCompose(fresh -> ask(view, position, lineage, onLost))
                                : CompletableFuture.failedFuture(error));
    }

    /** A backup that is restored twice gives two histories with equally many records, which only their times tell apart. */
    private void reportUnlessExplained(Position position, Lineage lineage, Set<Integer> shards) {
        List<Catalog.Recovery> all = catalog.recoveries();
        long millis = catalog.dates().millisOf(position.stamp());
        if (all.size() == lineage.recoveries() && all.stream().allMatch(recovery -> recovery.millis() <= millis)) {
            var unused = mayHaveGoneBack(shards).thenAccept(isPossible -> {
                if (isPossible) {
                    onRollback.accept(all.size());
                }
            });
        }
    }

    /** Anybody can make a cursor up. But a log goes back only when its replicas start from their disks, as the catalog's do with all. */
    private CompletableFuture<Boolean> mayHaveGoneBack(Set<Integer> shards) {
        if (AdoptedVersion.in(catalog) < 9) {
            return completedFuture(true);
        }
        return Futures.all(Stream.concat(Stream.of(Catalog.SHARD), shards.stream())
                        .map(shard -> leaders.call(new FindRestart(shard)))
                        .toList())
                .handle((restarts, unanswered) ->
                        unanswered != null || restarts.stream().anyMatch(last -> last.stamp() != Stamps.NONE));
    }

    private CompletableFuture<Void> ask(View view, Position position, Lineage lineage, Consumer<Set<Integer>> onLost) {
        long stamp = position.stamp();
        long closed = lineage.hasEpoch() ? stamp : Stamps.NONE;
        return catalog.requireFeed(view.feed())
                .thenCompose(feed -> leaders.acrossMoves(map -> {
                    SortedMap<Integer, PartitionSet> parts = view.partitionsAt(feed, map, stamp);
                    if ((view.followsLayouts() && feed.oldestKept() > 0 && stamp <= feed.horizonOf(view.stream()))
                            || parts.keySet().stream().anyMatch(shard -> map.standsIn(shard, stamp))) {
                        // The layout or a shard is gone, with all of its changes, so the epoch cannot be checked.
                        requireOutsideRecoveries(feed, view, position, lineage.withEpoch(Lineage.UNKNOWN_EPOCH));
                        return completedFuture(null);
                    }
                    return Futures.all(parts.entrySet().stream()
                                    .map(part -> leaders.call(new MoveProtocol.ReadCursorEpoch(
                                            part.getKey(),
                                            stamp,
                                            part.getValue().isEmpty()
                                                    ? closed
                                                    : Math.max(closed, lineage.earliestAt()))))
                                    .toList())
                            .whenComplete((epochs, error) -> {
                                if (error != null && Futures.isRefusal(error, ErrorCode.CURSOR_UNSAFE)) {
                                    onLost.accept(parts.keySet());
                                }
                            })
                            .thenAccept(epochs -> {
                                int sum = Lineage.sum(
                                        epochs.stream().mapToInt(Epoch::id).toArray());
                                if (Lineage.conflict(
                                        view.epochAt(handOffs.of(feed), position, sum), lineage.leaderEpoch())) {
                                    onLost.accept(parts.keySet());
                                    throw unsafe(stamp, catalog);
                                }
                                if (sum == Lineage.UNKNOWN_EPOCH) {
                                    requireOutsideRecoveries(feed, view, position, lineage.withEpoch(sum));
                                    if (lineage.hasEpoch()) {
                                        throw tooOld(stamp);
                                    }
                                }
                            });
                }));
    }

    /**
     * A stream that has passed a hand-off goes on from where its givers were. Until it has read any further, its epoch says nothing of the
     * shards that it has gained.
     */
    private static boolean hasJustGainedALoss(
            Feed feed, ShardMap map, View view, Position position, Catalog.Recovery recovery) {
        long stamp = position.stamp();
        if (!view.followsLayouts() || !position.equals(Position.passed(stamp))) {
            return false;
        }
        var before = view.partitionsAt(feed, map, stamp);
        return view.partitionsAt(feed, map, stamp + 1).keySet().stream()
                .anyMatch(shard -> !before.containsKey(shard) && stamp > recovery.keptIn(shard));
    }

    /** An epoch says nothing of the shards that ended before its stamp. */
    private static boolean hasLeftALoss(Feed feed, ShardMap map, View view, long stamp, Catalog.Recovery recovery) {
        for (ShardRange range : map.ranges()) {
            long kept = recovery.keptIn(range.shard());
            if (kept < range.until()
                    && range.until() < stamp
                    && LongStream.concat(
                                    LongStream.of(range.until()),
                                    feed.keptLayouts().stream().mapToLong(Layout::since))
                            .filter(end -> end > kept && end <= range.until())
                            .anyMatch(end -> feed.partitionsOf(view.stream(), view.layoutAt(feed, end), map)
                                    .containsKey(range.shard()))) {
                return true;
            }
        }
        // Which slots a retired shard had is forgotten.
        return (recovery.isRestore() || (recovery.shard() != Catalog.SHARD && map.range(recovery.shard()) == null))
                && view.partitionsAt(feed, map, recovery.stamp()).keySet().stream()
                        .anyMatch(shard -> map.standsIn(shard, recovery.stamp()));
    }

    private static boolean mayHaveLost(
            Feed feed, ShardMap map, View view, long stamp, Lineage lineage, Catalog.Recovery recovery) {
        var present = view.partitionsAt(feed, map, stamp);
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
                feed.markShards(layouts.get(i - 1), map.at(end), stream -> stream == view.stream() ? earlier : null);
                if (earlier.stream().anyMatch(shard -> !vouched.get(shard) && end > recovery.keptIn(shard))) {
                    return true;
                }
                earlier.set(view.homeIn(feed, map.at(end)));
                vouched.and(earlier);
            }
        }
        return recovery.stamp() < feed.horizonOf(view.stream());
    }

    /** A point without an epoch is safe only below every recovery. One whose epoch the log has forgotten may have been rolled back. */
    private static boolean matches(int shard, LogPoint point, int epochInLog, Catalog catalog) {
        if (point.epoch() != Lineage.UNKNOWN_EPOCH) {
            return point.epoch() == epochInLog;
        }
        return catalog.recoveries().stream().allMatch(recovery -> point.stamp() <= recovery.keptIn(shard));
    }

    private static CompletableFuture<Boolean> falseIfUnsafe(CompletableFuture<Boolean> verdict) {
        return verdict.exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)
                ? completedFuture(false)
                : CompletableFuture.failedFuture(failure));
    }

    private BraidException tooOld(long stamp) {
        return new BraidException(
                ErrorCode.CURSOR_UNSAFE,
                "Cannot read on from %s: a shard has had too many leaders since to rule out that its disks were rolled back. If they never were, read from that time."
                        .formatted(catalog.dates().timeOf(stamp)));
    }

    /** Returns the refusal for a cursor whose history is not the shards'. */
    private static BraidException unsafe(long stamp, Catalog catalog) {
        return new BraidException(
                ErrorCode.CURSOR_UNSAFE,
                "Cannot read on from %s: a restore or a forced recovery has given up changes before it, which this reader may have seen. Check your copy, then read from an earlier cursor or time."
                        .formatted(catalog.dates().timeOf(stamp)));
    }

    public static void serve(Shards shards, Catalog catalog) {
        shards.serve(
                ReadSessionStart.class,
                (shard, read) -> completedFuture(new SessionOpened(
                        shard.closedStamp(),
                        shard.tenure().now(),
                        shard.sessions().forgottenThrough(),
                        catalog.checksumOfRecovery(catalog.recoveries().size()),
                        beginningOf(shard.id(), catalog),
                        shards.context.config().tuning().moves().endedStayMicros())));
        shards.serve(
                ClosePast.class,
                (shard, close) -> closedUnlessAt(shard, close.stamp() + 1, close.stamp() + 1)
                        .thenApply(closed -> {
                            shard.span().requireReaching(close.stamp() + 1);
                            return epochAt(shard, close.stamp());
                        }));
        shards.serve(
                MoveProtocol.FindKept.class,
                (shard, find) -> closedUnlessAt(shard, find.point().stamp(), Stamps.NONE)
                        .thenApply(closed ->
                                new SavedChecked(has(shard, find.point(), catalog) ? find.point() : endOf(shard))));
        shards.serve(FindRestart.class, (shard, find) -> {
            LogMarks.Restart partial = shard.marks().partialRestart();
            return completedFuture(new Stamped(partial == null ? shard.marks().coldStartAfter() : partial.after()));
        });
        shards.serve(ReadEpoch.class, (shard, read) -> readEpoch(shard, read.stamp(), read.claimed(), catalog));
        shards.serve(MoveProtocol.ReadCursorEpoch.class, (shard, read) -> {
            CompletableFuture<Epoch> epoch = readEpoch(shard, read.stamp(), read.claimed(), catalog);
            return epoch.handle((found, unsafe) -> read.stamp() > shard.span().end())
                    .thenCompose(hasMoved -> hasMoved
                            ? CompletableFuture.failedFuture(shard.span().moved())
                            : epoch);
        });
    }

    /** A reader's stamp must never become an entry's, so this entry only shows where the log ends now. */
    private static CompletableFuture<Epoch> readEpoch(Shard shard, long stamp, long claimed, Catalog catalog) {
        return closedUnlessAt(shard, claimed, Stamps.NONE).thenApply(closed -> {
            if (closed < claimed) {
                throw unsafe(stamp, catalog);
            }
            return epochAt(shard, stamp);
        });
    }

    /**
     * Returns the refusal for a batch whose sender may have lost writes in the shard, or null. Ask the leader's replica, when the
     * batch gets its place in the log.
     */
    public static @Nullable BraidException refusalOf(Batch batch, Shard shard, Catalog catalog) {
        LogPoint follows = batch.follows();
        if (follows != null && !has(shard, follows, catalog)) {
            return new BraidException(
                    ErrorCode.WRITER_FORGOTTEN,
                    "Shard %d was restored or recovered by force, and may have lost writes that it had acknowledged to this writer."
                            .formatted(batch.shard()));
        }
        if (hasOtherAncestry(batch, catalog)) {
            return new BraidException(
                    ErrorCode.FENCED, "The shards before shard " + shard.id() + " may have lost writes.");
        }
        if (batch.recoveries() == Batch.ANY_RECOVERIES) {
            return null;
        }
        if (Batch.isPermanent(batch.session())) {
            // It may be a late copy of a part that was acknowledged and then lost, which would now follow newer writes.
            int intake = (int) (batch.session() - Batch.permanentSession(0));
            return catalog.wasRecoveredSince(batch.recoveries(), batch.shard())
                            || catalog.wasRecoveredSince(batch.recoveries(), intake)
                    ? new BraidException(
                            ErrorCode.FENCED, "The intake of shard " + intake + " has not heard of a recovery.")
                    : null;
        }
        // The stamps are for the ids of earlier releases, which do not say which recoveries they have counted.
        boolean isFromBefore = catalog.wasRecoveredSince(knownTo(batch, catalog), batch.shard())
                || followsRecoveredShard(batch, catalog)
                || batch.since() < shard.eras().last().stamp()
                || catalog.wasRestoredAfter(batch.since(), batch.shard());
        return isFromBefore
                ? new BraidException(
                        ErrorCode.WRITER_FORGOTTEN,
                        "Shard %d was restored or recovered by force since this writer began, and may have lost some of its writes. Check them, and make a new writer."
                                .formatted(batch.shard()))
                : null;
    }

    private static long beginningOf(int shard, Catalog catalog) {
        ShardRange range = catalog.shardMap().range(shard);
        return range == null ? Stamps.NONE : range.since();
    }

    private static boolean hasOtherAncestry(Batch batch, Catalog catalog) {
        ShardRange range = batch.ancestry() == Batch.ANY_ANCESTRY
                ? null
                : catalog.shardMap().range(batch.shard());
        return range != null
                && batch.ancestry()
                        != Batch.ancestryOf(
                                range.since(),
                                catalog.checksumOfRecovery(catalog.recoveries().size()));
    }

    private static boolean followsRecoveredShard(Batch batch, Catalog catalog) {
        ShardRange own = catalog.shardMap().range(batch.shard());
        if (batch.recoveries() >= catalog.recoveries().size() || own == null || own.since() == Stamps.NONE) {
            return false;
        }
        BitSet earlier = new BitSet();
        RecoveredRanges.shardsEver(catalog).forEachIn(own.from(), own.to(), (shard, from, to) -> earlier.set(shard));
        return earlier.get(0, batch.shard()).stream()
                .anyMatch(ended -> catalog.wasRecoveredSince(knownTo(batch, catalog), ended));
    }

    /**
     * The HTTP writers of release 0.3.0 count no recoveries. Of that release's recoveries, which alone have a ticket and are no
     * restore, they are taken to know those whose kept logs ended before they began.
     */
    private static int knownTo(Batch batch, Catalog catalog) {
        if (batch.recoveries() != 0) {
            return batch.recoveries();
        }
        int known = 0;
        for (Catalog.Recovery recovery : catalog.recoveries()) {
            Schema.Forced forced = catalog.get(Schema.RECOVERY, known);
            if (forced == null
                    || forced.ticket() == 0
                    || recovery.isRestore()
                    || (recovery.concerns(batch.shard()) && recovery.stamp() >= batch.since())) {
                break;
            }
            known++;
        }
        return known;
    }

    private static CompletableFuture<Long> closedUnlessAt(Shard shard, long enough, long stamp) {
        return shard.closedStamp() >= enough ? completedFuture(shard.closedStamp()) : shard.close(stamp);
    }

    private static Epoch epochAt(Shard shard, long stamp) {
        return new Epoch((int) shard.marks().epochs.at(stamp).value());
    }
}
