package braid.reshape;

import braid.model.Feed;
import braid.model.Layout;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Table;
import braid.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Where a feed's partitions lie among the slots. */
public final class Slots {
    private final Feed feed;

    /** For a prefix feed, its few partitions by slot. */
    private final NavigableMap<Long, PartitionSet> named = new TreeMap<>();

    public Slots(Feed feed) {
        this.feed = feed;
        for (Table table : feed.tables()) {
            for (String prefix : feed.prefixes()) {
                int partition = table.partitionOf(Bytes.utf8(prefix));
                named.merge(
                        table.slotOf(partition),
                        PartitionSet.of(PartitionIds.of(table.id(), partition)),
                        (one, other) -> PartitionSet.union(List.of(one, other)));
            }
        }
    }

    public PartitionSet partitionsIn(SlotGroup grain) {
        return PartitionSet.union(
                feed.prefixes().isEmpty()
                        ? feed.tables().stream()
                                .map(table -> table.partitionsIn(grain.from(), grain.to()))
                                .toList()
                        : named.subMap(grain.from(), grain.to()).values());
    }

    /** Returns some slots of one shard, weighed by their partitions. */
    public SlotGroup grain(long from, long to) {
        long partitions = 0;
        if (feed.prefixes().isEmpty()) {
            for (Table table : feed.tables()) {
                partitions += table.countIn(from, to);
            }
        } else {
            partitions = named.subMap(from, to).values().stream()
                    .mapToLong(Slots::sizeOf)
                    .sum();
        }
        return new SlotGroup(from, to, partitions);
    }

    /** Cuts each shard into equal parts, and again wherever a range of these layouts starts. */
    public List<SlotGroup> grains(int partsOfShard, Layout... layouts) {
        return cut(feed, partsOfShard, layouts).stream()
                .map(grain -> grain(grain.from(), grain.to()))
                .toList();
    }

    /** Returns the same grains unweighed, which costs nothing for each table. */
    static List<SlotGroup> cut(Feed feed, int partsOfShard, Layout... layouts) {
        long step = Table.SLOTS_PER_SHARD / partsOfShard;
        long[] cuts = LongStream.concat(
                        LongStream.rangeClosed(0, (long) feed.shards() * partsOfShard)
                                .map(part -> part * step),
                        Arrays.stream(layouts).flatMapToLong(layout -> Arrays.stream(layout.starts())))
                .sorted()
                .distinct()
                .toArray();
        return IntStream.range(1, cuts.length)
                .mapToObj(i -> new SlotGroup(cuts[i - 1], cuts[i], 0))
                .toList();
    }

    /** Returns the longest end of a grain that has at most this many partitions. */
    public SlotGroup tail(SlotGroup grain, long partitions) {
        long low = grain.from();
        long high = grain.to();
        while (low < high) {
            long middle = (low + high) / 2;
            if (grain(middle, grain.to()).weight() <= partitions) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low == grain.to() ? new SlotGroup(low, low, 0) : grain(low, grain.to());
    }

    /** Cuts a grain into two with about as many partitions each, or returns it as it is if that cannot be done. */
    public List<SlotGroup> halves(SlotGroup grain) {
        SlotGroup tail = tail(grain, grain(grain.from(), grain.to()).weight() / 2);
        return tail.from() == grain.from() || tail.weight() == 0
                ? List.of(grain)
                : List.of(grain(grain.from(), tail.from()), tail);
    }

    /** Returns into how many parts to cut shards so that streams come out even: a power of two, and 1 if it will do. */
    public int partsOfShardFor(int streams, int grainsPerStream) {
        int parts = 1;
        while ((long) parts * feed.shards() < (long) grainsPerStream * streams) {
            parts *= 2;
        }
        return parts;
    }

    private static long sizeOf(PartitionSet set) {
        long partitions = 0;
        for (int i = 0; i < set.bounds().length; i += 2) {
            partitions += set.bounds()[i + 1] - set.bounds()[i];
        }
        return partitions;
    }
}
