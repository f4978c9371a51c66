package braid.simulation.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Schema;
import braid.catalog.Schema.Definition;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.shard.Registers.Put;
import braid.simulation.SimCluster;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.StockHash;
import braid.simulation.Story;
import braid.wire.Records;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A pinned table keeps the hash that release 0.6.1 stored for it in a shard. */
final class EarlierPartitionersTest extends Story {
    private static final int PARTITIONS = 4;
    private static final String KEY = IntStream.range(0, 100)
            .mapToObj(number -> "key" + number)
            .filter(key ->
                    StockHash.JAVA.partitionOf(key, PARTITIONS) != StockHash.LIBRDKAFKA.partitionOf(key, PARTITIONS))
            .findFirst()
            .orElseThrow();

    private record Use(Partitioner partitioner, long shownMillis, long renewedMillis) {}

    private record Stored(List<Use> uses) {}

    @Test
    void aProducerThatComesFirstAfterTheUpgradeDoesNotTakeTheTableOver() {
        startWithStored(List.of(Partitioner.CRC32));

        assertThat(write(StockHash.JAVA)).isEqualTo(Errors.INVALID_RECORD);
        assertThat(write(StockHash.LIBRDKAFKA)).isEqualTo(Errors.NONE);
    }

    @Test
    void twoHashesThatHeldAtOnceBothGoOn() {
        startWithStored(List.of(Partitioner.CRC32, Partitioner.MURMUR2));

        assertThat(write(StockHash.JAVA)).isEqualTo(Errors.NONE);
        assertThat(write(StockHash.LIBRDKAFKA)).isEqualTo(Errors.NONE);
    }

    private void startWithStored(List<Partitioner> hashes) {
        start(3, 2, 20, 1);
        Feed table = world.await(cluster.operator.admin().createPinnedTable("events", PARTITIONS));
        Definition made = leaderOf(-1).node().context().catalog().definition(table.id());
        Definition earlier = made.with(made.feed().withKafkaRules(null, false));
        store(-1, new Put(Schema.FEED.key(table.id()), Put.ANY, Records.encode(Definition.class, earlier)));
        long now = leaderOf(-1).host.loop().wallMicros() / 1000;
        Stored stored =
                new Stored(hashes.stream().map(hash -> new Use(hash, now, now)).toList());
        store(
                table.tables().get(0).foundingShardOf(0),
                new Put(
                        "partitioner/" + Long.toString(table.identity(), 36),
                        Put.ANY,
                        Records.encode(Stored.class, stored)));
    }

    private void store(int shard, Put put) {
        SimNode leader = leaderOf(shard);
        leader.host.loop().execute(() -> {
            var unused = SimCluster.shardOn(leader, shard).update(List.of(put));
        });
        pass(1);
    }

    private Errors write(StockHash hash) {
        var client = new SimKafkaClient(cluster, cluster.newHost("producer"));
        var answer = client.producePlainly(client.anyNode(), "events", hash.partitionOf(KEY, PARTITIONS), List.of(KEY));
        return Errors.forCode(world.await(answer).errorCode());
    }
}
