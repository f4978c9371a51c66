package braid.merge;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import braid.catalog.Catalog;
import braid.catalog.Emptied;
import braid.catalog.Keeping;
import braid.catalog.OwedRows;
import braid.link.Futures;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.Lineage;
import braid.model.PartitionSet;
import braid.model.ShardMap;
import braid.model.SlotShards;
import braid.model.Stamps;
import braid.model.View;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.peer.ToShard;
import braid.protocol.Arguments;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import braid.shard.Fences;
import braid.shard.ShardProtocol.ClosePast;
import braid.shard.ShardProtocol.FindEnd;
import braid.shard.ShardProtocol.FindTrim;
import braid.shard.ShardProtocol.FindUnchanged;
import braid.shard.ShardProtocol.FixStart;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.ShardProtocol.Stretch;
import braid.shard.move.MoveProtocol.CloseLog;
import braid.shard.time.ShardDates;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the stamps that "earliest", "latest", "snapshot" and times stand for. */
public final class Locator {
    private final NodeContext context;

    /** Takes a test of whether a client is a source, which looks through the tables that it is still filling. */
    public Locator(NodeContext context, Predicate<Hello> isSource) {
        this.context = context;
        context.dispatcher().serve(Locate.class, (link, request) -> {
            context.leaders().requireRoom();
            return request.edge() == Edge.SNAPSHOT && !isSource.test(requireNonNull(link.remote()))
                    ? requireAllRows(request.feed()).thenCompose(whole -> locate(request))
                    : locate(request);
        });
    }

    /** A source tells what it owes before it has a new table keep its values, so a copy of the catalog that has the one has the other. */
    private CompletableFuture<Void> requireAllRows(int id) {
        Catalog catalog = context.catalog();
        return catalog.requireFeed(id).thenCompose(feed -> {
            boolean areKept = feed.tables().stream()
                    .allMatch(table -> Keeping.of(catalog, table.id()).latest());
            return (areKept ? CompletableFuture.<Void>completedFuture(null) : catalog.refresh())
                    .thenCompose(current -> awaitOwedRows(feed));
        });
    }

    /**
     * Waits here for the rows that are erased by now, since under steady erasures the client's every retry would meet new ones. A later
     * erasure is like one in the midst of the snapshot: its row follows as a change.
     */
    private CompletableFuture<Void> awaitOwedRows(Feed feed) {
        List<OwedRows> owed = OwedRows.of(context.catalog(), feed);
        if (owed.isEmpty()) {
            return completedFuture(null);
        }
        Set<String> names = owed.stream().map(OwedRows::name).collect(toSet());
        long patience = owed.stream().allMatch(OwedRows::isOfOneRow) ? Leaders.CALL_MICROS : 0;
        return Futures.retrying(context.loop(), patience, () -> {
            OwedRows.requireNone(context.catalog(), feed, names);
            return completedFuture(null);
        });
    }

    private CompletableFuture<Located> locate(Locate request) {
        int recoveries = context.catalog().recoveries().size();
        return context.catalog()
                .requireFeed(request.feed())
                .thenCompose(feed -> {
                    for (int stream : request.streams()) {
                        if (!View.of(feed, stream).existsIn(feed)) {
                            return context.catalog()
                                    .refresh()
                                    .thenCompose(
                                            fresh -> locateIn(context.catalog().feed(feed.id()), request));
                        }
                    }
                    return locateIn(feed, request);
                })
                .thenApply(found -> new Located(
                        found.stamp(), recoveries, found.earliestAt(), found.leaderEpochs(), found.trimmedThrough()));
    }

    private CompletableFuture<Located> locateIn(@Nullable Feed feed, Locate request) {
        List<Integer> streams = request.streams().isEmpty() ? List.of(View.WHOLE_FEED) : request.streams();
        if (feed == null
                || !streams.stream()
                        .allMatch(stream -> viewOf(feed, stream, request).existsIn(feed))) {
            return Futures.refused(ErrorCode.NOT_FOUND, "The feed has no such stream or partition.");
        }
        List<View> views = streams.stream()
                .distinct()
                .map(stream -> viewOf(feed, stream, request))
                .toList();
        return context.leaders().acrossMoves(map -> locateIn(feed, map, views, request));
    }

    private CompletableFuture<Located> locateIn(Feed feed, ShardMap map, List<View> views, Locate request) {
        SlotShards owners = request.edge() == Edge.EARLIEST ? map : map.now();
        BitSet shards = new BitSet();
        for (Layout layout : layoutsFor(feed, request)) {
            if (shards.cardinality() < map.ranges().size()) {
                markShards(feed, owners, views, layout, stream -> shards);
            }
        }
        if (request.streams().isEmpty()) {
            IntStream.range(0, feed.homes().size()).forEach(stream -> markHome(feed.homeSlot(stream), owners, shards));
        }
        return switch (request.edge()) {
            case EARLIEST -> earliest(feed, map, views, shards);
            case LATEST -> latest(feed, map, views, shards, request);
            case SNAPSHOT -> snapshot(feed, map, views, shards);
            case TIME, AGE ->
                context.clock()
                        .compare()
                        .thenCompose(now -> byTime(
                                request,
                                datesOf(feed, map, views, shards),
                                now,
                                () -> latest(feed, map, views, shards, request)));
        };
    }

    /** A stream that has moved, or whose shards have, has changes in other shards. Without a shift a time has its least stamp, so those may be down. */
    private CompletableFuture<Map<Integer, Dates>> datesOf(Feed feed, ShardMap map, List<View> views, BitSet shards) {
        return ShardDates.of(context, shards.stream().boxed().toList()).thenCompose(present -> {
            boolean hasMoved = (feed.layouts().size() > 1 && views.stream().anyMatch(View::followsLayouts))
                    || map.ranges().size() > map.now().shards().size();
            if (!hasMoved || context.catalog().dates().shifts().isEmpty()) {
                return completedFuture(present);
            }
            BitSet all = new BitSet();
            feed.markShards(feed.layout(), map, stream -> all);
            return ShardDates.of(context, all.stream().boxed().toList());
        });
    }

    /** Takes the first stamp that has the time in any of the shards. */
    private CompletableFuture<Located> byTime(
            Locate request,
            CompletableFuture<Map<Integer, Dates>> dates,
            long nowMillis,
            Supplier<CompletableFuture<Located>> end) {
        Arguments.require(request.millis() >= 0, "A time or an age cannot be negative.");
        long millis = request.edge() == Edge.AGE ? Math.max(0, nowMillis - request.millis()) : request.millis();
        return dates.thenCompose(byShard -> {
            long first = ShardDates.least(
                    byShard, own -> own.firstStampAt(millis, context.clock().latestMillis()));
            return noLaterThanTheEnd(new Located(Math.max(Stamps.NONE, first - 1), 0), millis, nowMillis, end);
        });
    }

    /** A leader whose clock is behind goes on stamping before a time that has passed. So such a start goes no further than the end. */
    private CompletableFuture<Located> noLaterThanTheEnd(
            Located dated, long millis, long nowMillis, Supplier<CompletableFuture<Located>> end) {
        boolean isFuture = millis > nowMillis;
        if (dated.stamp() == Stamps.NONE || (isFuture && !context.clock().mayHaveReached(millis))) {
            return completedFuture(dated);
        }
        return end.get().thenApply(closed -> {
            if (dated.stamp() <= closed.stamp()) {
                return dated;
            } else if (isFuture) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Node %d reaches too few clocks that agree to tell whether %s is still to come."
                                .formatted(context.self(), Instant.ofEpochMilli(millis)));
            }
            return closed;
        });
    }

    /** The end of a stream lies beyond its last hand-off, so the shards that it had before have no say in it. */
    private static List<Layout> layoutsFor(Feed feed, Locate request) {
        if (request.firstLayout()) {
            return feed.layouts().subList(0, 1);
        }
        return request.edge() == Edge.EARLIEST ? feed.keptLayouts() : List.of(feed.layout());
    }

    /**
     * Shards are trimmed to different stamps, so the earliest is no position. The reader starts before everything, and
     * each shard leaves out what it had given up at one common stamp.
     */
    private CompletableFuture<Located> earliest(Feed feed, ShardMap map, List<View> views, BitSet shards) {
        long start = feed.keptLayouts().get(0).since(); // No shard keeps a change of a dropped layout.
        PartitionSet tables = feed.allPartitions();
        long emptiedAt = shards.stream()
                .mapToLong(shard -> Emptied.of(context.catalog(), shard))
                .reduce(Stamps.NONE, Math::max);
        return highest(shards, shard -> new FixStart(shard, tables))
                .thenApply(fixed -> Math.max(fixed, emptiedAt))
                .thenCompose(stamp -> {
                    CompletableFuture<Long> trimmed = stamp == Stamps.NONE
                            ? completedFuture(Stamps.NONE)
                            : closePast(stamp, feed, map, views, shards)
                                    .thenCompose(epochs -> findTrim(stamp, feed, map, views, shards));
                    return trimmed.thenApply(last ->
                            new Located(start, 0, stamp, List.of(), Math.max(last, lastInDroppedLayouts(feed, views))));
                });
    }

    /** Returns the stamp up to which a start at the earliest lacks changes of the views' partitions, or 0. */
    private CompletableFuture<Long> findTrim(
            long earliestAt, Feed feed, ShardMap map, List<View> views, BitSet shards) {
        Map<Integer, List<PartitionSet>> byShard = new HashMap<>();
        for (View view : views) {
            for (Layout layout :
                    view.followsLayouts() ? feed.keptLayouts() : feed.layouts().subList(0, 1)) {
                feed.partitionsOf(view.stream(), layout, map)
                        .forEach((shard, set) -> byShard.computeIfAbsent(shard, first -> new ArrayList<>())
                                .add(set));
            }
        }
        return Futures.all(shards.stream()
                        .mapToObj(shard -> context.leaders()
                                .call(new FindTrim(
                                        shard, PartitionSet.union(byShard.getOrDefault(shard, List.of())), earliestAt))
                                .thenCompose(last -> unlessOfOthers(last.stamp(), earliestAt, shard, feed, map, views)))
                        .toList())
                .thenApply(stamps -> stamps.stream().reduce(Stamps.NONE, Math::max));
    }

    /** The removed changes of a view's partitions may all have other keys, or be of another layout. The notes that spare a cursor show that. */
    private CompletableFuture<Long> unlessOfOthers(
            long trimmed, long earliestAt, int shard, Feed feed, ShardMap map, List<View> views) {
        if (trimmed == Stamps.NONE
                || (feed.prefixes().isEmpty() && feed.layouts().size() == 1)) {
            return completedFuture(trimmed);
        }
        Layout layout = feed.layoutAt(trimmed);
        PartitionSet owned = PartitionSet.union(views.stream()
                .map(view -> feed.partitionsOf(view.stream(), view.layoutAt(feed, trimmed), map)
                        .getOrDefault(shard, PartitionSet.NONE))
                .toList());
        return context.leaders().call(new FindTrim(shard, owned, earliestAt)).thenCompose(last -> {
            if (feed.prefixes().isEmpty() && last.stamp() > layout.since()) {
                return completedFuture(trimmed);
            }
            long end = Math.max(last.stamp(), layout.since());
            List<Stretch> stretches = views.stream()
                    .map(view -> new Stretch(view, layout.version(), end))
                    .toList();
            return context.leaders()
                    .call(new FindUnchanged(
                            shard, stretches, context.catalog().recoveries().size()))
                    .thenApply(unchanged -> unchanged.stamp() >= end ? Stamps.NONE : trimmed);
        });
    }

    /** A stream may have lost changes in partitions that it gave away before the oldest layout that is kept. */
    private static long lastInDroppedLayouts(Feed feed, List<View> views) {
        Set<Integer> streams =
                views.stream().filter(View::followsLayouts).map(View::stream).collect(toSet());
        return feed.horizons().stream()
                .filter(horizon -> streams.contains(horizon.stream()))
                .mapToLong(horizon -> horizon.start().stamp())
                .reduce(Stamps.NONE, Math::max);
    }

    /**
     * Takes the highest stamp of all the shards, then closes them all just past it. So later writes come above it, and
     * the streams that are being read already can move past the new reader's start, and take it in.
     */
    private CompletableFuture<Located> latest(
            Feed feed, ShardMap map, List<View> views, BitSet shards, Locate request) {
        boolean hasMoved = !request.firstLayout() && feed.layouts().size() > 1;
        return highest(shards, FindEnd::new)
                .thenApply(stamp -> hasMoved ? Math.max(stamp, feed.layout().since() + 1) : stamp)
                .thenCompose(stamp -> closePast(stamp, feed, map, views, shards).thenApply(epochs -> {
                    Map<Integer, BitSet> merged = new HashMap<>();
                    views.forEach(view -> merged.put(view.stream(), new BitSet()));
                    markShards(
                            feed,
                            map.now(),
                            views,
                            views.get(0).layoutAt(feed, stamp),
                            stream -> requireNonNull(merged.get(stream)));
                    long[] below = feed.lastHandOffsBelow(stamp);
                    long[] passed = feed.lastHandOffsBelow(stamp + 1);
                    List<Integer> sums = new ArrayList<>();
                    for (int stream : request.streams()) {
                        int sum = Lineage.sum(requireNonNull(merged.get(stream)).stream()
                                .map(shard -> requireNonNull(epochs.get(shard)))
                                .toArray());
                        sums.add(
                                viewOf(feed, stream, request).followsLayouts()
                                        ? Lineage.withHandOffs(sum, stamp, below[stream], passed[stream])
                                        : sum);
                    }
                    return new Located(stamp, 0, Stamps.NONE, sums);
                }));
    }

    /** The reader starts just below the snapshot's stamp, since the rows have that stamp. */
    private CompletableFuture<Located> snapshot(Feed feed, ShardMap map, List<View> views, BitSet shards) {
        return CompleteSnapshots.requireKeysInPlace(context.catalog(), feed, views)
                .thenCompose(inPlace -> SnapshotStamps.reserve(context, feed, shards))
                .thenCompose(stamp -> closePast(stamp, feed, map, views, shards)
                        .thenApply(epochs -> new Located(stamp - 1, 0, -stamp, List.of())));
    }

    /** Closes every shard that the views can have up to a stamp, and returns their epochs there. */
    private CompletableFuture<Map<Integer, Integer>> closePast(
            long stamp, Feed feed, ShardMap map, List<View> views, BitSet shards) {
        Map<Integer, Integer> epochs = new HashMap<>();
        return Futures.all(shards.stream()
                        .mapToObj(shard -> map.isOpen(shard)
                                ? context.leaders()
                                        .call(new ClosePast(shard, stamp))
                                        .thenAccept(epoch -> epochs.put(shard, epoch.id()))
                                : context.leaders()
                                        .call(new CloseLog(shard, stamp + 1))
                                        .thenRun(() -> {}))
                        .toList())
                .thenCompose(closed -> Futures.all(views.stream()
                        .filter(View::followsLayouts)
                        .map(view -> requireNoUnknownMove(feed, map, view.stream()))
                        .toList()))
                .thenApply(checked -> epochs);
    }

    /** A move that this node has not heard of could have given the stream a shard that was not closed. */
    private CompletableFuture<Boolean> requireNoUnknownMove(Feed feed, ShardMap map, int stream) {
        return context.leaders()
                .call(new ReadRegisters(map.now().shardAt(feed.homeSlot(stream)), Fences.prefix(feed.id(), stream)))
                .thenApply(fences -> {
                    if (Fences.limit(fences.registers(), feed.settled()) != Fences.NO_LIMIT) {
                        throw new BraidException(ErrorCode.BUSY, "Stream " + stream + " is in the middle of a move.");
                    }
                    return true;
                });
    }

    private CompletableFuture<Long> highest(BitSet shards, IntFunction<ToShard<Stamped>> request) {
        return Futures.all(shards.stream()
                        .mapToObj(shard -> context.leaders().call(request.apply(shard)))
                        .toList())
                .thenApply(replies ->
                        replies.stream().mapToLong(Stamped::stamp).max().orElse(Stamps.NONE));
    }

    private static void markHome(long slot, SlotShards owners, BitSet shards) {
        owners.forEachIn(slot, slot + 1, (shard, from, to) -> shards.set(shard));
    }

    private static View viewOf(Feed feed, int stream, Locate request) {
        return new View(feed.id(), feed.identity(), stream, request.firstLayout());
    }

    /** Marks the shards of {@link View#partitionsAt} for many views at once. */
    private static void markShards(
            Feed feed, SlotShards owners, List<View> views, Layout layout, IntFunction<BitSet> shardsOf) {
        BitSet wanted = new BitSet();
        for (View view : views) {
            BitSet shards = shardsOf.apply(view.stream());
            if (view.stream() >= 0) {
                wanted.set(view.stream());
                markHome(feed.homeSlot(view.stream()), owners, shards);
            } else if (view.stream() == View.WHOLE_FEED) {
                feed.markShards(layout, owners, stream -> shards);
            } else {
                feed.partitionsOf(view.stream(), layout, owners).keySet().forEach(shards::set);
            }
        }
        feed.markShards(layout, owners, stream -> wanted.get(stream) ? shardsOf.apply(stream) : null);
    }
}
