package braid.simulation.check;

import static braid.simulation.check.Promises.require;
import static java.util.Objects.requireNonNullElse;

import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Position;
import braid.model.View;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one reader was given of one view. Between where it began and where it got to, that must be exactly the view's
 * saved changes and hand-offs, in order.
 */
public final class Reading {
    private static final long UNKNOWN = Long.MAX_VALUE;

    final View view;
    private final History history;
    private final String reader;
    private final long openedAt;
    private final List<Write> delivered = new ArrayList<>();
    private final List<HandOff> handOffs = new ArrayList<>();
    private @Nullable Position from;
    private @Nullable Position reached;
    private int trimmableAtStart = -1;
    private long mayMissSentBefore;
    private boolean endedAtNow;
    private int trimmableAtExpiry = -1;
    private long prunedAtExpiry;

    Reading(History history, String reader, View view, long openedAt) {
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

    /** The reader asked for the earliest change, and retention can have taken only the run's first so many writes. */
    public void startsAtEarliest(int trimmableWrites) {
        trimmableAtStart = trimmableWrites;
    }

    /** The reader asked for the latest, and has just been told that it is in place. */
    public void startsAtLatest() {
        mayMissSentBefore = history.now();
    }

    public void onChange(Write write) {
        advancePast(write.position(), "A change came at or below a cursor already given");
        delivered.add(write);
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

    /**
     * The reader was told that its cursor has expired, when retention can have taken only the first so many writes,
     * and the layouts up to a stamp.
     */
    public void onExpired(int trimmableWrites, long prunedThrough) {
        prunedAtExpiry = prunedThrough;
        trimmableAtExpiry = trimmableWrites;
    }

    /** Returns whether the reader has come past every acknowledged write of its view. */
    public boolean isCaughtUp(Feed feed) {
        return history.writes().stream()
                .filter(write -> write.isAcknowledged() && (reached == null || reached.isBefore(write.position())))
                .noneMatch(write -> History.isIn(write, feed, view));
    }

    @Override
    public String toString() {
        return "%s of stream %d of feed %d, from %s, now at %s"
                .formatted(reader, view.stream(), view.feed(), from, reached);
    }

    void verify(Feed feed, List<Write> expected) {
        int next = 0;
        long trimmedStamp = highestStampOfFirst(trimmableAtStart);

        for (Write write : expected) {
            if (next < delivered.size() && delivered.get(next).id == write.id) {
                next++;
            } else if (reached == null || reached.isBefore(write.position())) {
                require(
                        !endedAtNow || write.acknowledgedAt > openedAt || isExcused(write, trimmedStamp),
                        "Reading until now missed a write",
                        this,
                        write);

            } else {
                require(isBeforeStart(write) && isExcused(write, trimmedStamp), "A change was skipped", this, write);
            }
        }
        require(
                next == delivered.size(),
                "A change is in the wrong stream",
                this,
                delivered.subList(next, delivered.size()));
        require(
                trimmableAtExpiry < 0 || mayHaveExpired(feed) || wasBeforeADroppedLayout(feed),
                "A cursor expired though nothing after it was trimmed",
                this);
        verifyHandOffs(feed);
    }

    /** A stream that owned a partition for a while cannot tell whether a change trimmed from it fell in that while. */
    private boolean mayHaveExpired(Feed feed) {
        Position cursor = requireNonNullElse(reached, Position.START);
        List<Long> laterLayouts = feed.layouts().stream()
                .map(layout -> Math.max(layout.since(), cursor.completeStamp()) + 1)
                .toList();
        return history.writes().stream()
                .limit(trimmableAtExpiry)
                .filter(write -> write.position == null || cursor.isBefore(write.position))
                .anyMatch(write ->
                        laterLayouts.stream().anyMatch(stamp -> History.isInPartitions(write, stamp, feed, view)));
    }

    private boolean wasBeforeADroppedLayout(Feed feed) {
        Position cursor = requireNonNullElse(reached, Position.START);
        return view.followsLayouts()
                && feed.handOffsAfter(view.stream(), cursor).stream()
                        .anyMatch(handOff ->
                                cursor.completeStamp() < handOff.stamp() && handOff.stamp() <= prunedAtExpiry);
    }

    private boolean isBeforeStart(Write write) {
        return from != null && !from.isBefore(write.position());
    }

    private boolean isExcused(Write write, long trimmedStamp) {
        if (mayMissSentBefore > 0) {
            return write.sentAt < mayMissSentBefore;
        }
        return trimmableAtStart < 0 ? isBeforeStart(write) : write.position().stamp() <= trimmedStamp;
    }

    /** A write that nobody heard of again may have been saved and trimmed at any stamp. */
    private long highestStampOfFirst(int writes) {
        return history.writes().stream()
                .limit(Math.max(0, writes))
                .mapToLong(write -> write.position == null ? UNKNOWN : write.position.stamp())
                .max()
                .orElse(0);
    }

    private void verifyHandOffs(Feed feed) {
        List<HandOff> due = new ArrayList<>();
        if (view.followsLayouts() && from != null && reached != null) {
            for (HandOff handOff : feed.handOffsAfter(view.stream(), from)) {
                if (!reached.isBefore(Position.passed(handOff.stamp()))) {
                    due.add(handOff);
                }
            }
        }
        require(handOffs.equals(due), "The hand-offs differ from the feed's layouts", this, handOffs, due);
    }

    private void advancePast(Position position, String otherwise) {
        require(reached == null || reached.isBefore(position), otherwise, this, position);
        if (reached == null) {
            from = new Position(position.stamp(), position.partition(), position.sequence() - 1);
        }
        reached = position;
    }
}
