package braid.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.model.View;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Turns a reader's options into cursors and an end, and refuses those that do not fit the feed. Runs on the loop. */
final class ReaderOpener {
    private final LoopGate gate;
    private final PageRouter switchboard;
    private final ReadOptions options;
    private final long askedAt;
    private long trimmedThrough = Stamps.NONE;

    ReaderOpener(LoopGate gate, PageRouter switchboard, ReadOptions options) {
        this.gate = gate;
        this.switchboard = switchboard;
        this.options = options;
        this.askedAt = switchboard.nodes.loop.nowMicros();
    }

    CompletableFuture<Reader> openReader() {
        List<Integer> streams = options.selection();
        return describe(streams).thenCompose(described -> {
            options.start.cursors.forEach(cursor -> checkStreamOf(cursor, streams));
            return openAt(described, streams, List.of());
        });
    }

    /**
     * Retention may pass the earliest point between finding it and subscribing. So such a reader is given out only once
     * every stream has been served from its start, and until then an expired start is found anew. If that gives the
     * same cursors, what has expired is a cursor of the caller's.
     */
    private CompletableFuture<Reader> openAt(Described described, List<Integer> streams, List<Cursor> expired) {
        return cursors(described, streams)
                .thenCompose(cursors -> openIntake(described, streams).thenCompose(intake -> {
                    Reader reader = new Reader(intake, cursors, trimmedThrough(described));
                    if (!options.start.isEarliest()
                            || options.start.cursors.size() == cursors.size()
                            || cursors.equals(expired)) {
                        return completedFuture(reader);
                    }
                    return intake.expiresAtOnce()
                            .thenCompose(
                                    expires -> expires ? openAt(described, streams, cursors) : completedFuture(reader));
                }));
    }

    /** Describes the feed, and refuses unless the cursors are its own and it has these streams. */
    CompletableFuture<Described> describe(List<Integer> streams) {
        Describe describe = new Describe(options.feed, false, knownIdentity());
        CompletableFuture<Described> asked = options.readsFirstLayout()
                ? switchboard.describeShared(describe, options.via)
                : switchboard.nodes.call(describe, options.via);
        return asked.thenCompose(described -> {
            Feed feed = described.feed();
            options.start.cursors.forEach(
                    cursor -> SubscriptionSet.checkFits(cursor, feed, options.readsFirstLayout()));
            for (int stream : streams) {
                if (!new View(feed.id(), feed.identity(), stream, options.readsFirstLayout()).existsIn(feed)) {
                    return confirmExists(feed, stream).thenCompose(exists -> describe(streams));
                }
            }
            return completedFuture(described);
        });
    }

    /** Returns the stamp at which these streams start, or with none named, all. */
    CompletableFuture<Located> locateStart(Described described, List<Integer> streams) {
        return options.start.locate(
                described, streams, options.readsFirstLayout(), switchboard.nodes.loop, this::locate);
    }

    CompletableFuture<Located> locateGroup(Described described, String group) {
        return options.start.locateForGroup(
                described,
                switchboard.nodes.loop,
                this::locate,
                () -> switchboard.nodes.call(new GetGroupTicket(group), options.via));
    }

    CompletableFuture<SubscriptionSet> openIntake(Described described, List<Integer> streams) {
        Feed feed = described.feed();
        CompletableFuture<Long> lastStamp = options.untilNow
                ? locate(feed, streams, Edge.LATEST).thenApply(Located::stamp)
                : completedFuture(SubscriptionSet.NEVER);
        return lastStamp.thenApply(stamp -> {
            SubscriptionSet intake = new SubscriptionSet(gate, switchboard, feed, options, stamp);
            intake.scan.setDates(described.dates());
            return intake;
        });
    }

    /** To follow a whole feed or a partition from a cursor needs no layout, so it need not wait for the catalog's leader. */
    private long knownIdentity() {
        List<Cursor> cursors = options.start.cursors;
        boolean needsNoLayout = cursors.size() == 1 && cursors.get(0).stream() < 0 && !options.untilNow;
        return needsNoLayout || (options.cachedFeed && !cursors.isEmpty())
                ? cursors.get(0).feedIdentity()
                : 0;
    }

    private CompletableFuture<List<Cursor>> cursors(Described described, List<Integer> streams) {
        List<Cursor> cursors = new ArrayList<>(options.start.cursors);
        List<Integer> others = new ArrayList<>(streams);
        others.removeAll(cursors.stream().map(Cursor::stream).toList());
        CompletableFuture<?> located = others.isEmpty()
                ? completedFuture(null)
                : locateStart(described, others)
                        .thenAccept(at -> IntStream.range(0, others.size())
                                .forEach(i -> cursors.add(Start.cursorAt(at, described.feed(), others.get(i), i))));
        return located.thenApply(done -> cursors.stream()
                .map(cursor -> cursor.withFirstLayout(options.readsFirstLayout()))
                .sorted(Comparator.comparingInt(Cursor::stream))
                .toList());
    }

    private CompletableFuture<Located> locate(Feed feed, List<Integer> streams, Edge edge) {

        return locate(new Locate(feed.id(), streams, edge, options.readsFirstLayout()));
    }

    private CompletableFuture<Located> locate(Locate request) {
        return switchboard
                .nodes
                .call(request.delayedBy(switchboard.nodes.loop.nowMicros() - askedAt), options.via)
                .thenApply(found -> {
                    if (request.edge() == Edge.EARLIEST && options.start.isEarliest()) {
                        trimmedThrough = found.trimmedThrough();
                    }
                    return found;
                });
    }

    /** Tells that of the start which was located last. See {@link Reader#trimmedThrough}. */
    private Optional<Instant> trimmedThrough(Described described) {
        return trimmedThrough == Stamps.NONE
                ? Optional.empty()
                : Optional.of(described.dates().timeOf(trimmedThrough));
    }

    private static void checkStreamOf(Cursor cursor, List<Integer> streams) {
        if (!streams.contains(cursor.stream())) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    "The cursor is for %s, which is not what is being read. A cursor resumes only what gave it."
                            .formatted(nameOf(cursor.stream())));
        }
    }

    /** A node that is cut off describes a feed as it last knew it, but never locates by that what a resize may have made. */
    private CompletableFuture<Located> confirmExists(Feed feed, int stream) {
        if (stream < 0 || options.readsFirstLayout()) {
            throw missing(feed, stream);
        }
        boolean hasCursor = options.start.cursors.stream().anyMatch(cursor -> cursor.stream() == stream);
        return locate(feed, List.of(stream), Edge.EARLIEST)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.cause(error) instanceof BraidException no && no.code() == ErrorCode.NOT_FOUND
                                ? hasCursor ? View.of(feed, stream).lostIn(feed) : missing(feed, stream)
                                : error));
    }

    private BraidException missing(Feed feed, int stream) {
        int streams = options.readsFirstLayout() ? feed.layouts().get(0).streams() : feed.streams();
        String remedy = stream >= 0
                ? "Its streams are 0 to " + (streams - 1) + "."
                : feed.isTable()
                        ? "Its partitions are 0 to " + (feed.tables().get(0).partitions() - 1) + "."
                        : "Read the partition from its table.";
        return new BraidException(
                ErrorCode.NOT_FOUND, "'%s' has no %s. %s".formatted(feed.name(), nameOf(stream), remedy));
    }

    private static String nameOf(int stream) {
        if (stream == View.WHOLE_FEED) {
            return "the whole feed";
        }
        return stream >= 0 ? "stream " + stream : "partition " + View.partitionOf(stream);
    }
}
