package braid.group;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.fanout.CursorCheck;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.JoinedAfter;
import braid.protocol.GroupProtocol.LogEnd;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Sync;
import braid.shard.Shard;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the workers that may have processed changes which a restore or a forced recovery gave up. Their group's
 * checkpoints cannot show that, if they went back too.
 */
final class Losses {
    private final Catalog catalog;
    private final CursorCheck cursors;

    Losses(NodeContext context) {
        this.catalog = context.catalog();
        this.cursors = new CursorCheck(catalog, context.leaders());
    }

    static LogEnd logEndOf(Shard shard) {
        return new LogEnd(shard.closedStamp(), shard.marks().epochAt(shard.closedStamp()));
    }

    /**
     * Returns {@link GroupTicket#lostAfter}. The names of lost groups are gone with them, so any may be one. That ends with the
     * retention, when every change from before the recovery has expired.
     */
    static long groupsLostAfter(Shard shard, Catalog catalog) {
        long now = catalog.dates().millisOf(shard.nextStamp());
        return catalog.recoveries().stream()
                .filter(recovery -> recovery.concerns(shard.id()))
                .filter(recovery -> recovery.millis() > 0 && now - recovery.millis() < catalog.retentionMillis())
                .mapToLong(recovery -> recovery.keptIn(shard.id()))
                .min()
                .orElse(GroupTicket.NOTHING_LOST);
    }

    CompletableFuture<Void> check(List<Cursor> given) {
        require(given.size() <= Limits.STREAMS, "At most %d cursors can be given.", Limits.STREAMS);
        return cursors.confirmAll(given);
    }

    /** Fails with {@code CURSOR_UNSAFE} for such a worker. It asks nobody while there is no sign of a loss. */
    CompletableFuture<Void> check(Coordinator coordinator, Sync sync) {
        Shard shard = coordinator.shard;
        boolean isMember = coordinator.sessions.has(sync.member());
        if (sync.known() instanceof JoinedAfter joined) {
            // One that is fenced joins anew, and would then count a recovery of which this node has yet to hear.
            CompletableFuture<Boolean> current =
                    isMember ? completedFuture(false) : catalog.refresh().handle((fresh, down) -> down == null);
            return current.thenAccept(fresh ->
                            requireNoRecovery(shard, fresh && isOfLostHistory(joined) ? 0 : joined.recoveries()))
                    .thenCompose(none -> checkFirstCommit(coordinator, sync));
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
        // A member's readers check its cursors. One that is fenced is about to drop them.
        boolean dropsOldCursors = !isMember
                && done.stream()
                        .anyMatch(cursor ->
                                cursor.recoveries() != catalog.recoveries().size());
        return mayHaveGoneBack || dropsOldCursors ? check(done) : completedFuture(null);
    }

    /** Under a grant from before all replicas restarted, a commit may be of a page that was read before a restore. */
    private CompletableFuture<Void> checkFirstCommit(Coordinator coordinator, Sync sync) {
        GroupRecord group = coordinator.register.stored();
        if (group == null || !coordinator.sessions.isUnchecked(sync.member())) {
            return completedFuture(null);
        }
        Edits.checkReports(group, sync);
        List<Cursor> doubted = sync.reports().stream()
                .filter(report -> report.epoch() <= coordinator.shard.marks().coldStartAfter())
                .map(Report::done)
                .filter(done -> done != null && !done.equals(group.checkpoint(done.stream())))
                .toList();
        return doubted.isEmpty()
                ? completedFuture(null)
                : check(doubted).thenRun(() -> coordinator.sessions.onChecked(sync.member()));
    }

    /** Returns whether a worker has counted recoveries that a current copy of the catalog does not have. */
    private boolean isOfLostHistory(JoinedAfter joined) {
        int count = joined.recoveries();
        return count > 0
                && count != JoinedAfter.UNKNOWN
                && (count > catalog.recoveries().size() || !joined.fits(catalog.checksumOfRecovery(count)));
    }

    private void requireNoRecovery(Shard shard, int known) {
        if (catalog.wasRecoveredSince(known, shard.id())) {
            throw new BraidException(
                    ErrorCode.CURSOR_UNSAFE,
                    "Since this worker joined, a restore or a forced recovery may have taken back its group's checkpoints,"
                            + " and changes that it has processed. Check your copy, then join anew.");
        }
    }
}
