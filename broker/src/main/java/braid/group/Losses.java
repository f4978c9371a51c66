package braid.group;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Lineage;
import braid.model.LogPoint;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.Advance;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.JoinedAfter;
import braid.protocol.GroupProtocol.LogEnd;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Sync;
import braid.shard.Shard;
import braid.shard.ShardProtocol.ClosePast;
import braid.shard.loss.LossJudge;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers that may have processed changes which a restore or a forced recovery gave up. Their group's
 * checkpoints cannot show that, if they went back too.
 */
final class Losses {
    private final Catalog catalog;
    private final LossJudge judge;
    private final NodeContext context;

    Losses(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
        this.judge = new LossJudge(catalog, context.leaders());
    }

    static LogEnd logEndOf(Shard shard) {
        return new LogEnd(shard.closedStamp(), shard.marks().epochAt(shard.closedStamp()));
    }

    /** Returns {@link GroupTicket#lostAfter}. The names of lost groups are gone with them, so any may be one. */
    static long groupsLostAfter(Shard shard, Catalog catalog) {
        return catalog.recoveriesWithGroupsInDoubt().stream()
                .filter(recovery -> recovery.concerns(shard.id()))
                .mapToLong(recovery -> recovery.keptIn(shard.id()))
                .min()
                .orElse(GroupTicket.NOTHING_LOST);
    }

    /**
     * Completes once a feed's shards stamp above a new group's own. If the group is lost, all later writes are then above
     * {@link #groupsLostAfter}, whatever the clocks show. A group that is made anew after a given stamp needs no such bound.
     */
    CompletableFuture<?> closeFeed(Shard shard, Feed feed) {
        return context.leaders().acrossMoves(map -> {
            BitSet shards = new BitSet();
            feed.markShards(feed.layout(), map.now(), stream -> shards);
            return Futures.all(shards.stream()
                    .filter(other -> other != shard.id())
                    .mapToObj(other -> context.leaders().call(new ClosePast(other, shard.closedStamp())))
                    .toList());
        });
    }

    CompletableFuture<Void> check(List<Cursor> given) {
        require(given.size() <= Limits.STREAMS, "At most %d cursors can be given.", Limits.STREAMS);
        return judge.confirmAll(given);
    }

    /** Fails with {@code CURSOR_UNSAFE} for such a worker. It asks nobody while there is no sign of a loss. */
    CompletableFuture<Void> check(Coordinator coordinator, Sync sync) {
        Shard shard = coordinator.shard;
        boolean isMember = coordinator.sessions.has(sync.member());
        if (sync.known() instanceof JoinedAfter joined) {
            CompletableFuture<Void> sameHistory =
                    isMember && !seemsLost(shard, joined.logEnd()) ? completedFuture(null) : checkJoin(shard, joined);
            return sameHistory
                    .thenRun(() -> requireNoRecovery(shard, joined.recoveries()))
                    .thenCompose(none -> checkFirstCommit(coordinator, sync, joined))
                    .thenCompose(sound -> check(oldCursorsToBeDropped(coordinator, sync)));
        }
        LogEnd known = (LogEnd) sync.known();
        List<Cursor> done = sync.reports().stream()
                .map(Report::done)
                .filter(Objects::nonNull)
                .toList();
        // Any start of all replicas may be a restore, from a backup that was taken after the last answer.
        boolean mayHaveGoneBack = known.stamp() <= shard.marks().coldStartAfter()
                || known.stamp() > shard.closedStamp()
                || shard.marks().epochAt(known.stamp()) != known.epoch();
        if (coordinator.register.stored() == null) {
            return shard.close(Stamps.NONE)
                    .thenCompose(closed -> hasKept(shard, known)
                            ? check(done)
                            : CompletableFuture.failedFuture(groupIsLost(sync.group())));
        }
        return mayHaveGoneBack || !oldCursorsToBeDropped(coordinator, sync).isEmpty()
                ? check(done)
                : completedFuture(null);
    }

    /** Reads check the cursors of the streams that a worker holds. It is about to drop the others, which may predate a recovery. */
    private List<Cursor> oldCursorsToBeDropped(Coordinator coordinator, Sync sync) {
        int recoveries = catalog.recoveries().size();
        return sync.reports().stream()
                .filter(report -> report.done() != null && report.done().recoveries() != recoveries)
                .filter(report -> !isHeld(coordinator, sync.member(), report))
                .map(report -> Objects.requireNonNull(report.done()))
                .toList();
    }

    private static boolean isHeld(Coordinator coordinator, long member, Report report) {
        GroupRecord group = coordinator.register.stored();
        return group != null
                && coordinator.sessions.has(member)
                && report.stream() >= 0
                && report.stream() < group.seats().size()
                && Reports.isHeld(group, member, report);
    }

    /** A group that is missing may have been lost, which the cursors that its consumer commits can show. */
    CompletableFuture<Void> checkCommitWithoutGroup(Shard shard, Advance advance) {
        return check(advance.done()).thenRun(() -> {
            if (advance.done().stream().anyMatch(done -> catalog.wasRecoveredSince(done.recoveries(), shard.id()))) {
                throw groupIsLost(advance.group());
            }
        });
    }

    /**
     * A worker that is fenced joins anew, and so forgets in which history it was. That may be one with a recovery of which
     * this node has yet to hear, or one that is lost.
     */
    private CompletableFuture<Void> checkJoin(Shard shard, JoinedAfter joined) {
        LogEnd logEnd = joined.logEnd();
        return catalog.refresh()
                .handle((fresh, down) -> down == null)
                .thenCombine(shard.close(Stamps.NONE), (fresh, closed) -> {
                    boolean isLost = logEnd != null
                            && (!hasKept(shard, logEnd) || (fresh && catalog.recoveriesThrough(joined.checksum()) < 0));
                    if (isLost) {
                        throw workerIsUnsafe();
                    }
                    return null;
                });
    }

    /** If all replicas have restarted since a worker joined, its commit may be of a page that was read before a restore. */
    private CompletableFuture<Void> checkFirstCommit(Coordinator coordinator, Sync sync, JoinedAfter joined) {
        GroupRecord group = coordinator.register.stored();
        Sessions sessions = coordinator.sessions;
        if (group == null || (sessions.has(sync.member()) && !sessions.isUnchecked(sync.member()))) {
            return completedFuture(null);
        }
        LogEnd logEnd = joined.logEnd();
        List<Cursor> doubted = sync.reports().stream()
                .filter(report -> (logEnd == null ? report.epoch() : logEnd.stamp())
                        <= coordinator.shard.marks().coldStartAfter())
                .map(Report::done)
                .filter(done -> done != null && !isCheckpoint(done, group))
                .toList();
        return doubted.isEmpty()
                ? completedFuture(null)
                : check(doubted).thenRun(() -> sessions.onChecked(sync.member()));
    }

    private static boolean isCheckpoint(Cursor cursor, GroupRecord group) {
        int seat = group.seatOf(cursor);
        return seat >= 0 && seat < group.seats().size() && cursor.equals(group.checkpoint(seat));
    }

    private void requireNoRecovery(Shard shard, int known) {
        if (catalog.wasRecoveredSince(known, shard.id())) {
            throw workerIsUnsafe();
        }
    }

    /** A member that the disks had before a rollback shows it by the point of its last commit. */
    private static boolean seemsLost(Shard shard, @Nullable LogEnd point) {
        return point != null
                && (point.stamp() > shard.closedStamp()
                        || Lineage.conflict(point.epoch(), shard.marks().epochAt(point.stamp())));
    }

    private boolean hasKept(Shard shard, LogEnd logEnd) {
        return LossJudge.has(shard, new LogPoint(logEnd.stamp(), logEnd.epoch()), catalog);
    }

    private static BraidException groupIsLost(String group) {
        return new BraidException(
                ErrorCode.CURSOR_UNSAFE,
                "Group '%s' is gone, and a restore or a forced recovery has followed this cursor. Check your copy, then start the group anew."
                        .formatted(group));
    }

    private static BraidException workerIsUnsafe() {
        return new BraidException(
                ErrorCode.CURSOR_UNSAFE,
                "Since this worker joined, a restore or a forced recovery may have taken back its group's checkpoints,"
                        + " and changes that it has processed. Check your copy, then join anew.");
    }
}
