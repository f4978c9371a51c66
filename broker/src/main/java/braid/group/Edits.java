package braid.group;

import static braid.group.GroupRecord.NOBODY;
import static braid.protocol.Arguments.require;

import braid.group.GroupRecord.FeedName;
import braid.group.GroupRecord.Seat;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.protocol.GroupProtocol;
import braid.protocol.GroupProtocol.Advance;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.KafkaDoubt;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Skip;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.ReadProtocol.Located;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes that can be asked of a group, and the reasons to refuse them. */
final class Edits {

    private Edits() {}

    static void checkName(String what, String name) {
        require(
                !name.isBlank()
                        && name.length() <= Limits.GROUP_NAME_CHARS
                        && name.chars().noneMatch(Character::isISOControl),
                "The %s's name must have 1 to %d characters, and no control characters.",
                what,
                Limits.GROUP_NAME_CHARS);
    }

    static GroupRecord join(@Nullable GroupRecord present, Join join, Feed feed, String owner) {
        Member member = join.member();
        checkName("worker", member.name());
        require(
                member.id() != NOBODY
                        && (join.kind() == Kind.CHECKPOINTS || join.kind() == Kind.OWN_CURSORS)
                        && member.sessionMillis() >= GroupProtocol.MIN_SESSION_MILLIS
                        && member.sessionMillis() <= GroupProtocol.MAX_SESSION_MILLIS,
                "The worker's id, kind or session timeout is not valid.");
        require(
                member.choice().streams().size() <= Limits.STREAMS,
                "A worker chooses at most %d streams.",
                Limits.STREAMS);
        require(
                join.minEpoch() >= 0 && join.minEpoch() <= GroupProtocol.HIGHEST_MIN_EPOCH,
                "A worker's minimum epoch is from 0 to %d.",
                GroupProtocol.HIGHEST_MIN_EPOCH);
        GroupRecord group = present != null ? present : create(join.group(), join.kind(), join.start(), feed, owner);
        checkKind(group, join.group(), join.kind());
        checkFeed(group, join.group(), feed.identity());
        return group.member(member.id()) != null
                ? group
                : group.withMembers(Stream.concat(group.members().stream(), Stream.of(member))
                        .toList());
    }

    static GroupRecord advance(@Nullable GroupRecord present, Advance advance, Feed feed, String owner) {
        String name = advance.group();
        Kind kind = advance.kind();
        require(kind == Kind.CHECKPOINTS || kind == Kind.WHOLE_FEED, "Only checkpoints can be advanced.");
        GroupRecord group = present != null ? present : create(name, kind, advance.start(), feed, owner);
        checkKind(group, name, kind);
        checkFeed(group, name, feed.identity());
        List<Seat> seats = group.seatsFor(feed);
        for (Cursor done : advance.done()) {
            int number = seatOf(done, group, feed);
            Seat seat = seats.get(number);
            if (seat.holder() != NOBODY) {
                throw new BraidException(
                        ErrorCode.CONFLICT,
                        "A worker of group '%s' holds stream %d, so only it can commit there."
                                .formatted(name, done.stream()));
            }
            seats.set(number, seat.position().isBefore(done.position()) ? seat.advancedTo(done) : seat);
        }
        return group.withSeats(seats);
    }

    static int seatOf(Cursor cursor, GroupRecord group, Feed feed) {
        int number = group.seatOf(cursor);
        if (cursor.feedIdentity() != feed.identity() || number < 0) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN, "A cursor is not from what the group reads of '" + feed.name() + "'.");
        }
        if (number >= Math.max(group.seats().size(), feed.homes().size())) {
            throw View.of(feed, number).lostIn(feed);
        }
        return number;
    }

    static GroupRecord remove(GroupRecord group, long member) {
        return group.withMembers(group.members().stream()
                        .filter(each -> each.id() != member)
                        .toList())
                .withSeats(group.seats().stream()
                        .map(seat -> seat.holder() == member ? seat.vacated() : seat)
                        .toList());
    }

    /** A new group's revisions begin above {@code stamp}, which no revision of an earlier group has passed. */
    static GroupRecord writeKafka(
            @Nullable GroupRecord present,
            WriteKafkaGroup write,
            String owner,
            long stamp,
            long retentionMillis,
            StopRule stops) {
        String name = write.group();
        if (present != null) {
            checkKind(present, name, Kind.KAFKA);
        }
        if (!write.evenIfStopped()) {
            stops.requireNotStopped(present);
        }
        KafkaGroup now = present == null ? KafkaGroup.NONE : present.kafka();
        List<Skip> skips = present == null ? List.of() : Skips.notUndoneBy(write.value(), present.skips());
        KafkaGroup asked = write.value().withOffsets(Skips.applyTo(write.value().offsets(), skips));
        KafkaGroup next = withDoubtEnded(asked.after(now), now, stamp, retentionMillis);
        KafkaGroup value = write.evenIfStopped() ? next.withKnownLoss(now.knownLoss()) : stops.cleared(next);
        if (present != null && now.equals(value.at(value.revision() == 0 ? now.revision() : value.revision() + 1))) {
            return present; // A repeat.
        }
        if (now.revision() != value.revision()) {
            throw new BraidException(ErrorCode.FENCED, "Group '" + name + "' has changed since it was read.");
        }
        return GroupRecord.ofKafka(
                        present == null ? owner : present.owner(),
                        value.at((present == null ? stamp : now.revision()) + 1))
                .withSkips(Skips.keptBy(value, skips));
    }

    /** A member may bring back a lost topic for as long as what followed the loss is kept. */
    private static KafkaGroup withDoubtEnded(KafkaGroup next, KafkaGroup before, long stamp, long retentionMillis) {
        KafkaDoubt doubt = next.doubt();
        return doubt == null
                        || doubt.untilMillis() != KafkaDoubt.OPEN
                        || Stamps.toMillis(stamp - doubt.lostAfter()) < retentionMillis
                        || progressOf(before).containsAll(progressOf(next))
                ? next
                : next.with(new KafkaDoubt(doubt.lostAfter(), Stamps.toMillis(stamp)));
    }

    /** An earlier release's offsets get their dates as they are read. */
    private static Set<KafkaOffset> progressOf(KafkaGroup group) {
        return group.offsets().stream()
                .filter(KafkaOffset::isProgress)
                .map(offset -> offset.withUncheckedAt(KafkaOffset.CHECKED))
                .collect(Collectors.toSet());
    }

    static GroupRecord existing(@Nullable GroupRecord group, String name) {
        if (group == null) {
            throw new BraidException(ErrorCode.NOT_FOUND, "There is no group '" + name + "'. See 'braid group list'.");
        }
        return group;
    }

    static GroupRecord inactive(@Nullable GroupRecord present, String name) {
        GroupRecord group = existing(present, name);
        List<String> workers = group.summary(name).workers();
        if (!workers.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Group '%s' is active. Stop its workers first: %s. One that has crashed drops out after its session timeout."
                            .formatted(name, String.join(", ", workers)));
        }
        return group;
    }

    static void checkReports(GroupRecord group, Sync sync) {
        require(sync.reports().size() <= Limits.STREAMS, "A worker reports on at most %d streams.", Limits.STREAMS);
        for (Report report : sync.reports()) {
            require(
                    report.waitingAt() == null || report.waitingAt().givers().size() <= Limits.STREAMS,
                    "A hand-off has at most %d givers.",
                    Limits.STREAMS);
            // The library reports only what it was granted.
            if (report.stream() >= group.seats().size() && sync.known() instanceof GroupProtocol.LogEnd) {
                throw new BraidException(
                        ErrorCode.FENCED,
                        "The worker holds stream %d, which a restore has taken from its group."
                                .formatted(report.stream()));
            }
            Cursor done = report.done();
            require(
                    report.stream() >= 0
                            && report.stream() < group.seats().size()
                            && (done == null
                                    || (done.stream() == report.stream()
                                            && !done.firstLayout()
                                            && done.feedIdentity()
                                                    == group.feed().identity())),
                    "A report is not of a stream of the group.");
        }
    }

    static void checkKind(GroupRecord group, String name, Kind wanted) {
        if (group.kind() != wanted) {
            String keeps = switch (group.kind()) {
                case CHECKPOINTS -> "keeps its checkpoints in the cluster, one for each stream";
                case WHOLE_FEED -> "keeps one checkpoint for the whole feed";
                case OWN_CURSORS -> "keeps its cursors in its workers' own database";
                case KAFKA -> "is a group of Kafka clients";
            };
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Group '%s' %s, so this does not apply to it. Use another name, or drop the group."
                            .formatted(name, keeps));
        }
    }

    private static GroupRecord create(String name, Kind kind, @Nullable Located start, Feed feed, String owner) {
        if (start == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "Group '" + name
                            + "' is new, or has been dropped or lost, so it must say where it starts: earliest, latest, snapshot or a time.");
        }
        FeedName named = new FeedName(feed.id(), feed.identity(), feed.name());
        return new GroupRecord(kind, owner, named, checkStart(start), List.of(), List.of(), KafkaGroup.NONE)
                .awaitingFeed(!start.isGiven() && start.stamp() != Stamps.NONE);
    }

    static Located checkStart(Located start) {
        require(
                start.stamp() >= 0
                        && start.recoveries() >= 0
                        && start.lineage().allows(Position.passed(start.stamp()))
                        && start.leaderEpochs().isEmpty(),
                "A group's start is one point for all streams, and cannot be negative.");
        return start;
    }

    static void checkFeed(GroupRecord group, String name, long identity) {
        if (group.feed().identity() != identity) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Group '%s' belongs to another feed, which is or was named '%s'. Use another name, or drop the group."
                            .formatted(name, group.feed().name()));
        }
    }
}
