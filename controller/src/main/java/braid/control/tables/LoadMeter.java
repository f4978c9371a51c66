package braid.control.tables;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Worker;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.ShardRange;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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

    private final long windowMillis;
    private long since;

    LoadMeter(NodeContext context, Feed feed, int windowSeconds) {
        this.context = context;
        this.leaders = context.leaders();
        this.calculator = context.host().calculator();
        this.feed = feed;
        this.slots = new Slots(feed);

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
        return leaders.acrossMoves(map -> Futures.all(map.above(since).ranges().stream()
                        .map(range -> weigh(range, grains))
                        .toList()))
                .thenApply(shards -> {
                    Map<SlotGroup, Long> weights = new HashMap<>();
                    shards.forEach(each -> each.forEach((grain, weight) -> weights.merge(grain, weight, Long::sum)));
                    return grains.stream()
                            .map(grain -> grain.weighing(weights.getOrDefault(grain, 0L)))
                            .toList();
                });
    }

    /** Returns the changes that one shard has had of each grain that reaches into it. */
    private CompletableFuture<Map<SlotGroup, Long>> weigh(ShardRange range, List<SlotGroup> all) {
        List<SlotGroup> grains = all.stream()
                .filter(grain -> range.overlaps(grain.from(), grain.to()))
                .toList();
        PartitionSet partitions = slots.partitionsIn(new SlotGroup(range.from(), range.to(), 0));
        return grains.isEmpty() || partitions.isEmpty()
                ? completedFuture(Map.of())
                : calculator.submit(() -> cutsOf(grains)).thenCompose(cuts -> weigh(range, partitions, grains, cuts));
    }

    private long[] cutsOf(List<SlotGroup> grains) {
        return grains.stream()
                .flatMapToLong(grain -> Arrays.stream(slots.partitionsIn(grain).bounds()))
                .sorted()
                .distinct()
                .toArray();
    }

    /** Where retention has cut into the window, what is left of it counts. */
    private CompletableFuture<Map<SlotGroup, Long>> weigh(
            ShardRange range, PartitionSet partitions, List<SlotGroup> grains, long[] cuts) {
        int shard = range.shard();
        long start = Math.max(since, range.since());
        return leaders.call(new Earliest(shard, partitions))
                .thenCompose(earliest -> count(new Count(shard, partitions, Math.max(start, earliest.stamp()), cuts)))
                .thenCompose(then -> count(new Count(shard, partitions, range.until(), cuts))
                        .thenCompose(now -> calculator.submit(() -> grains.stream()
                                .collect(Collectors.toMap(
                                        grain -> grain,
                                        grain -> Math.max(0, sum(grain, cuts, now) - sum(grain, cuts, then)))))))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                        ? weigh(range, grains) // A trim came between the questions.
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
