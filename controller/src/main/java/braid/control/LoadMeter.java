package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import braid.host.Worker;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.SlotShards;
import braid.model.View;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.reshape.Layouts;
import braid.reshape.SlotGroup;
import braid.reshape.Slots;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import braid.shard.ShardProtocol.Earliest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Measures how many changes the parts of a feed had lately. It counts from history, so writing pays nothing for it. A
 * count goes over all of a shard's partitions, so one count serves all the grains of a shard. The arithmetic grows with
 * grains times tables, so it is done off the loop.
 */
final class LoadMeter {
    /** A grain is measured again in halves while it has more than this share of a stream's load. */
    private static final int FINEST_SHARE = 8;

    private final NodeContext context;
    private final Leaders leaders;
    private final Worker calculator;
    private final Feed feed;
    private final Slots slots;
    private final Map<Integer, PartitionSet> partitionsByShard;
    private final long windowMillis;
    private long since;

    LoadMeter(NodeContext context, Feed feed, int windowSeconds) {
        this.context = context;
        this.leaders = context.leaders();
        this.calculator = context.host().calculator();
        this.feed = feed;
        this.slots = new Slots(feed);
        this.partitionsByShard = feed.partitionsOf(View.WHOLE_FEED, feed.layout(), SlotShards.FOUNDING);
        this.windowMillis = windowSeconds * 1000L;
    }

    /** Returns grains that cover all slots in order, weighed by their changes. */
    CompletableFuture<List<SlotGroup>> measure() {
        return context.clock()
                .compare()
                .thenCompose(now -> {
                    since = context.catalog().dates().presentStampAt(now - windowMillis);
                    return calculator.submit(() -> Layouts.grainsToMeasure(feed));
                })
                .thenCompose(this::weigh)
                .thenCompose(coarse -> {
                    long total = coarse.stream().mapToLong(SlotGroup::weight).sum();
                    return refine(coarse, Math.max(1, total / feed.streams() / FINEST_SHARE));
                });
    }

    private CompletableFuture<List<SlotGroup>> refine(List<SlotGroup> grains, long heaviest) {
        List<SlotGroup> whole = new ArrayList<>();
        return calculator
                .submit(() -> {
                    List<SlotGroup> halves = new ArrayList<>();
                    for (SlotGroup grain : grains) {
                        List<SlotGroup> parts = grain.weight() > heaviest ? slots.halves(grain) : List.of(grain);
                        (parts.size() == 1 ? whole : halves).addAll(parts);
                    }
                    return halves;
                })
                .thenCompose(halves -> halves.isEmpty()
                        ? completedFuture(halves)
                        : weigh(halves).thenCompose(weighed -> refine(weighed, heaviest)))
                .thenApply(fine -> Stream.concat(whole.stream(), fine.stream())
                        .sorted(Comparator.comparingLong(SlotGroup::from))
                        .toList());
    }

    private CompletableFuture<List<SlotGroup>> weigh(List<SlotGroup> grains) {
        Map<Integer, List<SlotGroup>> byShard =
                grains.stream().collect(groupingBy(SlotGroup::shard, TreeMap::new, toList()));
        return Futures.all(byShard.entrySet().stream()
                        .map(each -> weigh(each.getKey(), each.getValue()))
                        .toList())
                .thenApply(shards -> shards.stream().flatMap(List::stream).toList());
    }

    /** Where retention has cut into the window, what is left of it counts. */
    private CompletableFuture<List<SlotGroup>> weigh(int shard, List<SlotGroup> grains) {
        PartitionSet partitions = partitionsByShard.get(shard);
        if (partitions == null) {
            return completedFuture(
                    grains.stream().map(grain -> grain.weighing(0)).toList());
        }
        return calculator.submit(() -> cutsOf(grains)).thenCompose(cuts -> weigh(shard, partitions, grains, cuts));
    }

    private long[] cutsOf(List<SlotGroup> grains) {
        return grains.stream()
                .flatMapToLong(grain -> Arrays.stream(slots.partitionsIn(grain).bounds()))
                .sorted()
                .distinct()
                .toArray();
    }

    private CompletableFuture<List<SlotGroup>> weigh(
            int shard, PartitionSet partitions, List<SlotGroup> grains, long[] cuts) {
        return leaders.call(new Earliest(shard, partitions))
                .thenCompose(earliest -> count(new Count(shard, partitions, Math.max(since, earliest.stamp()), cuts)))
                .thenCompose(then -> count(new Count(shard, partitions, Long.MAX_VALUE, cuts))
                        .thenCompose(now -> calculator.submit(() -> grains.stream()
                                .map(grain ->
                                        grain.weighing(Math.max(0, sum(grain, cuts, now) - sum(grain, cuts, then))))
                                .toList())))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                        ? weigh(shard, grains) // A trim came between the questions.
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<long[]> count(Count request) {
        return leaders.call(request).thenApply(Counted::sums);
    }

    /** Grains do not overlap, so each range of a grain's partitions reaches from one cut to the next. */
    private long sum(SlotGroup grain, long[] cuts, long[] sums) {
        long[] bounds = slots.partitionsIn(grain).bounds();
        long sum = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            sum += sums[Arrays.binarySearch(cuts, bounds[i]) + 1];
        }
        return sum;
    }
}
