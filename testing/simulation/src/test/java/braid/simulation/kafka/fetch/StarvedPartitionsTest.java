package braid.simulation.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A Kafka consumer that names its partitions in one order, of which the first always has records, gets each within a few fetches. */
final class StarvedPartitionsTest extends Story {
    private long[] offsets;
    private SimKafkaClient consumer;

    @ParameterizedTest
    @CsvSource({"0, false", "7, false", "0, true", "7, true"})
    void thoughOnlyOneBatchFitsInAnAnswer(int restSeconds, boolean reconnects) {
        begin(3, 12, 4);
        save(200, i -> "key" + i);
        for (int round = 0; round < offsets.length + 1; round++) {
            save(keyOfStream(0));
            pass(restSeconds);
            fetch(100, reconnects);
        }
        assertThat(offsets).doesNotContain(0);
    }

    @ParameterizedTest
    @CsvSource({"70, 0, true", "70, 7, true", "200, 7, false", "150, 7, true"})
    void thoughOneIsAlwaysSlowToOpen(int delayMillis, int restSeconds, boolean reconnects) {
        begin(6, 2, 2);
        assertTheFarOneIsRead(delayMillis, restSeconds, reconnects);
    }

    /** The fetch that waits for it outlasts the simulated client's usual 5 s, but not a stock client's 30 s. */
    @Test
    void thoughOneTakesOverFiveSecondsToOpen() {
        begin(6, 2, 2);
        consumer.patiently();
        assertTheFarOneIsRead(200, 7, true);
    }

    private void assertTheFarOneIsRead(int delayMillis, int restSeconds, boolean reconnects) {
        save(keyIn(1));
        List<String> far = cluster.replicasOf(1).stream().map(SimNode::name).toList();
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, far.contains(to) != far.contains(from) ? delayMillis * 1000L : 0));
        for (int round = 0; round < 3; round++) {
            save(keyIn(0));
            pass(restSeconds + 1);
            fetch(1 << 20, reconnects);
        }
        assertThat(offsets).doesNotContain(0);
    }

    @Test
    void aLongBacklogDoesNotShutOutANewerRecord() {
        begin(3, 2, 2);
        String busy = keyOfStream(0);
        save(10_000, i -> busy);
        save(keyOfStream(1));

        fetch(100, false);
        fetch(100, false);

        assertThat(offsets[0]).isBetween(1L, 5_000L);
        assertThat(offsets[1]).isEqualTo(1);
    }

    @Test
    void aPartitionThatIsDownHoldsUpNoNewConnection() {
        begin(6, 2, 2);
        save(keyIn(1));
        cluster.replicasOf(1).forEach(node -> node.host.crash());
        for (int round = 0; round < 5; round++) {
            save(keyIn(0));
            pass(7);
            assertThat(fetch(1 << 20, true)).isLessThan(Duration.ofMillis(300));
        }
        assertThat(offsets).containsExactlyInAnyOrder(5, 0);
    }

    private void begin(int nodes, int shards, int partitions) {
        start(nodes, shards, 10 * shards, partitions);
        offsets = new long[partitions];
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
    }

    /** Returns how long the answer took. */
    private Duration fetch(int partitionMaxBytes, boolean thenCloses) {
        long began = world.nowMicros();
        List<FetchPartition> asked = IntStream.range(0, offsets.length)
                .mapToObj(partition -> new FetchPartition()
                        .setPartition(partition)
                        .setFetchOffset(offsets[partition])
                        .setPartitionMaxBytes(partitionMaxBytes))
                .toList();
        var request = new FetchRequestData()
                .setMaxWaitMs(500)
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic().setTopic(changes.name()).setPartitions(asked)));
        var reply = world.await(consumer.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class));
        for (var answer : reply.responses().get(0).partitions()) {
            assertThat(answer.errorCode()).isZero();
            FetchResponse.recordsOrFail(answer)
                    .batches()
                    .forEach(batch -> offsets[answer.partitionIndex()] = batch.nextOffset());
        }
        if (thenCloses) {
            consumer.close();
        }
        return Duration.ofMillis((world.nowMicros() - began) / 1000);
    }
}
