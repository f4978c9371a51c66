package braid.simulation.check;

import static braid.simulation.check.Promises.require;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import braid.model.Cursor;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Position;
import braid.model.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one reader was given of one view. Between where it began and where it got to, that must be exactly the view's
 * saved changes and hand-offs, in order.
 */
public final class Reading {
    /** A change as one reader got it. */
    record Delivery(Write write, Position position) {}

    /** Who was first given a cursor, and when. */
    public record Origin(Reading reading, Position position, boolean vouches, long givenAt) {}

    /** What the manual promises to keep of an idle stream's dropped hand-offs. */
    private static final int ROOM_OF_A_STREAM = 64;

    private static final int ROOM_OF_A_FEED = 8_192;

    final View view;

    private final ClientHistory history;
    private final String reader;
    private final long openedAt;
    private final List<Delivery> delivered = new ArrayList<>();
    private final List<HandOff> handOffs = new ArrayList<>();
    private final List<Origin> cursors = new ArrayList<>();
    private @Nullable Origin origin;
    private @Nullable Position from;
    private @Nullable Position reached;
    private int trimmableAtStart = -1;
    private long mayMissSentBefore;
    private @Nullable Boolean toldOfTrim;
    private boolean startsAtTheEnd;
    private boolean endedAtNow;
    private boolean toldUnsafe;
    private boolean abandoned;
    private int trimmableAtExpiry = -1;
    private long prunedAtExpiry;

    Reading(ClientHistory history, String reader, View view, long openedAt) {
        this.history = history;
        this.reader = reader;
        this.view = view;
        this.openedAt = openedAt;
    }

    /** The reader asked for everything after a position. */
    public void startsAfter(Position position) {
        from = position;
        reached = position;
    }

    /** The reader goes on from another's cursor, and so may miss what that one might. */
    public void resumes(Cursor cursor) {
        startsAfter(cursor.position());
        origin = history.originOf(cursor, view);
        if (origin != null) {
            trimmableAtStart = origin.reading.trimmableAtStart;
            cursors.add(origin);
        }
    }

    /** The reader asked for the earliest change, and retention can have taken only the run's first so many writes. */
    public void startsAtEarliest(int trimmableWrites) {
        trimmableAtStart = trimmableWrites;
    }

    /** The reader has opened at the earliest change, by an interface that says whether older ones were removed. */
    public void onTrimNotice(boolean isGiven) {
        toldOfTrim = isGiven;
    }

    /** The reader asked for the latest, and has just been told that it is in place. */
    public void startsAtLatest() {
        mayMissSentBefore = history.now();
    }

    /** The reader asked for a time that had passed. If its position is before that time, it must be the end. */
    public void startsInThePast(Position position, boolean isBeforeItsTime) {
        startsAfter(position);
        startsAtLatest();
        startsAtTheEnd = isBeforeItsTime;
    }

    public void onChange(Write write) {
        onChange(write, write.position());
    }

    public void onChange(Write write, Position position) {
        advancePast(position, "A change came at or below a cursor already given");
        delivered.add(new Delivery(write, position));
    }

    public void onHandOff(HandOff handOff) {
        advancePast(Position.passed(handOff.stamp()), "A hand-off came at or below a cursor already given");
        handOffs.add(handOff);
    }

    public void onCursor(Position position) {
        require(reached == null || !position.isBefore(reached), "A cursor went backwards", this, position);
        if (reached == null) {
            from = position;
        }
        reached = position;
    }

    /** The reader asked to stop at "now", and has. */
    public void onEndedAtNow() {
        endedAtNow = true;
    }

    /** The reader has stopped for a reason that says nothing about this view. */
    public void onAbandoned() {
        abandoned = true;
    }

    public void onUnsafe() {
        toldUnsafe = true;
    }

    /**
     * The reader was told that its cursor has expired, when retention can have taken only the first so many writes,
     * and the layouts up to a stamp.
     */
    public void onExpired(int trimmableWrites, long prunedThrough) {
        prunedAtExpiry = prunedThrough;
        trimmableAtExpiry = trimmableWrites;
    }

    /** Returns whether the reader has come past every acknowledged write of its view. One that holds a lost change never has. */
    public boolean isCaughtUp(Feed feed) {
        return delivered.stream().noneMatch(delivery -> delivery.write.lost)
                && history.writes().stream()
                        .filter(write -> write.isPlaced() && (reached == null || reached.isBefore(write.position())))
                        .noneMatch(write -> ClientHistory.isIn(write, feed, view));
    }

    @Override
    public String toString() {
        return "%s of stream %d of feed %d, from %s, now at %s"
                .formatted(reader, view.stream(), view.feed(), from, reached);
    }

    List<Delivery> deliveries() {
        return delivered;
    }

    Origin originAt(Cursor cursor) {
        Origin given = new Origin(this, cursor.position(), cursor.lineage().hasEpoch(), history.now());
        cursors.add(given);
        return given;
    }

    void verify(Feed feed, List<Write> expected, @Nullable Loss loss) {
        require(
                !toldUnsafe || (loss != null && cursors.stream().anyMatch(cursor -> !isSpared(cursor, loss))),
                "A cursor was called unsafe though nothing before it can have been lost",
                this);
        AssertionError difference = loss == null ? null : differenceFromKept(feed, expected, reached);
        if (loss != null && difference != null) {
            verifyStoppedByLoss(feed, expected, loss, difference);
            return;
        }
        verifyThrough(feed, expected, reached);
        for (Write write : expected) {
            require(
                    !startsAtTheEnd || loss != null || write.acknowledgedAt > openedAt || isBeforeStart(write),
                    "A start by time is before its time and before the end",
                    this,
                    write);
            require(
                    !endedAtNow
                            || (reached != null && !reached.isBefore(write.position()))
                            || write.acknowledgedAt > openedAt
                            || isExcused(write)
                            || (loss != null && loss.voidsAcknowledgement(write, openedAt)),
                    "Reading until now missed a write",
                    this,
                    write);
        }
        require(
                !Boolean.TRUE.equals(toldOfTrim) || mayLackChanges(feed),
                "A reader from the earliest was told of removed changes, and lacks none",
                this);
        require(
                trimmableAtExpiry < 0 || mayHaveExpired(feed) || missedTooManyHandOffs(feed),
                "A cursor expired though nothing after it was trimmed",
                this);
    }

    private @Nullable AssertionError differenceFromKept(Feed feed, List<Write> expected, @Nullable Position through) {
        try {
            verifyThrough(feed, expected, through);
            return origin == null ? null : origin.reading.differenceFromKept(feed, expected, origin.position);
        } catch (AssertionError differs) {
            return differs;
        }
    }

    /** A reader of the history that was given up is right as far as that was kept, and gets nothing of the new one. */
    private void verifyStoppedByLoss(Feed feed, List<Write> expected, Loss loss, AssertionError difference) {
        require(
                cursors.stream().anyMatch(cursor -> !isSpared(cursor, loss)),
                "A reader went wrong before anything was lost",
                this,
                difference);
        cursors.stream()
                .takeWhile(cursor -> isSpared(cursor, loss))
                .reduce((earlier, later) -> later)
                .ifPresent(last -> verifyThrough(feed, expected, last.position));
        Set<Delivery> strays = new HashSet<>(delivered);
        BitSet differing = new BitSet();
        for (Write write : expected) {
            boolean passed = reached != null && !reached.isBefore(write.position());
            if (!strays.remove(new Delivery(write, write.position())) && passed && !isExcused(write)) {
                differing.set(write.shard());
            }
        }
        strays.forEach(stray -> differing.set(stray.write.shard()));
        for (Delivery each : delivered) {
            require(
                    !loss.isNewTo(each.write, differing, hasGivenAway(feed, differing, each.position)),
                    "A reader went on from lost changes to new ones",
                    this,
                    each.write,
                    difference);
        }
        // A stream that needs the shards no more is served until they are recovered: their nodes may yet return.
        boolean predatesRecovery = reached != null
                && hasGivenAway(feed, loss.shards(), reached)
                && !loss.wasAnyRecoveredBefore(loss.shardsWithLosses(), openedAt);
        require(
                toldUnsafe || (endedAtNow ? !loss.hasEndedBefore(openedAt) || predatesRecovery : abandoned),
                "A reader of lost changes was not told",
                this,
                difference);
    }

    private boolean hasGivenAway(Feed feed, BitSet shards, Position position) {
        return !shards.isEmpty()
                && view.existsIn(feed)
                && view.partitionsAt(feed, history.shards(), position.stamp()).keySet().stream()
                        .noneMatch(shards::get);
    }

    private boolean hasEnded(int shard) {
        return history.hasMoves() && !history.shards().isOpen(shard);
    }

    private static boolean isSpared(Origin cursor, Loss loss) {
        return loss.spares(cursor.position.stamp(), cursor.givenAt) && (cursor.vouches || !loss.isRestore());
    }

    /** Checks that up to a position the reader got exactly its view's changes and hand-offs. */
    private void verifyThrough(Feed feed, List<Write> expected, @Nullable Position end) {
        if (end == null) {
            return;
        }
        int next = 0;
        Set<List<Integer>> begun = new HashSet<>();
        Set<Long> partitionsBegun = new HashSet<>();
        for (Write write : expected) {
            if (end.isBefore(write.position())) {
                break;
            } else if (next < delivered.size() && delivered.get(next).equals(new Delivery(write, write.position()))) {
                next++;
                begun.add(history.trimmedTogetherWith(write));
                partitionsBegun.add(write.partition);
            } else {
                require(
                        isExcused(write)
                                && !partitionsBegun.contains(write.partition)
                                // An ended shard also leaves out single partitions, whose later changes its successors
                                // have given up.
                                && (!begun.contains(history.trimmedTogetherWith(write)) || hasEnded(write.shard())),
                        "A change was skipped",
                        this,
                        write,
                        next < delivered.size() ? "for " + delivered.get(next) : "");
                require(
                        !Boolean.FALSE.equals(toldOfTrim),
                        "A reader from the earliest lacks a change, and was not told",
                        this,
                        write);
            }
        }
        require(
                next == delivered.size() || end.isBefore(delivered.get(next).position),
                "A change is in the wrong stream",
                this,
                delivered.subList(next, delivered.size()));
        verifyHandOffs(feed, end);
    }

    /** Returns whether a write that has been shown belongs to what is read. */
    public boolean covers(Write write, Feed feed) {
        return ClientHistory.isIn(write, feed, view);
    }

    /** The notice goes by partitions, so it may be of a prefix feed's other keys, or of what a stream had under another layout. */
    private boolean mayLackChanges(Feed feed) {
        Set<Write> got = delivered.stream().map(Delivery::write).collect(toSet());
        return history.writes().stream()
                .limit(trimmableAtStart)
                .filter(write -> !got.contains(write))
                .anyMatch(write -> feed.layouts().stream()
                        .anyMatch(layout -> ClientHistory.isInPartitions(write, layout.since() + 1, feed, view)));
    }

    /** Only a change of the view expires a cursor. Of a write that nobody has read, only the partition is known. */
    private boolean mayHaveExpired(Feed feed) {
        Position cursor = requireNonNullElse(reached, Position.START);
        List<Long> laterLayouts = feed.layouts().stream()
                .map(layout -> Math.max(layout.since(), cursor.completeStamp()) + 1)
                .toList();
        return history.writes().stream()
                .limit(trimmableAtExpiry)
                .anyMatch(write -> write.position != null
                        ? cursor.isBefore(write.position) && ClientHistory.isIn(write, feed, view)
                        : laterLayouts.stream()
                                .anyMatch(stamp -> ClientHistory.isInPartitions(write, stamp, feed, view)));
    }

    /** A stream keeps its last dropped hand-off, and as many earlier ones as it has room for, with their givers. */
    private boolean missedTooManyHandOffs(Feed feed) {
        if (!view.followsLayouts()) {
            return false;
        }
        List<HandOff> dropped = feed.handOffsAfter(view.stream(), requireNonNullElse(reached, Position.START)).stream()
                .filter(handOff -> handOff.stamp() <= prunedAtExpiry)
                .toList();
        return dropped.stream()
                        .limit(Math.max(0, dropped.size() - 1))
                        .mapToInt(handOff -> 1 + handOff.givers().size())
                        .sum()
                > Math.min(ROOM_OF_A_STREAM, ROOM_OF_A_FEED / feed.homes().size());
    }

    private boolean isBeforeStart(Write write) {
        return from != null && !from.isBefore(write.position());
    }

    private boolean isExcused(Write write) {
        if (mayMissSentBefore > 0) {
            return write.sentAt < mayMissSentBefore && isBeforeStart(write);
        }
        return write.id < trimmableAtStart || (isBeforeStart(write) && (trimmableAtStart < 0 || origin != null));
    }

    private void verifyHandOffs(Feed feed, Position end) {
        Predicate<HandOff> isPassed = handOff -> !end.isBefore(Position.passed(handOff.stamp()));
        List<HandOff> due = view.followsLayouts() && from != null
                ? feed.handOffsAfter(view.stream(), from).stream()
                        .filter(isPassed)
                        .toList()
                : List.of();
        require(
                handOffs.stream().filter(isPassed).toList().equals(due),
                "The hand-offs differ from the feed's layouts",
                this,
                handOffs,
                due);
    }

    private void advancePast(Position position, String otherwise) {
        require(reached == null || reached.isBefore(position), otherwise, this, position);
        if (reached == null) {
            from = new Position(position.stamp(), position.partition(), position.sequence() - 1);
        }
        reached = position;
    }
}
