package braid.group;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.RecoveredRanges;
import braid.group.UncommittedWork.Abandoned;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.KafkaDoubt;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.Kind;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a group is stopped: a restore or a forced recovery may have lost changes of its feed, and the group cannot show that
 * everyone who was given those will find out by a cursor. A stopped group serves nobody until an operator resumes or moves it.
 *
 * <p>Kafka's consumers, HTTP workers and readers that are no workers go back to their group's checkpoints without a word, so their groups
 * can never show that.
 *
 * <p>A loss in the group's own shard stops it wherever its feed lies. An older record need not be behind: it may be from before a seek
 * back or a drop, and a lost group is made anew from a start that has moved on since.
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
                    ("Group '%s' is stopped, since it may depend on what came after %s, which %s has given up: %s."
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
        int checksum = catalog.checksumOfRecovery(cleared);
        return switch (group.kind()) {
            case CHECKPOINTS, WHOLE_FEED, OWN_CURSORS ->
                group.with(group.uncommitted().clearedOf(checksum));
            case KAFKA -> GroupRecord.ofKafka(group.owner(), group.kafka().withKnownLoss(checksum));
        };
    }

    /**
     * Returns how many streams have {@link Grant#startInDoubt}. A worker with its own cursors needs the group's record only for a stream
     * that has none, and one that a resize has added since the loss begins at that resize in any case.
     */
    int streamsInDoubt(GroupRecord group) {
        Feed feed = catalog.feed(group.feed().id());
        if (group.kind() != Kind.OWN_CURSORS || losses().isEmpty() || feed == null) {
            return 0;
        }
        return lossesAfter(group.uncommitted().clearedThrough()).stream()
                .filter(this::mayHaveTakenBackTheRecord)
                .flatMap(loss -> feed.layouts().stream().filter(layout -> mayPrecede(layout, loss)))
                .mapToInt(Layout::streams)
                .max()
                .orElse(0);
    }

    private boolean mayPrecede(Layout layout, Recovery loss) {
        return loss.millis() == 0 || layout.version() == 0 || catalog.dates().millisOf(layout.since()) <= loss.millis();
    }

    /** Clears a Kafka group of the losses so far, which took nothing from it in the topics that it may yet add. */
    KafkaGroup cleared(KafkaGroup group) {
        return group.withKnownLoss(UncommittedWork.lastRecoveryIn(catalog));
    }

    /**
     * Notes the first reader that keeps no cursor, in a group that is not stopped. Earlier losses took nothing from that reader, but
     * may have from a worker that has not been heard since.
     */
    GroupRecord withOtherReaders(GroupRecord group) {
        UncommittedWork work = group.uncommitted();
        if (group.kind() != Kind.CHECKPOINTS || work.hasOtherReaders()) {
            return group;
        }
        int last = UncommittedWork.lastRecoveryIn(catalog);
        boolean allChecked = work.members().stream().allMatch(member -> member.lastRecovery() == last);
        return group.with(work.withOtherReaders().clearedOf(allChecked ? last : work.clearedThrough()));
    }

    /** Lets a stopped group go on, or ends the doubt about the start of one with its own cursors. */
    GroupRecord resumed(GroupRecord group) {
        if (group.kind() == Kind.OWN_CURSORS) {
            return group.with(group.uncommitted().clearedOf(UncommittedWork.lastRecoveryIn(catalog)));
        }
        if (!isStopped(group)) {
            return group;
        }
        return group.kind() == Kind.KAFKA
                ? GroupRecord.ofKafka(group.owner(), cleared(doubted(group.kafka())))
                : group.with(group.uncommitted()
                        .resumedAfter(UncommittedWork.lastRecoveryIn(catalog), group.kind() == Kind.CHECKPOINTS));
    }

    private KafkaGroup doubted(KafkaGroup group) {
        long lostAfter = lossesAfter(group.knownLoss()).stream()
                .mapToLong(loss -> loss.keptIn(GroupRouter.shardOf(name, catalog.foundingShards())))
                .reduce(group.lostAfter(KafkaDoubt.OPEN), Math::min);
        return lostAfter == Recovery.SPARED ? group : group.with(new KafkaDoubt(lostAfter, KafkaDoubt.OPEN));
    }

    private @Nullable Stop stopOf(GroupRecord group) {
        Feed feed = catalog.feed(group.feed().id());
        boolean isKafka = group.kind() == Kind.KAFKA;
        if (losses().isEmpty() || group.kind() == Kind.OWN_CURSORS || (feed == null && !isKafka)) {
            return null;
        }
        UncommittedWork work = group.uncommitted();
        List<Recovery> uncleared = lossesAfter(isKafka ? group.kafka().knownLoss() : work.clearedThrough());
        if (uncleared.isEmpty()) {
            return null;
        }
        for (Recovery loss : uncleared) {
            if (mayHaveTakenBackTheRecord(loss)) {
                return new Stop(loss, "its own record may have gone back, so repeat any later seek or drop");
            }
        }
        Abandoned abandoned = work.abandoned();
        List<Recovery> sinceAbandoned = abandoned == null ? List.of() : lossesAfter(abandoned.lastRecovery());
        BitSet shards = new BitSet();
        (feed != null ? Stream.of(feed) : topicsOf(group))
                .forEach(each -> each.markShards(each.layout(), RecoveredRanges.shardsEver(catalog), stream -> shards));
        for (Recovery loss : uncleared) {
            long kept = shards.stream()
                    .filter(loss::concerns)
                    .mapToLong(loss::keptIn)
                    .min()
                    .orElse(Recovery.SPARED);
            if (kept == Recovery.SPARED) {
                continue;
            }
            if (feed == null || group.kind() == Kind.WHOLE_FEED || work.hasOtherReaders()) {
                return new Stop(loss, "its readers cannot show how far they had come");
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
        return losses().contains(recovery) && recovery.concerns(GroupRouter.shardOf(name, catalog.foundingShards()));
    }

    private Stream<Feed> topicsOf(GroupRecord group) {
        return Stream.concat(group.kafka().begun().stream(), group.summary(name).feeds().stream())
                .distinct()
                .flatMap(topic -> Stream.ofNullable(catalog.feed(topic)));
    }
}
