package braid.group;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.RecoveredRanges;
import braid.group.UncommittedWork.Abandoned;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.protocol.GroupProtocol.Kind;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a group is stopped: a restore or a forced recovery may have lost changes of its feed, and the group cannot show that
 * everyone who was given those will find out by a cursor. A stopped group serves nobody until an operator resumes or moves it.
 *
 * <p>A group with its own cursors never stops. Those are saved with the changes, and the next worker's read checks them.
 */
final class StopRule {
    private record Stop(Recovery loss, String reason) {}

    private final Catalog catalog;
    private final String name;
    private List<Recovery> recoveries = List.of();
    private Set<Recovery> losses = Set.of();

    StopRule(Catalog catalog, String name) {
        this.catalog = catalog;
        this.name = name;
    }

    boolean isStopped(GroupRecord group) {
        return stopOf(group) != null;
    }

    void requireNotStopped(@Nullable GroupRecord group) {
        Stop stop = group == null ? null : stopOf(group);
        if (stop != null) {
            boolean mayBeNew = catalog.recoveriesWithGroupsInDoubt().stream().anyMatch(this::mayHaveTakenBackTheRecord);
            throw new BraidException(
                    ErrorCode.CURSOR_UNSAFE,
                    ("Group '%s' is stopped, since it may have processed changes after %s that %s has given up: %s."
                                    + " Check its copy, then run 'braid group resume' or 'braid group seek'.%s")
                            .formatted(
                                    name,
                                    catalog.dates().timeOf(stop.loss.stamp()),
                                    stop.loss.isRestore()
                                            ? "a restore"
                                            : "the forced recovery of shard " + stop.loss.shard(),
                                    stop.reason,
                                    mayBeNew ? " New groups stop likewise until 'braid group accept-new'." : ""));
        }
    }

    /** Clears a group that has just been made of the losses so far, unless it may be one that they have taken. */
    GroupRecord created(GroupRecord group) {
        boolean mayBeLost = catalog.recoveriesWithGroupsInDoubt().stream().anyMatch(this::mayHaveTakenBackTheRecord);
        int cleared =
                mayBeLost ? catalog.recoveriesAccepted() : catalog.recoveries().size();
        return canStop(group) ? group.with(group.uncommitted().clearedOf(catalog.checksumOfRecovery(cleared))) : group;
    }

    /** Notes the first reader that is no worker, in a group that is not stopped. Earlier losses took nothing from that reader. */
    GroupRecord withOtherReaders(GroupRecord group) {
        UncommittedWork work = group.uncommitted();
        return group.kind() != Kind.CHECKPOINTS || work.hasOtherReaders()
                ? group
                : group.with(work.withOtherReaders().clearedOf(UncommittedWork.lastRecoveryIn(catalog)));
    }

    /** Lets a stopped group go on. */
    GroupRecord resumed(GroupRecord group) {
        return isStopped(group)
                ? group.with(group.uncommitted()
                        .resumedAfter(UncommittedWork.lastRecoveryIn(catalog), group.kind() == Kind.CHECKPOINTS))
                : group;
    }

    private @Nullable Stop stopOf(GroupRecord group) {
        Feed feed = catalog.feed(group.feed().id());
        if (losses().isEmpty() || !canStop(group) || feed == null) {
            return null;
        }
        UncommittedWork work = group.uncommitted();
        List<Recovery> uncleared = lossesAfter(work.clearedThrough());
        if (uncleared.isEmpty()) {
            return null;
        }
        boolean mayHaveGoneBack = uncleared.stream().anyMatch(this::mayHaveTakenBackTheRecord);
        Abandoned abandoned = work.abandoned();
        List<Recovery> sinceAbandoned = abandoned == null ? List.of() : lossesAfter(abandoned.lastRecovery());
        BitSet shards = new BitSet();
        feed.markShards(feed.layout(), RecoveredRanges.shardsEver(catalog), stream -> shards);
        for (Recovery loss : uncleared) {
            long kept = shards.stream()
                    .filter(loss::concerns)
                    .mapToLong(loss::keptIn)
                    .min()
                    .orElse(Recovery.SPARED);
            if (kept == Recovery.SPARED) {
                continue;
            }
            if (mayHaveGoneBack) {
                return new Stop(loss, "its own record of its workers may have been lost too");
            } else if (group.kind() == Kind.WHOLE_FEED || work.hasOtherReaders()) {
                return new Stop(loss, "it has readers that are not workers");
            } else if (abandoned != null && kept < abandoned.through() && sinceAbandoned.contains(loss)) {
                return new Stop(loss, "a worker dropped out without a last commit");
            } else if (reachedAHandOffAfter(
                    kept, group, feed, catalog.recoveries().indexOf(loss))) {
                return new Stop(loss, "a hand-off of partitions depends on them");
            }
        }
        return null;
    }

    /** Such a checkpoint would let another stream take over its partitions, although it is no longer known to be through with them. */
    private static boolean reachedAHandOffAfter(long kept, GroupRecord group, Feed feed, int recoveriesBefore) {
        long furthest = group.seats().stream()
                .filter(seat ->
                        seat.recoveries() <= recoveriesBefore && seat.lineage().hasEpoch())
                .mapToLong(seat -> seat.position().completeStamp())
                .max()
                .orElse(kept);
        return furthest > kept
                && feed.keptLayouts().stream()
                        .mapToLong(Layout::since)
                        .anyMatch(since -> kept < since && since <= furthest);
    }

    private List<Recovery> lossesAfter(int checksum) {
        return catalog.recoveries().stream()
                .skip(Math.max(0, catalog.recoveriesThrough(checksum)))
                .filter(losses()::contains)
                .toList();
    }

    /** Each request of a worker needs these, so they are decoded only when the recoveries change. */
    private Set<Recovery> losses() {
        if (!recoveries.equals(catalog.recoveries())) {
            recoveries = catalog.recoveries();
            losses = catalog.losses();
        }
        return losses;
    }

    private boolean mayHaveTakenBackTheRecord(Recovery recovery) {
        return losses().contains(recovery) && recovery.concerns(GroupRouter.shardOf(name, catalog.shards()));
    }

    private static boolean canStop(GroupRecord group) {
        return group.kind() == Kind.CHECKPOINTS || group.kind() == Kind.WHOLE_FEED;
    }
}
