package braid.kafka;

import braid.model.Feed;
import braid.model.SlotShards;
import braid.model.Table;
import braid.protocol.KafkaProtocol.ShardCopies;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A Kafka partition's replicas. Its records may lie in several shards, and it is as safe as the weakest of those. */
final class PartitionReplicas {
    private static final Comparator<ShardCopies> WEAKEST_FIRST =
            Comparator.comparingInt(shard -> shard.inSync().size());

    private PartitionReplicas() {}

    /** Returns the copies of each partition's weakest shard. One that can have no records gets those of the first shard. */
    static List<ShardCopies> of(Feed topic, List<ShardCopies> byShard) {
        if (topic.isPinned()) {
            Table table = topic.tables().get(0);
            return IntStream.range(0, table.partitions())
                    .mapToObj(partition -> byShard.get(table.foundingShardOf(partition)))
                    .toList();
        }
        List<BitSet> shards =
                Stream.generate(BitSet::new).limit(Topics.partitionsOf(topic)).toList();
        topic.markShards(topic.layouts().get(0), SlotShards.FOUNDING, shards::get);
        return shards.stream()
                .map(own ->
                        own.stream().mapToObj(byShard::get).min(WEAKEST_FIRST).orElse(byShard.get(0)))
                .toList();
    }

    /** Returns how many copies the cluster keeps. A shard has one more while it is being moved. */
    static int factorOf(List<ShardCopies> byShard) {
        return byShard.stream().mapToInt(shard -> shard.nodes().size()).min().orElseThrow();
    }
}
