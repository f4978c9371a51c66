package braid.group;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.OffsetBases;
import braid.catalog.RecoveredRanges;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.GroupProtocol.Notice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which Kafka groups of a shard must be told of a restore or a forced recovery. A fetch is refused at a lost offset,
 * but a member forgets its offsets when it joins, and its group's may lie before the loss. So the join is refused instead.
 */
final class KafkaLosses {
    private final Catalog catalog;
    private final int shard;

    KafkaLosses(Catalog catalog, int shard) {
        this.catalog = catalog;
        this.shard = shard;
    }

    /** Returns the checksum of the last recovery or restore, or 0. */
    int last() {
        return catalog.checksumOfRecovery(catalog.recoveries().size());
    }

    boolean isOwedANotice(KafkaGroup group) {
        return !untold(group).isEmpty();
    }

    /** Refuses the commits and heartbeats of members that must join again to be told. */
    void requireMayGoOn(@Nullable GroupRecord group) {
        if (group != null && mustJoinAgain(group.kafka())) {
            throw new BraidException(
                    ErrorCode.FENCED, "A restore or a forced recovery has ended the group's memberships.");
        }
    }

    GroupRecord removeIfMustJoinAgain(GroupRecord group) {
        KafkaGroup kafka = group.kafka();
        return mustJoinAgain(kafka)
                ? GroupRecord.ofKafka(group.owner(), kafka.next(List.of(), kafka.offsets()))
                : group;
    }

    /**
     * Members that have held their partitions since before the safe point need not: their fetches show what they have read.
     * A group that an earlier release stored does not say since when.
     */
    boolean mustJoinAgain(KafkaGroup group) {
        long forgottenBefore = group.forgottenBefore() == Stamps.NONE ? Long.MAX_VALUE : group.forgottenBefore();
        return !group.members().isEmpty() && untold(group).stream().anyMatch(loss -> loss.stamp() < forgottenBefore);
    }

    /** Returns {@link KafkaGroup#knownLoss} for a group's next revision. */
    int knownAfter(@Nullable GroupRecord present, KafkaGroup next, Notice notice) {
        if (present == null) {
            return notice == Notice.OWED ? 0 : last();
        }
        List<Recovery> untold = untold(present.kafka());
        boolean knowsAll =
                untold.isEmpty() || notice == Notice.GIVEN || (notice == Notice.COMMIT && hasPassed(next, untold));
        return knowsAll ? last() : present.kafka().knownLoss();
    }

    private List<Recovery> untold(KafkaGroup group) {
        return catalog.recoveries().stream()
                .skip(Math.max(0, catalog.recoveriesThrough(group.knownLoss())))
                .filter(loss -> loss.putsGroupsInDoubt() && (loss.concerns(shard) || concernsTopicsOf(group, loss)))
                .toList();
    }

    /** Groups have long gone on from the recoveries of earlier releases, which have no jump. */
    private boolean concernsTopicsOf(KafkaGroup group, Recovery loss) {
        return loss.jump() != 0
                && group.begun().stream()
                        .map(catalog::feed)
                        .filter(Objects::nonNull)
                        .anyMatch(feed -> IntStream.range(0, feed.topicLayout().streams())
                                .anyMatch(stream ->
                                        shardsOf(feed, stream).stream().anyMatch(loss::concerns)));
    }

    /** A member reaches the offsets after a gap only by a fetch from before the lost ones. */
    private boolean hasPassed(KafkaGroup group, List<Recovery> losses) {
        Map<KafkaPartition, Long> offsets = new HashMap<>();
        for (KafkaOffset each : group.offsets()) {
            offsets.put(new KafkaPartition(each.feed(), each.stream()), each.offset());
        }
        return group.members().stream()
                .flatMap(member -> member.partitions().stream())
                .allMatch(partition -> hasPassed(partition, offsets.getOrDefault(partition, 0L), losses));
    }

    private boolean hasPassed(KafkaPartition partition, long offset, List<Recovery> losses) {
        Feed feed = catalog.feed(partition.feed());
        if (feed == null
                || partition.stream() < 0
                || partition.stream() >= feed.topicLayout().streams()) {
            return true;
        }
        Set<Integer> shards = shardsOf(feed, partition.stream());
        return Recovery.concerning(shards, losses).isEmpty()
                || offset >= OffsetBases.of(catalog, feed, shards).last();
    }

    private Set<Integer> shardsOf(Feed feed, int stream) {
        return RecoveredRanges.ofKafkaPartition(catalog, feed, stream);
    }
}
