package braid.catalog;

import braid.model.Feed;
import braid.model.ShardRange;
import braid.model.SlotShards;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps the slots of retired shards that a restore or a forced recovery concerned. Each began an era of Kafka offsets, which lasts. */
public final class RecoveredRanges {
    /** By shard. */
    public static final Kind<ShardRange> KIND = new Kind<>("recovered/", ShardRange.class);

    private RecoveredRanges() {}

    /** Returns the ranges of these retired shards, and then those of the map. */
    public static List<ShardRange> rangesEver(Catalog catalog) {
        return Stream.concat(catalog.all(KIND, "").stream(), catalog.shardMap().ranges().stream())
                .toList();
    }

    /** Returns every shard whose recoveries concern a slot. */
    public static SlotShards shardsEver(Catalog catalog) {
        List<ShardRange> ranges = rangesEver(catalog);
        return (from, to, visitor) -> {
            for (ShardRange range : ranges) {
                if (from < to && range.overlaps(from, to)) {
                    visitor.accept(range.shard(), Math.max(from, range.from()), Math.min(to, range.to()));
                }
            }
        };
    }

    /** Returns those for a stream of a feed's first layout. */
    public static Set<Integer> ofKafkaPartition(Catalog catalog, Feed feed, int stream) {
        return feed.partitionsOfKafka(stream, shardsEver(catalog)).keySet();
    }
}
