package braid.group;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Skip;
import braid.protocol.GroupProtocol.SkippedOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The single changes that a group passes over.
 *
 * <p>A skip moves no checkpoint. The group's readers are told of it, and leave that one change out of their batches, so their progress
 * and their hand-offs work as always. After a restore or a forced recovery another change may have its position, which the readers tell
 * by the cursor's lineage.
 *
 * <p>A Kafka fetch names no group, so nothing can be left out of one. There, a committed offset that stands right before the record is
 * stored as the one right after it.
 */
public final class Skips {
    private Skips() {}

    /** Returns the group with a skip, in place of any earlier one of the same change. */
    static GroupRecord add(GroupRecord group, String name, Skip skip, Catalog catalog) {
        require(
                (skip.offset() != null) == (group.kind() == Kind.KAFKA),
                "A Kafka group skips an offset, and any other a cursor.");
        if (!skip.deadLetters().isEmpty()) {
            Feed.checkName(skip.deadLetters());
        }
        List<Skip> skips = new ArrayList<>(group.skips());
        skips.removeIf(skip::isOfSameChange);
        if (skips.size() >= Limits.SKIPS) {
            skips.remove(oldestPassed(group, name));
        }
        skips.add(skip);
        return (group.kind() == Kind.KAFKA ? movedPast(skip, group, name) : requireOwn(skip, group, catalog))
                .withSkips(skips);
    }

    /**
     * Returns the skips that the group's readers must follow. Those include passed ones, since a worker that has lost its stream may still
     * be stuck on the change.
     */
    static List<Skip> inForce(GroupRecord group) {
        return group.kind() == Kind.KAFKA ? keptBy(group.kafka(), group.skips()) : group.skips();
    }

    static List<Cursor> changesToLeaveOut(GroupRecord group) {
        return inForce(group).stream().map(Skip::change).toList();
    }

    /**
     * Forgets the passed skips, so that a rewind gets those changes again. A report of an own cursor may cover empty batches that were
     * never saved, so such a group can come to a change again that it has passed, and keeps them.
     */
    public static GroupRecord withoutPassed(GroupRecord group) {
        return group.withSkips(group.skips().stream()
                .filter(skip -> group.kind() == Kind.OWN_CURSORS || isPending(skip, group))
                .toList());
    }

    /** Moves each offset that stands right before a skipped record. A consumer that is stuck there may commit that offset again and again. */
    static List<KafkaOffset> applyTo(List<KafkaOffset> offsets, List<Skip> skips) {
        return skips.isEmpty()
                ? offsets
                : offsets.stream().map(offset -> applyTo(offset, skips)).toList();
    }

    /** Returns the skips that remain if a Kafka group is moved back on purpose. */
    static List<Skip> notUndoneBy(KafkaGroup group, List<Skip> skips) {
        return skips.stream()
                .filter(skip -> offsetOf(skip, group)
                        .filter(offset -> offset.undoesSkips()
                                && offset.offset() <= skippedBy(skip).offset())
                        .isEmpty())
                .toList();
    }

    /** Returns the skips of a Kafka group that its offsets have not left behind. */
    static List<Skip> keptBy(KafkaGroup group, List<Skip> skips) {
        return skips.stream()
                .filter(skip -> offsetOf(skip, group)
                        .filter(offset -> offset.offset() <= skippedBy(skip).offset() + 1)
                        .isPresent())
                .toList();
    }

    private static KafkaOffset applyTo(KafkaOffset offset, List<Skip> skips) {
        KafkaOffset moved = offset;
        for (Skip skip : skips) {
            SkippedOffset skipped = skippedBy(skip);
            if (isInPartitionOf(skip, moved) && moved.earlierEnd() == null && skipped.isNextAt(moved.offset())) {
                moved = new KafkaOffset(
                        moved.feed(), moved.stream(), skipped.offset() + 1, moved.metadata(), moved.identity());
            }
        }
        return moved;
    }

    private static GroupRecord movedPast(Skip skip, GroupRecord group, String name) {
        KafkaGroup kafka = group.kafka();
        SkippedOffset skipped = skippedBy(skip);
        long committed = offsetOf(skip, kafka).map(KafkaOffset::offset).orElse(-1L);
        if (committed < 0 || (committed < skipped.offset() && !skipped.isNextAt(committed))) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Group '%s' has committed %s in stream %d, so it may not have processed the records before offset %d, and a Kafka"
                                    + " consumer cannot be sent a batch without one record. Let the consumer commit up to the bad one, as with"
                                    + " max.poll.records=1, and skip it then. If you know that all before it are processed, stop the consumers"
                                    + " and use 'braid group seek'.")
                            .formatted(
                                    name,
                                    committed < 0 ? "nothing" : "offset " + committed,
                                    skip.change().stream(),
                                    skipped.offset()));
        }
        List<KafkaOffset> offsets = applyTo(kafka.offsets(), List.of(skip));
        return offsets.equals(kafka.offsets())
                ? group
                : GroupRecord.ofKafka(group.owner(), kafka.next(kafka.members(), offsets));
    }

    private static GroupRecord requireOwn(Skip skip, GroupRecord group, Catalog catalog) {
        Feed feed = catalog.feed(group.feed().id());
        if (feed == null) {
            throw new BraidException(ErrorCode.NOT_FOUND, "The group's feed was dropped.");
        }
        require(skip.feed().equals(feed.name()), "The group reads '%s'.", feed.name());
        Edits.seatOf(skip.change(), group, feed);
        return group.withSeats(group.seatsFor(feed));
    }

    private static Skip oldestPassed(GroupRecord group, String name) {
        return group.skips().stream()
                .filter(skip -> !isPending(skip, group))
                .findFirst()
                .orElseThrow(() -> new BraidException(
                        ErrorCode.TOO_LARGE,
                        "Group '%s' has %d skips that it has not passed yet, which is the most. Let its workers pass those first."
                                .formatted(name, Limits.SKIPS)));
    }

    private static boolean isPending(Skip skip, GroupRecord group) {
        if (group.kind() == Kind.KAFKA) {
            return !keptBy(group.kafka(), List.of(skip)).isEmpty();
        }
        int seat = group.seatOf(skip.change());
        return seat < group.seats().size()
                && group.seats().get(seat).position().isBefore(skip.change().position());
    }

    private static Optional<KafkaOffset> offsetOf(Skip skip, KafkaGroup group) {
        return group.offsets().stream()
                .filter(offset -> isInPartitionOf(skip, offset))
                .findAny();
    }

    private static boolean isInPartitionOf(Skip skip, KafkaOffset offset) {
        return offset.stream() == skip.change().stream()
                && offset.identity() == skip.change().feedIdentity()
                && offset.feed().equals(skip.feed());
    }

    private static SkippedOffset skippedBy(Skip skip) {
        return requireNonNull(skip.offset());
    }
}
