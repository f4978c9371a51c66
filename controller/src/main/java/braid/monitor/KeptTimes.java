package braid.monitor;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.catalog.RetentionRules;
import braid.model.CompactionRules;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.View;
import braid.protocol.GroupProtocol.StreamStatus;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * For how long each stream's changes are kept, as one round of monitoring sees it. A feed's tables are gone through once and
 * not for each stream, since a feed can have thousands of both.
 */
final class KeptTimes {
    /** The retention of a feed, and the streams of which a size limit leaves less. */
    private record OfFeed(long millis, Map<Integer, Long> shorter) {}

    private final Catalog catalog;
    private final HealthSample sighting;
    private final Map<String, OfFeed> byFeed = new HashMap<>();

    KeptTimes(Catalog catalog, HealthSample sighting) {
        this.catalog = catalog;
        this.sighting = sighting;
    }

    long millisOf(StreamStatus stream) {
        Feed feed = catalog.feed(stream.feed());
        if (feed == null) {
            return catalog.retentionMillis();
        }
        OfFeed kept = byFeed.computeIfAbsent(feed.name(), name -> workOut(feed));
        long history = kept.shorter.getOrDefault(stream.stream(), kept.millis);
        CompactionRules rules =
                stream.offset() >= 0 ? Keeping.of(catalog, feed.id()).policy() : null;
        // Beyond its tombstones, a consumer of a compacted topic gets no error, so this is its only warning.
        return rules == null
                ? history
                : Math.min(
                        Math.min(history, CompactionRules.FOR_EVER) + rules.tombstoneMillis(),
                        rules.under(catalog.retentionMillis()).valueMillis());
    }

    private OfFeed workOut(Feed feed) {
        long retention = RetentionRules.shortestMillisOf(catalog, feed);
        Map<Integer, BitSet> shardsByStream = new HashMap<>();
        feed.markShards(
                feed.layout(),
                catalog.shardMap(),
                stream -> shardsByStream.computeIfAbsent(stream, first -> new BitSet()));
        PartitionSet tables = feed.allPartitions();
        Map<Integer, Long> byShard = new HashMap<>();
        Map<Integer, Long> shorter = new HashMap<>();
        shardsByStream.forEach((stream, shards) -> shards.stream()
                .mapToLong(shard -> byShard.computeIfAbsent(shard, first -> sighting.keptMillis(shard, tables)))
                .filter(millis -> millis < retention)
                .forEach(millis -> shorter.merge(stream, millis, Math::min)));
        shorter.values().stream().min(Long::compare).ifPresent(least -> shorter.put(View.WHOLE_FEED, least));
        return new OfFeed(retention, shorter);
    }
}
