package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.reshape.Grain;
import braid.reshape.Layouts;
import braid.reshape.Slots;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Earliest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Measures how many changes the parts of a feed had lately. It counts from history, so writing pays nothing for it. */
final class LoadMeter {
    /** A grain is measured again in halves while it has more than this share of a stream's load. */
    private static final int FINEST_SHARE = 8;

    private final NodeContext context;
    private final Feed feed;
    private final Slots slots;
    private final long since;

    LoadMeter(NodeContext context, Feed feed, int windowSeconds) {
        this.context = context;
        this.feed = feed;
        this.slots = new Slots(feed);
        this.since = Stamps.ofMillis(context.loop().wallMicros() / 1000 - windowSeconds * 1000L);
    }

    /** Returns grains that cover all slots in order, weighed by their changes. */
    CompletableFuture<List<Grain>> measure() {
        return Futures.all(
                        Layouts.grainsToMeasure(feed).stream().map(this::weigh).toList())
                .thenCompose(coarse -> {
                    long total = coarse.stream().mapToLong(Grain::weight).sum();
                    return refine(coarse, Math.max(1, total / feed.streams() / FINEST_SHARE));
                });
    }

    private CompletableFuture<List<Grain>> refine(List<Grain> grains, long heaviest) {
        return Futures.all(grains.stream().map(grain -> refine(grain, heaviest)).toList())
                .thenApply(parts -> parts.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<Grain>> refine(Grain grain, long heaviest) {
        long partitions = slots.grain(grain.from(), grain.to()).weight();
        Grain tail = grain.weight() > heaviest ? slots.tail(grain, partitions / 2) : grain;
        if (tail.from() == grain.from() || tail.weight() == 0) {
            return completedFuture(List.of(grain));
        }
        return weigh(tail).thenCompose(weighed -> {
            Grain head = new Grain(grain.from(), tail.from(), Math.max(0, grain.weight() - weighed.weight()));
            return refine(List.of(head, weighed), heaviest);
        });
    }

    /** Where retention has cut into the window, what is left of it counts. */
    private CompletableFuture<Grain> weigh(Grain grain) {
        PartitionSet partitions = slots.partitionsIn(grain);
        if (partitions.isEmpty()) {
            return completedFuture(grain.weighing(0));
        }
        Leaders leaders = context.leaders();
        return leaders.call(new Earliest(grain.shard(), partitions))
                .thenCompose(earliest ->
                        leaders.call(new Count(grain.shard(), partitions, Math.max(since, earliest.stamp()))))
                .thenCompose(then -> leaders.call(new Count(grain.shard(), partitions, Long.MAX_VALUE))
                        .thenApply(now -> grain.weighing(Math.max(0, now.changes() - then.changes()))))
                .exceptionallyCompose(error ->
                        Futures.cause(error) instanceof BraidException no && no.code() == ErrorCode.CURSOR_EXPIRED
                                ? weigh(grain) // A trim came between the questions.
                                : CompletableFuture.failedFuture(error));
    }
}
