package braid.merge;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.View;
import braid.peer.NodeContext;
import braid.peer.ToShard;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import braid.shard.Fences;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Earliest;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.ShardProtocol.Stamped;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the stamps that "earliest" and "latest" stand for. */
public final class Locator {
    private final NodeContext context;

    public Locator(NodeContext context) {
        this.context = context;
        context.dispatcher().serve(Locate.class, (link, request) -> locate(request));
    }

    public CompletableFuture<Located> locate(Locate request) {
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
                .thenApply(stamp -> new Located(stamp, recoveries));
    }

    private CompletableFuture<Long> locateIn(@Nullable Feed feed, Locate request) {
        if (feed == null
                || !request.streams().stream()
                        .allMatch(stream -> View.of(feed, stream).existsIn(feed))) {
            return Futures.refused(ErrorCode.NOT_FOUND, "The feed has no such stream or partition.");
        }
        List<Integer> streams =
                request.streams().isEmpty() ? List.of(View.WHOLE_FEED) : List.copyOf(new TreeSet<>(request.streams()));
        SortedMap<Integer, PartitionSet> partitions = everOwned(feed, streams);
        return switch (request.edge()) {
            case EARLIEST ->
                highest(partitions.keySet(), shard -> new Earliest(shard, requireNonNull(partitions.get(shard)), true))
                        .thenApply(stamp ->
                                Math.max(stamp, feed.keptLayouts().get(0).since()));
            case LATEST -> latest(feed, streams, partitions.keySet());
        };
    }

    /** Takes the highest stamp of all the shards, then closes them all just past it. So later writes come above it, and
     * the streams that are being read already can move past the new reader's start, and take it in.
     */
    private CompletableFuture<Long> latest(Feed feed, List<Integer> streams, Set<Integer> owners) {
        Set<Integer> shards = new TreeSet<>(owners);
        shards.addAll(
                streams.contains(View.WHOLE_FEED)
                        ? feed.homes()
                        : streams.stream()
                                .map(stream -> View.of(feed, stream).homeIn(feed))
                                .toList());
        return highest(shards, shard -> new Close(shard, Stamps.NONE))
                .thenCompose(stamp -> highest(shards, shard -> new Close(shard, stamp + 1))
                        .thenCompose(closed -> Futures.all(streams.stream()
                                .filter(stream -> stream >= 0)
                                .map(stream -> requireNoUnknownMove(feed, stream))
                                .toList()))
                        .thenApply(checked -> stamp));
    }

    /** A move that this node has not heard of could have given the stream a shard that was not closed. */
    private CompletableFuture<Boolean> requireNoUnknownMove(Feed feed, int stream) {
        return context.leaders()
                .call(new ReadRegisters(feed.homes().get(stream), Fences.prefix(feed.id(), stream)))
                .thenApply(fences -> {
                    if (Fences.limit(fences.registers(), feed.settled()) != Fences.NO_LIMIT) {
                        throw new BraidException(ErrorCode.BUSY, "Stream " + stream + " is in the middle of a move.");
                    }
                    return true;
                });
    }

    private CompletableFuture<Long> highest(Set<Integer> shards, IntFunction<ToShard<Stamped>> request) {
        return Futures.all(shards.stream()
                        .map(shard -> context.leaders().call(request.apply(shard)))
                        .toList())
                .thenApply(replies ->
                        replies.stream().mapToLong(Stamped::stamp).max().orElse(Stamps.NONE));
    }

    /** Returns whether a forced recovery may have given up changes of a view, also under layouts that are dropped. */
    public static boolean mayHaveLost(Feed feed, View view, Catalog.Recovery recovery) {
        return everOwned(feed, List.of(view.stream())).containsKey(recovery.shard())
                || (view.followsLayouts() && recovery.stamp() < feed.horizonOf(view.stream()));
    }

    /** Returns, by shard, the partitions that any layout still known has given to any of these streams. */
    private static SortedMap<Integer, PartitionSet> everOwned(Feed feed, List<Integer> streams) {
        SortedMap<Integer, PartitionSet> owned = new TreeMap<>();
        for (int stream : streams) {
            for (Layout layout : stream >= 0 ? feed.layouts() : List.of(feed.layout())) {
                feed.partitionsOf(stream, layout)
                        .forEach((shard, set) -> owned.merge(shard, set, (a, b) -> PartitionSet.union(List.of(a, b))));
            }
        }
        return owned;
    }
}
