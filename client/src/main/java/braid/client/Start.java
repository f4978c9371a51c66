package braid.client;

import static braid.protocol.Arguments.require;

import braid.host.Loop;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.Position;
import braid.model.Stamps;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Located;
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
    private final long stamp;
    /** Whether the stamp stands for a time, which the cluster may give another stamp. */
    private final boolean isTime;

    private Start(List<Cursor> cursors, @Nullable Edge edge, long stamp) {
        this(cursors, edge, stamp, false);
    }

    private Start(List<Cursor> cursors, @Nullable Edge edge, long stamp, boolean isTime) {
        this.isTime = isTime;
        this.cursors = cursors;
        this.edge = edge;
        this.stamp = stamp;
    }

    /** Starts with the oldest change of each shard that is within retention. */
    public static Start earliest() {
        return new Start(List.of(), Edge.EARLIEST, NO_STAMP);
    }

    /** Starts now: no write that is sent after the reader has opened is missed. */
    public static Start latest() {
        return new Start(List.of(), Edge.LATEST, NO_STAMP);
    }

    /**
     * Starts with the tables as they are now: a put for each key that has a value. Then comes a batch that {@linkplain
     * Batch#endsSnapshot() ends the snapshot}, and every later change. It is a {@code CONFLICT} unless all tables {@linkplain Admin#keepLatest keep their latest values}.
     */
    public static Start snapshot() {
        return new Start(List.of(), Edge.SNAPSHOT, NO_STAMP);
    }

    /**
     * Starts with the changes saved at this time or later, by the nodes' clocks. A time in the future is a {@code CONFLICT} if
     * they have shown it before they were set back.
     */
    public static Start at(Instant time) {
        Instant clamped = time.isBefore(Instant.EPOCH) ? Instant.EPOCH : time.isAfter(LAST_TIME) ? LAST_TIME : time;
        return new Start(List.of(), null, Stamps.ofMillis(clamped.toEpochMilli()), true);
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
        return new Start(cursors, other.edge, other.stamp, other.isTime);
    }

    boolean isEarliest() {
        return edge == Edge.EARLIEST;
    }

    boolean isSnapshot() {
        return edge == Edge.SNAPSHOT;
    }

    boolean isEdge() {
        return edge != null;
    }

    /** Returns whether this says where a stream without a cursor starts. */
    boolean hasFallback() {
        return edge != null || stamp != NO_STAMP;
    }

    /** Returns the position of a start by time. */
    Position position(Described described, Loop clock) {
        return Position.passed(stampIn(described, clock));
    }

    private long stampIn(Described described, Loop clock) {
        return isTime
                ? Math.max(Stamps.NONE, described.firstStampAt(Stamps.toMillis(stamp), clock.wallMicros() / 1000) - 1)
                : stamp;
    }

    Start forAllStreams() {
        require(
                cursors.isEmpty(),
                "A group starts at one point for all its streams: earliest, latest, snapshot or a time.");
        return this;
    }

    /** Returns the one stamp for the streams that have no cursor. */
    CompletableFuture<Located> locate(
            Described described, Loop clock, Function<Edge, CompletableFuture<Located>> locator) {
        if (edge != null) {
            return locator.apply(edge);
        }
        require(
                stamp != NO_STAMP,
                "A stream has no cursor to start after. Pass one for each, or say where the others start.");
        return CompletableFuture.completedFuture(new Located(stampIn(described, clock), described.recoveries()));
    }

    /**
     * Does the same for a new group. One that may be a lost group made anew starts before all that it can have left
     * unprocessed, and so expires if any of that is gone. At {@code earliest} that is the feed's first change. A snapshot leaves out nothing.
     */
    CompletableFuture<Located> locateForGroup(
            Described described,
            Loop clock,
            Function<Edge, CompletableFuture<Located>> locator,
            Supplier<CompletableFuture<GroupTicket>> tickets) {
        if (edge == null || isSnapshot()) {
            return locate(described, clock, locator);
        }
        return tickets.get()
                .thenCompose(ticket -> locate(described, clock, locator)
                        .thenApply(now -> !ticket.mayBeOfALostGroup()
                                ? now
                                : new Located(
                                        isEarliest() ? Stamps.NONE : Math.min(ticket.lostAfter(), now.stamp()),
                                        now.recoveries())));
    }

    static Cursor cursorAt(Located located, Feed feed, int stream, int place) {
        return new Cursor(feed.identity(), stream, Position.passed(located.stamp()), located.lineageOf(place));
    }
}
