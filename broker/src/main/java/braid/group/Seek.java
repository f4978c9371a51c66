package braid.group;

import braid.catalog.Catalog;
import braid.group.GroupRecord.Seat;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Position;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.SeekGroup;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves some or all streams of a group that has no workers. */
final class Seek {
    private Seek() {}

    /** Forgets the skips that the group has passed, before the move or by it. */
    static GroupRecord apply(@Nullable GroupRecord present, SeekGroup seek, Catalog catalog) {
        return Skips.withoutPassed(move(present == null ? null : Skips.withoutPassed(present), seek, catalog));
    }

    private static GroupRecord move(@Nullable GroupRecord present, SeekGroup seek, Catalog catalog) {
        StopRule stops = new StopRule(catalog, seek.group());
        boolean movesNoCursor = seek.all() == null && seek.cursors().isEmpty();
        if (present != null
                && present.kind() == Kind.OWN_CURSORS
                && movesNoCursor
                && seek.offsets().isEmpty()) {
            return stops.resumed(present); // Workers whose streams have cursors may be running.
        }
        GroupRecord group = stops.resumed(Edits.inactive(present, seek.group()));
        if (!seek.offsets().isEmpty() || (group.kind() == Kind.KAFKA && movesNoCursor)) {
            Edits.checkKind(group, seek.group(), Kind.KAFKA);
            return GroupRecord.ofKafka(group.owner(), withOffsets(group.kafka(), seek.offsets()));
        }
        boolean whole = group.kind() == Kind.WHOLE_FEED;
        Edits.checkKind(group, seek.group(), whole ? Kind.WHOLE_FEED : Kind.CHECKPOINTS);
        Edits.checkFeed(group, seek.group(), seek.feedIdentity());
        GroupRecord moved = seek.all() == null ? group : group.movedTo(Edits.checkStart(seek.all()));
        Feed feed = catalog.feed(group.feed().id());
        if (seek.all() != null && feed != null) {
            // A recovered catalog may have lost streams. Any that this copy has only not heard of begin there anyway.
            moved = moved.withSeats(
                    moved.seats().stream().limit(feed.homes().size()).toList());
        }
        if (seek.cursors().isEmpty()) {
            return moved;
        }
        if (feed == null) {
            throw new BraidException(ErrorCode.NOT_FOUND, "The group's feed was dropped.");
        }
        List<Seat> seats = moved.seatsFor(feed);
        for (Cursor cursor : seek.cursors()) {
            int number = Edits.seatOf(cursor, moved, feed);
            seats.set(number, seats.get(number).advancedTo(cursor));
        }
        if (!whole) {
            requireKeysInOrder(
                    seats, seek.cursors().stream().map(Cursor::stream).toList(), feed, catalog.dates());
        }
        return moved.withTrimmedThrough(Math.max(moved.trimmedThrough(), seek.trimmedThrough()))
                .withSeats(seats);
    }

    /** Returns whether a seek has left every stream where it was. */
    static boolean isNoMove(GroupRecord before, GroupRecord after) {
        return before.kind() == Kind.KAFKA
                ? before.kafka().offsets().equals(after.kafka().offsets())
                        && before.kafka().knownLoss() == after.kafka().knownLoss()
                : before.equals(after);
    }

    /** The new revision makes a frontend that remembers the group read it again. */
    static KafkaGroup withOffsets(KafkaGroup group, List<KafkaOffset> moved) {
        Map<KafkaPartition, KafkaOffset> offsets = new LinkedHashMap<>();
        Stream.concat(group.offsets().stream(), moved.stream())
                .forEach(offset -> offsets.put(new KafkaPartition(offset.feed(), offset.stream()), offset));
        return group.next(group.members(), List.copyOf(offsets.values()));
    }

    /**
     * A stream that is past a hand-off no longer waits for the streams that gave it partitions. If one of those stood
     * before the hand-off, the group would get old changes of a key after newer ones.
     */
    private static void requireKeysInOrder(List<Seat> seats, List<Integer> moved, Feed feed, Dates dates) {
        long hindmost =
                seats.stream().mapToLong(seat -> seat.position().stamp()).min().orElseThrow();
        for (int taker = 0; taker < seats.size(); taker++) {
            for (HandOff handOff : feed.handOffsAfter(taker, Position.endOf(hindmost))) {
                if (seats.get(taker).position().isBefore(Position.passed(handOff.stamp()))) {
                    break;
                }
                for (int giver : handOff.givers()) {
                    if ((moved.contains(giver) || moved.contains(taker))
                            && seats.get(giver).position().isBefore(Position.endOf(handOff.stamp()))) {
                        throw outOfOrder(giver, taker, dates.timeOf(handOff.stamp()));
                    }
                }
            }
        }
    }

    private static BraidException outOfOrder(int giver, int taker, Instant time) {
        return new BraidException(
                ErrorCode.CONFLICT,
                ("Stream %d gave partitions to stream %d at %s. With the first before that point and the second past it,"
                                + " their keys' changes would come out of order. Stay on this side of it, or move all streams.")
                        .formatted(giver, taker, time));
    }
}
