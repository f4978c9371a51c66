package braid.client;

import static braid.protocol.Arguments.require;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Position;
import braid.model.Stamps;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where reading begins. */
public final class Start {
    private static final long NO_STAMP = -1;
    private static final Instant LAST_TIME = Stamps.toInstant(Long.MAX_VALUE);

    final List<Cursor> cursors;
    private final @Nullable Edge edge;

    /** Without an edge, a stamp. With one, its milliseconds, if it has any. */
    private final long value;

    private Start(List<Cursor> cursors, @Nullable Edge edge, long value) {
        this.cursors = cursors;
        this.edge = edge;
        this.value = value;
    }

    /** Starts with the oldest change of each shard that is within retention. */
    public static Start earliest() {
        return new Start(List.of(), Edge.EARLIEST, 0);
    }

    /** Starts now: no write that is sent after the reader has opened is missed. */
    public static Start latest() {
        return new Start(List.of(), Edge.LATEST, 0);
    }

    /**
     * Starts with the tables as they are now: a put for each key that has a value. Then comes a batch that {@linkplain
     * Batch#endsSnapshot() ends the snapshot}, and every later change. It is a {@code CONFLICT} unless all tables {@linkplain
     * Admin#keepLatest keep their latest values}.
     */
    public static Start snapshot() {
        return new Start(List.of(), Edge.SNAPSHOT, 0);
    }

    /**
     * Starts with the changes saved at this time or later, by the nodes' clocks. If it has passed, no later write is missed. A
     * time in the future is a {@code CONFLICT} if the clocks have shown it before they were set back.
     */
    public static Start at(Instant time) {
        Instant clamped = time.isBefore(Instant.EPOCH) ? Instant.EPOCH : time.isAfter(LAST_TIME) ? LAST_TIME : time;
        return new Start(List.of(), Edge.TIME, clamped.toEpochMilli());
    }

    /** Starts {@linkplain #at at} the time that lies so far back by the nodes' clocks. */
    public static Start ago(Duration age) {
        require(!age.isNegative(), "An age cannot be negative.");
        Duration longest = Duration.between(Instant.EPOCH, LAST_TIME);
        return new Start(List.of(), Edge.AGE, (age.compareTo(longest) < 0 ? age : longest).toMillis());
    }

    /** Starts with the changes whose stamps are above this one. */
    public static Start afterStamp(long stamp) {
        return new Start(List.of(), null, Math.max(Stamps.NONE, stamp));
    }

    /** Resumes each stream after its cursor. */
    public static Start after(Cursor... cursors) {
        return after(List.of(cursors));
    }

    public static Start after(Collection<Cursor> cursors) {
        require(
                cursors.stream().map(Cursor::stream).distinct().count() == cursors.size(),
                "Two cursors are for the same stream. Pass one.");
        return new Start(List.copyOf(cursors), null, NO_STAMP);
    }

    /** Says where the streams start that have no cursor. Without this, such a stream is an error. */
    public Start orElse(Start other) {
        return new Start(cursors, other.edge, other.value);
    }

    /** Returns the same start for an attempt that is made so much later. Only an age differs. */
    public Start delayedBy(Duration delay) {
        return edge == Edge.AGE ? new Start(cursors, edge, value + delay.toMillis()) : this;
    }

    boolean isEarliest() {
        return edge == Edge.EARLIEST;
    }

    boolean isSnapshot() {
        return edge == Edge.SNAPSHOT;
    }

    boolean isEdge() {
        return edge == Edge.EARLIEST || edge == Edge.LATEST;
    }

    /** Returns whether this says where a stream without a cursor starts. */
    boolean hasFallback() {
        return edge != null || value != NO_STAMP;
    }

    Start forAllStreams() {
        require(
                cursors.isEmpty(),
                "A group starts at one point for all its streams: earliest, latest, snapshot or a time.");
        return this;
    }

    /** Returns the one stamp for streams that have no cursor: for these, or with none named for all. */
    CompletableFuture<Located> locate(
            Described described,
            List<Integer> streams,
            boolean firstLayout,
            Loop clock,
            Function<Locate, CompletableFuture<Located>> locator) {
        require(
                hasFallback(),
                "A stream has no cursor to start after. Pass one for each, or say where the others start.");
        if (edge == null) {
            return CompletableFuture.completedFuture(Located.given(value, described.recoveries()));
        }
        if (edge == Edge.TIME) {
            described.dates().requirePlaced(value, described.nowMillis(), clock.wallMicros() / 1000);
        }
        return locator.apply(new Locate(described.feed().id(), streams, edge, firstLayout, value));
    }

    /**
     * Does the same for a new group. One that may be a lost group made anew starts before all that it can have left
     * unprocessed, and so expires if any of that is gone. At {@code earliest} that is the feed's first change. A snapshot is
     * refused, since it would not show what was deleted after the lost group's checkpoints.
     */
    CompletableFuture<Located> locateForGroup(
            Described described,
            Loop clock,
            Function<Locate, CompletableFuture<Located>> locator,
            Supplier<CompletableFuture<GroupTicket>> tickets) {
        if (edge == null || edge == Edge.TIME) {
            return locate(described, List.of(), false, clock, locator);
        }
        return tickets.get()
                .thenCompose(ticket -> isSnapshot() && ticket.mayBeOfALostGroup()
                        ? Futures.refused(
                                ErrorCode.CONFLICT,
                                "A restore or a recovery may have lost this group, and a new snapshot would not show the keys that were deleted since. Empty its copy, then see 'braid group accept-new'.")
                        : locate(described, List.of(), false, clock, locator)
                                .thenApply(now -> !ticket.mayBeOfALostGroup()
                                        ? now
                                        : new Located(
                                                Math.min(asOf(ticket.lostAfter()), now.stamp()), now.recoveries())));
    }

    /** Returns whether this is a time that lies after another. */
    boolean isAfter(long millis) {
        return edge == Edge.TIME && value > millis;
    }

    /** Returns whether this start stands for a group's, whenever that was made. One that moves with time does not. */
    boolean isSurely(Cursor groupStart, Feed feed, Dates dates) {
        long stamp = groupStart.position().stamp();
        if (edge == null) {
            return value == stamp;
        }
        return switch (edge) {
            case EARLIEST ->
                groupStart.lineage().earliestAt() > Stamps.NONE
                        || stamp <= feed.keptLayouts().get(0).since();
            case TIME -> Math.max(Stamps.NONE, dates.firstStampAt(value, dates.millisOf(stamp)) - 1) == stamp;
            case AGE, LATEST, SNAPSHOT -> false;
        };
    }

    /** Returns the lowest stamp that a start which moves with time can have stood for since another stamp. */
    private long asOf(long stamp) {
        return isEarliest() ? Stamps.NONE : Math.max(Stamps.NONE, stamp - Stamps.ofMillis(value));
    }

    static Cursor cursorAt(Located located, Feed feed, int stream, int place) {
        return new Cursor(feed.identity(), stream, Position.passed(located.stamp()), located.lineageOf(place));
    }
}
