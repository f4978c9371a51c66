package braid.model;

import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What each stream of a feed has in each shard, for those who ask about many streams. {@link Feed#partitionsOf} hashes
 * every prefix for every table at each call, and this does so once.
 */
public final class StreamShares {
    /** Some partitions of one shard, and of the feed's prefixes those whose keys are in them. */
    public record Share(PartitionSet partitions, List<String> prefixes) {}

    private record Placed(String prefix, long partitionId) {}

    private final Feed feed;
    private final NavigableMap<Long, List<Placed>> bySlot = new TreeMap<>();

    public StreamShares(Feed feed) {
        this.feed = feed;
        for (String prefix : feed.prefixes()) {
            Bytes key = Bytes.utf8(prefix);
            for (Table table : feed.tables()) {
                int partition = table.partitionOf(key);
                bySlot.computeIfAbsent(table.slotOf(partition), slot -> new ArrayList<>())
                        .add(new Placed(prefix, PartitionIds.of(table.id(), partition)));
            }
        }
    }

    /** Returns whether this serves a feed, whose tables and prefixes never change. */
    public boolean isOf(Feed other) {
        return feed.identity() == other.identity();
    }

    /** Returns a stream's shares by shard. They have the partitions of {@link Feed#partitionsOf}. */
    public SortedMap<Integer, Share> of(int stream, Layout layout, SlotShards owners) {
        SortedMap<Integer, Share> shares = new TreeMap<>();
        if (feed.prefixes().isEmpty() || stream <= View.WHOLE_FEED) {
            feed.partitionsOf(stream, layout, owners)
                    .forEach((shard, set) -> shares.put(shard, new Share(set, feed.prefixes())));
            return shares;
        }
        SortedMap<Integer, List<Placed>> byShard = new TreeMap<>();
        for (int range = 0; range < layout.starts().length; range++) {
            if (layout.owners()[range] == stream) {
                bySlot.subMap(layout.starts()[range], layout.endOf(range, feed.shards()))
                        .forEach((slot, placed) -> owners.forEachIn(
                                slot,
                                slot + 1,
                                (shard, from, to) -> byShard.computeIfAbsent(shard, first -> new ArrayList<>())
                                        .addAll(placed)));
            }
        }
        byShard.forEach((shard, placed) -> shares.put(shard, shareOf(placed)));
        return shares;
    }

    private static Share shareOf(List<Placed> placed) {
        return new Share(
                PartitionSet.of(placed.stream().mapToLong(Placed::partitionId).toArray()),
                placed.stream().map(Placed::prefix).distinct().toList());
    }
}
