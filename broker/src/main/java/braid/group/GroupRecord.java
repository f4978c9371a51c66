package braid.group;

import braid.model.Cursor;
import braid.model.Dates;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.GroupProtocol.KafkaStart;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Skip;
import braid.protocol.ReadProtocol.Located;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that is durable about a group.
 *
 * @param start where a stream begins that has no checkpoint, or no cursor in the workers' database
 * @param members in the order in which they joined
 * @param seats one for every stream that the feed has ever had, since a rewind needs the retired ones too; or one for
 *     the whole feed
 * @param epochFloor null unless a worker has asked for higher epochs than the shard's stamps give
 * @param awaitsFeed whether the shards of its feed may still stamp below the moment when it was made. See {@link Losses#closeFeed}
 * @param skips oldest first, and perhaps no longer in force. See {@link Skips}
 */
public record GroupRecord(
        Kind kind,
        String owner,
        FeedName feed,
        Located start,
        List<Member> members,
        List<Seat> seats,
        KafkaGroup kafka,
        @Nullable UncommittedWork uncommitted,
        @Nullable EpochFloor epochFloor,
        boolean awaitsFeed,
        List<Skip> skips) {
    static final long NOBODY = 0;

    /** From this stamp on, grants have at least this epoch, and epochs rise as stamps do. */
    record EpochFloor(long stamp, long epoch) {}

    public record FeedName(int id, long identity, String name) {}

    /**
     * One stream.
     *
     * @param holder the member that may read it
     * @param heir the member that should; it gets the stream once the holder has let go
     * @param epoch of the last grant: {@link #epochAt} the stamp just below the write that made it
     * @param leaderEpoch with {@code recoveries} and {@code earliestAt}, the position's {@link Lineage}
     */
    record Seat(
            Position position, int recoveries, long holder, long heir, long epoch, int leaderEpoch, long earliestAt) {
        /** Releases up to 0.6.0 stored any numbers that a client committed. */
        Seat {
            position = position.nearestValid();
            recoveries = Math.max(0, recoveries);
            earliestAt = new Lineage(recoveries, leaderEpoch, earliestAt).allows(position) ? earliestAt : Stamps.NONE;
        }

        private Seat(Position position, Lineage lineage, long holder, long heir, long epoch) {
            this(position, lineage.recoveries(), holder, heir, epoch, lineage.leaderEpoch(), lineage.earliestAt());
        }

        Lineage lineage() {
            return new Lineage(recoveries, leaderEpoch, earliestAt);
        }

        static Seat at(Located start) {
            return new Seat(Position.passed(start.stamp()), start.lineage(), NOBODY, NOBODY, 0);
        }

        Seat advancedTo(Cursor cursor) {
            return new Seat(cursor.position(), cursor.lineage(), holder, heir, epoch);
        }

        Seat vacated() {
            return new Seat(position, lineage(), NOBODY, heir, epoch);
        }

        /** Names the heir, who takes the seat at once if it is free. */
        Seat leftTo(long member, long newEpoch) {
            return holder == NOBODY && member != NOBODY
                    ? new Seat(position, lineage(), member, member, newEpoch)
                    : new Seat(position, lineage(), holder, member, epoch);
        }

        boolean isHeldBy(long member, long underEpoch) {
            return holder == member && epoch == underEpoch;
        }

        boolean isRevoked() {
            return holder != heir;
        }
    }

    static GroupRecord ofKafka(String owner, KafkaGroup kafka) {
        return new GroupRecord(
                Kind.KAFKA, owner, new FeedName(0, 0, ""), new Located(0, 0), List.of(), List.of(), kafka);
    }

    GroupRecord(
            Kind kind,
            String owner,
            FeedName feed,
            Located start,
            List<Member> members,
            List<Seat> seats,
            KafkaGroup kafka) {
        this(kind, owner, feed, start, members, seats, kafka, null, null, false, List.of());
    }

    @Override
    public UncommittedWork uncommitted() {
        return uncommitted == null ? UncommittedWork.NONE : uncommitted;
    }

    GroupRecord with(UncommittedWork work) {
        return work.equals(uncommitted())
                ? this
                : new GroupRecord(kind, owner, feed, start, members, seats, kafka, work, epochFloor, awaitsFeed, skips);
    }

    GroupRecord awaitingFeed(boolean awaits) {
        return new GroupRecord(kind, owner, feed, start, members, seats, kafka, uncommitted, epochFloor, awaits, skips);
    }

    /** Makes all grants from a stamp on have at least an epoch. */
    GroupRecord withMinEpoch(long epoch, long stamp) {
        return epoch <= epochAt(stamp)
                ? this
                : new GroupRecord(
                        kind,
                        owner,
                        feed,
                        start,
                        members,
                        seats,
                        kafka,
                        uncommitted,
                        new EpochFloor(stamp, epoch),
                        awaitsFeed,
                        skips);
    }

    long epochAt(long stamp) {
        return epochFloor == null ? stamp : epochFloor.epoch + (stamp - epochFloor.stamp);
    }

    /** Returns a stamp of the group's past, at or after that of the grant with an epoch. */
    long stampOfGrant(long epoch) {
        return epochFloor == null ? epoch : epochFloor.stamp + Math.max(0, epoch - epochFloor.epoch);
    }

    GroupRecord withMembers(List<Member> others) {
        return new GroupRecord(
                        kind, owner, feed, start, others, seats, kafka, uncommitted, epochFloor, awaitsFeed, skips)
                .with(uncommitted().ofOnly(others));
    }

    GroupRecord withOwner(String other) {
        return new GroupRecord(
                kind, other, feed, start, members, seats, kafka, uncommitted, epochFloor, awaitsFeed, skips);
    }

    GroupRecord withSkips(List<Skip> others) {
        return new GroupRecord(
                kind, owner, feed, start, members, seats, kafka, uncommitted, epochFloor, awaitsFeed, others);
    }

    GroupRecord withSeats(List<Seat> others) {
        return new GroupRecord(
                kind, owner, feed, start, members, others, kafka, uncommitted, epochFloor, awaitsFeed, skips);
    }

    /** Returns a copy of the seats, with new ones for the streams that the feed has gained. */
    List<Seat> seatsFor(Feed present) {
        List<Seat> all = new ArrayList<>(seats);
        while (all.size() < (kind == Kind.WHOLE_FEED ? 1 : present.homes().size())) {
            all.add(Seat.at(start));
        }
        return all;
    }

    GroupRecord movedTo(Located to) {
        List<Seat> moved = seats.stream().map(seat -> Seat.at(to)).toList();
        return new GroupRecord(
                kind, owner, feed, to, members, moved, kafka, uncommitted, epochFloor, awaitsFeed, skips);
    }

    /** Returns {@link Located#trimmedThrough} of the group's start, for as long as any stream is reading from the earliest. */
    long trimmedThrough() {
        return start.trimmedThrough() != Stamps.NONE
                        && (seats.isEmpty() || seats.stream().anyMatch(seat -> seat.earliestAt > Stamps.NONE))
                ? start.trimmedThrough()
                : Stamps.NONE;
    }

    long trimmedThroughMillis(Dates dates) {
        long stamp = trimmedThrough();
        return stamp == Stamps.NONE ? 0 : dates.millisOf(stamp);
    }

    GroupRecord withTrimmedThrough(long stamp) {
        Located noted = new Located(start.stamp(), start.recoveries(), start.earliestAt(), start.leaderEpochs(), stamp);
        return new GroupRecord(
                kind, owner, feed, noted, members, seats, kafka, uncommitted, epochFloor, awaitsFeed, skips);
    }

    @Nullable
    Member member(long id) {
        return members.stream().filter(member -> member.id() == id).findFirst().orElse(null);
    }

    /** Returns the number of a cursor's seat, or a negative one if the group has no such kind of seat. */
    int seatOf(Cursor cursor) {
        if (cursor.firstLayout()) {
            return -1;
        }
        return kind != Kind.WHOLE_FEED ? cursor.stream() : cursor.stream() == View.WHOLE_FEED ? 0 : -1;
    }

    Cursor checkpoint(int number) {
        Seat seat = seats.get(number);
        int stream = kind == Kind.WHOLE_FEED ? View.WHOLE_FEED : number;
        return new Cursor(feed.identity, stream, seat.position, seat.lineage());
    }

    /** Returns where a new holder begins, unless it has a cursor of its own. */
    Cursor resumePoint(int stream) {
        return kind == Kind.CHECKPOINTS
                ? checkpoint(stream)
                : new Cursor(feed.identity, stream, Position.passed(start.stamp()), start.lineage());
    }

    GroupSummary summary(String name) {
        if (kind != Kind.KAFKA) {
            return new GroupSummary(
                    name,
                    kind,
                    List.of(feed.name),
                    members.stream().map(Member::name).toList(),
                    owner,
                    false);
        }
        List<String> feeds = Stream.concat(
                        kafka.offsets().stream().map(KafkaOffset::feed),
                        kafka.members().stream()
                                .flatMap(member -> member.partitions().stream())
                                .map(KafkaPartition::feed))
                .distinct()
                .sorted()
                .toList();
        return new GroupSummary(
                name,
                kind,
                feeds,
                kafka.members().stream().map(KafkaMember::name).toList(),
                owner,
                kafka.countsAsLost() && kafka.start() == KafkaStart.UNDECLARED);
    }
}
