package braid.json;

import static braid.protocol.Arguments.require;

import braid.client.Admin;
import braid.model.Earliest;
import braid.model.Feed;
import braid.model.KafkaFormat.Compression;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.ShardMap;
import braid.model.SlotShards;
import braid.model.StreamShares;
import braid.model.StreamShares.Share;
import braid.model.Table;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A feed; {@code layout} is the version of its present layout. */
public record FeedView(
        String name,
        List<String> tables,
        List<String> prefixes,
        int streams,
        long layout,
        String earliest,
        boolean kafkaTopic,
        String compression,
        boolean headers) {
    /** A feed with what each of its streams has now. */
    public record Detail(@JsonUnwrapped FeedView feed, List<StreamView> streamLayout) {
        public static Detail of(Feed feed, ShardMap shards) {
            StreamShares shares = new StreamShares(feed);
            return new Detail(
                    FeedView.of(feed),
                    IntStream.range(0, feed.streams())
                            .mapToObj(stream -> StreamView.of(feed, stream, shares, shards))
                            .toList());
        }
    }

    /** One stream; {@code ranges} has its partitions by table, as in {@code 0-99,400}. */
    public record StreamView(int stream, long partitions, List<Integer> shards, Map<String, String> ranges) {
        public static StreamView of(Feed feed, int stream, StreamShares shares, ShardMap shards) {
            SortedMap<Integer, Share> byShard =
                    shares.of(stream, feed.layout(), shards.ranges().isEmpty() ? SlotShards.FOUNDING : shards.now());
            long[] bounds = PartitionSet.union(
                            byShard.values().stream().map(Share::partitions).toList())
                    .bounds();
            Map<String, String> ranges = new TreeMap<>();
            long partitions = 0;
            for (int i = 0; i < bounds.length; i += 2) {
                int first = PartitionIds.partition(bounds[i]);
                int last = PartitionIds.partition(bounds[i + 1] - 1);
                ranges.merge(
                        feed.table(PartitionIds.table(bounds[i])).name(),
                        first == last ? String.valueOf(first) : first + "-" + last,
                        (earlier, later) -> earlier + "," + later);
                partitions += last - first + 1;
            }
            return new StreamView(stream, partitions, List.copyOf(byShard.keySet()), ranges);
        }
    }

    /** Changes of a feed's rules for Kafka clients. What is null or false stays as it is. */
    public record Rules(
            @Nullable String earliest,
            @Nullable String compression,
            @Nullable Boolean headers,
            boolean unaligned) {
        public CompletableFuture<FeedView> set(Admin admin, String name) {
            List<Supplier<CompletableFuture<Feed>>> steps = new ArrayList<>();
            if (earliest != null) {
                Earliest owed = Earliest.parse(earliest);
                steps.add(() -> admin.setEarliest(name, owed));
            }
            if (compression != null || headers != null) {
                Compression codec = compression == null ? null : Compression.parse(compression);
                steps.add(() -> admin.setKafkaFormat(name, codec, headers));
            }
            if (unaligned) {
                steps.add(() -> admin.allowUnaligned(name));
            }
            require(!steps.isEmpty(), "Give 'earliest', 'compression', 'headers' or 'unaligned'.");
            CompletableFuture<Feed> changed = steps.remove(0).get();
            for (Supplier<CompletableFuture<Feed>> step : steps) {
                changed = changed.thenCompose(before -> step.get());
            }
            return changed.thenApply(FeedView::of);
        }
    }

    public static FeedView of(Feed feed) {
        return new FeedView(
                feed.name(),
                feed.tables().stream().map(Table::name).toList(),
                feed.prefixes(),
                feed.streams(),
                feed.layout().version(),
                feed.earliest().word(),
                feed.hasTopic(),
                feed.kafkaFormat().compression().word(),
                feed.kafkaFormat().hasHeaders());
    }
}
