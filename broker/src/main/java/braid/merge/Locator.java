package braid.merge;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.compaction.CompactionProtocol.ReserveSnapshot;
import braid.compaction.CompactionProtocol.SnapshotReserved;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.Lineage;
import braid.model.PartitionSet;
import braid.model.ShardMap;
import braid.model.SlotShards;
import braid.model.Stamps;
import braid.model.Table;
import braid.model.View;
import braid.peer.NodeContext;
import braid.peer.ToShard;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import braid.shard.Fences;
import braid.shard.MoveProtocol;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.ClosePast;
import braid.shard.ShardProtocol.FixStart;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.ShardProtocol.Stamped;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the stamps that "earliest", "latest" and "snapshot" stand for. */
public final class Locator {
    private static final int RESERVATIONS = 3;

    private final NodeContext context;

    public Locator(NodeContext context) {
        this.context = context;
        context.dispatcher().serve(Locate.class, (link, request) -> {
            context.leaders().requireRoom();
            return locate(request);
        });
    }

    public CompletableFuture<Located> locate(Locate request) {
        int recoveries = context.catalog().recoveries().size();
        return context.catalog()
                .requireFeed(request.feed())
                .thenCompose(feed -> {
                    for (int stream : request.streams()) {
                        if (!viewOf(feed, stream, request).existsIn(feed)) {
                            return context.catalog()
                                    .refresh()
                                    .thenCompose(
                                            fresh -> locateIn(context.catalog().feed(feed.id()), request));
                        }
                    }
                    return locateIn(feed, request);
                })
                .thenApply(found -> new Located(found.stamp(), recoveries, found.earliestAt(), found.leaderEpochs()));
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
        };
    }

    /** The end of a stream lies beyond its last hand-off, so the shards that it had before have no say in it. */
    private static List<Layout> layoutsFor(Feed feed, Locate request) {
        if (request.firstLayout()) {
            return List.of(feed.topicLayout());
        }
        return request.edge() == Edge.EARLIEST ? feed.keptLayouts() : List.of(feed.layout());
    }

    /**
     * Shards are trimmed to different stamps, so the earliest is no position. The reader starts before everything, and
     * each shard leaves out what it had given up at one common stamp.
     */
    private CompletableFuture<Located> earliest(Feed feed, ShardMap map, List<View> views, BitSet shards) {
        long start = feed.keptLayouts().get(0).since(); // No shard keeps a change of a dropped layout.
        PartitionSet tables =
                PartitionSet.ofTables(feed.tables().stream().mapToInt(Table::id).toArray());
        return highest(shards, shard -> new FixStart(shard, tables))
                .thenCompose(stamp -> stamp == Stamps.NONE
                        ? completedFuture(Stamps.NONE)
                        : closePast(stamp, feed, map, views, shards).thenApply(epochs -> stamp))
                .thenApply(earliestAt -> new Located(start, 0, earliestAt, List.of()));
    }

    /**
     * Takes the highest stamp of all the shards, then closes them all just past it. So later writes come above it, and
     * the streams that are being read already can move past the new reader's start, and take it in.
     */
    private CompletableFuture<Located> latest(
            Feed feed, ShardMap map, List<View> views, BitSet shards, Locate request) {
        boolean hasMoved = !request.firstLayout() && feed.layouts().size() > 1;
        return highest(shards, shard -> new Close(shard, Stamps.NONE))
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

    /** The snapshot's stamp is found as the latest is. The reader starts just below it, since the rows have that stamp. */
    private CompletableFuture<Located> snapshot(Feed feed, ShardMap map, List<View> views, BitSet shards) {
        return reserve(feed, shards, feed.layout().since() + 1, RESERVATIONS)
                .thenCompose(stamp -> closePast(stamp, feed, map, views, shards)
                        .thenApply(epochs -> new Located(stamp - 1, 0, -stamp, List.of())));
    }

    /** Returns a stamp that all shards have reserved. One whose stamps are far ahead takes the others along in the next attempt. */
    private CompletableFuture<Long> reserve(Feed feed, BitSet shards, long atLeast, int attempts) {
        List<Integer> tables = feed.tables().stream().map(Table::id).toList();
        return Futures.all(shards.stream()
                        .mapToObj(shard -> context.leaders().call(new ReserveSnapshot(shard, tables, atLeast)))
                        .toList())
                .thenCompose(spans -> {
                    long stamp = spans.stream()
                            .mapToLong(SnapshotReserved::from)
                            .max()
                            .orElseThrow();
                    if (spans.stream().allMatch(span -> stamp <= span.through())) {
                        return completedFuture(stamp);
                    }
                    return attempts > 1
                            ? reserve(feed, shards, stamp, attempts - 1)
                            : Futures.refused(
                                    ErrorCode.BUSY, "The shards have not agreed on a moment for the snapshot yet.");
                });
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
                                        .call(new MoveProtocol.CloseLog(shard, stamp + 1))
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
                markHome(view.homeSlotIn(feed), owners, shards);
            } else if (view.stream() == View.WHOLE_FEED) {
                feed.markShards(view.firstLayout() ? feed.layout() : layout, owners, stream -> shards);
            } else {
                feed.partitionsOf(view.stream(), layout, owners).keySet().forEach(shards::set);
            }
        }
        feed.markShards(layout, owners, stream -> wanted.get(stream) ? shardsOf.apply(stream) : null);
    }
}
