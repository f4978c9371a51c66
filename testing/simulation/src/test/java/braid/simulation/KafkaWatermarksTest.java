package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.topic.TopicProtocol.ReadChangedTables;
import braid.topic.TopicProtocol.ReadEnds;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The start and the end that a fetch gives for each partition, from which clients take their lag. */
final class KafkaWatermarksTest extends Story {
    private static final int PARTITIONS = 4;

    private final long[] offsets = new long[PARTITIONS];
    private SimKafkaClient consumer;
    private int maxWaitMillis = 500;
    private int maxBytes = 1 << 20;

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 100, 500, 2_000})
    void everyAnswerOfAHealthyClusterHasBothWatermarks(int waitMillis) {
        begin("");
        maxWaitMillis = waitMillis;
        for (int round = 0; round < 60; round++) {
            if (round % 3 == 0) {
                save("key" + round);
            }
            assertThat(fetch()).hasSize(PARTITIONS).allSatisfy(answer -> {
                assertThat(answer.logStartOffset()).isZero();
                assertThat(answer.highWatermark())
                        .isEqualTo(answer.lastStableOffset())
                        .isGreaterThanOrEqualTo(offsets[answer.partitionIndex()]);
            });
        }
    }

    @Test
    void consumerThatHasCaughtUpOnABusyTopicIsToldSoInEveryPartition() {
        begin("librdkafka");
        startLoad(number -> keyOfStream(number % PARTITIONS));
        pass(2);

        int[] ends = new int[PARTITIONS];
        for (int fetches = 0; fetches < 100; fetches++) {
            long[] asked = offsets.clone();
            fetch().stream()
                    .filter(answer -> answer.highWatermark() == asked[answer.partitionIndex()])
                    .forEach(answer -> ends[answer.partitionIndex()]++);
        }

        assertThat(Arrays.stream(ends)).allMatch(times -> times >= 10);
        stopLoad();
    }

    @Test
    void recordsDoNotWaitForTheEndsOfQuietPartitions() {
        begin("");
        network.setLatency(2_000, 2_000);
        long alone = longestWaitForARecord(1);

        assertThat(longestWaitForARecord(PARTITIONS)).isLessThan(alone + 2_000);
    }

    @Test
    void consumerThatIsBehindSeesAllThatWasAcknowledgedASecondAgo() {
        begin("");
        String key = keyOfStream(0);
        save(60_000, number -> key);
        maxBytes = 1;
        for (int round = 1; round <= 3; round++) {
            save(100, number -> key);
            for (long until = world.nowMicros() + 1_000_000; world.nowMicros() < until; world.runFor(150_000)) {
                fetch();
            }

            assertThat(fetch().get(0).highWatermark()).isEqualTo(60_000 + 100 * round);
        }
        assertThat(offsets[0]).isBetween(1L, 59_000L);
    }

    @Test
    void logStartFollowsRetention() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(10)), SMALL), 40, PARTITIONS);
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        save(7, number -> keyOfStream(0));
        assertThat(fetch().get(0).logStartOffset()).isZero();

        for (long until = world.nowMicros() + 60_000_000; world.nowMicros() < until; ) {
            fetch();
        }
        save(keyOfStream(0));

        PartitionData answer = fetch().get(0);
        assertThat(answer.logStartOffset()).isEqualTo(7);
        assertThat(answer.highWatermark()).isEqualTo(8);
    }

    @Test
    void logStartOfAnIdlePartitionOfSeveralShardsIsUnknownRatherThanTooLow() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(640)), SMALL), 20, 1);
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        for (int second = 0; second < 120; second++) {
            writer.write(orders, keyIn(second % 2), world.noise(second % 2 * 2_000));
            pass(1);
        }

        long[] end = {120};
        assertThat(world.await(send(end)).get(0).logStartOffset()).isZero();
        for (long earliest = 0; earliest < end[0]; ) {
            earliest = world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.EARLIEST, 0)))
                    .beginning();
            for (long until = world.nowMicros() + 12_000_000; world.nowMicros() < until; ) {
                world.await(send(end));
            }
            long start = world.await(send(end)).get(0).logStartOffset();
            if (start != -1) {
                assertThat(start).isGreaterThanOrEqualTo(earliest);
            }
        }
        assertThat(world.await(send(end)).get(0).logStartOffset())
                .as("once nothing is left")
                .isEqualTo(end[0]);
    }

    /** Java's client skips an end of -1 and refuses an answer that lacks a partition. librdkafka does the opposite. */
    @ParameterizedTest
    @ValueSource(strings = {"apache-kafka-java", "librdkafka"})
    void noEndIsGivenWhileItsShardsDoNotAnswer(String software) {
        begin(software);
        assertThat(fetch()).hasSize(PARTITIONS).allMatch(answer -> answer.highWatermark() == 0);

        // The consumer's node leads the first partition's shards itself, so it still hears those.
        network.intercept((from, to, envelope, forward) -> {
            if (!asksForEnds(envelope.message())) {
                forward.accept(envelope, 0);
            }
        });
        for (int fetches = 0; fetches < 3; fetches++) {
            fetch();
        }

        assertThat(fetch().stream().map(PartitionData::highWatermark))
                .isEqualTo(software.equals("librdkafka") ? List.of(0L) : List.of(0L, -1L, -1L, -1L));
        network.intercept(null);
    }

    @Test
    void consumerThatIsBehindIsGivenNoOldEndWhileItsShardsDoNotAnswer() {
        begin("");
        String key = keyOfStream(1);
        save(60_000, number -> key);
        maxBytes = 1;
        fetch();
        network.intercept((from, to, envelope, forward) -> {
            if (!asksForEnds(envelope.message())) {
                forward.accept(envelope, 0);
            }
        });
        save(key);
        pass(1);

        PartitionData answer = fetch().get(1);
        network.intercept(null);
        assertThat(answer.highWatermark()).isEqualTo(-1);
        assertThat(FetchResponse.recordsSize(answer))
                .as("records beyond the end that a client has")
                .isZero();
        for (int fetches = 0; fetch().get(1).highWatermark() != 60_001; fetches++) {
            assertThat(fetches).isLessThan(30);
        }
    }

    /** The records of the first partition keep it busy, while those of the second are slow to reach its node. */
    @Test
    void busyConsumersEndCoversAllThatWasAcknowledgedBeforeItsFetch() {
        begin("");
        fetch();
        network.intercept((from, to, envelope, forward) -> forward.accept(
                envelope, to.equals(node(0).name()) && from.startsWith("node") && !from.equals(to) ? 50_000 : 0));
        List<Long> hidden = new ArrayList<>();
        for (int round = 1; round <= 20; round++) {
            save(2, this::keyOfStream);
            long asked = offsets[1];
            if (fetch().get(1).highWatermark() == asked) {
                hidden.add(round - asked);
            }
        }

        assertThat(hidden).allMatch(records -> records == 0);
    }

    /** A fetch spans the node's pause, so the consumer has not rested, and the next question commits no entry. */
    @Test
    void leaderThatIsDeposedUnawaresGivesNoOldEnd() {
        begin("");
        String key = keyOfStream(0);
        int shard = orders.foundingShardOf(orders.partitionOf(Bytes.utf8(key)));
        assertThat(leaderOf(shard)).isSameAs(node(0));
        save(key);
        while (offsets[0] == 0) {
            fetch();
        }
        assertThat(world.await(send(new long[] {1})).get(0).highWatermark()).isOne();

        maxWaitMillis = 200;
        var parked = send(new long[] {1});
        world.runFor(50_000);
        node(0).host.pause();
        cutFromPeers(node(0));
        await(() -> leads(1, shard) || leads(2, shard));
        SimHost host = cluster.newHost("beyond");
        var write = BraidClient.builder()
                .servers(List.of(node(1).address()))
                .loop(host.loop(), host.network())
                .build()
                .writer()
                .put(orders.name(), key, "value");
        world.await(write);
        node(0).host.resume();
        world.await(parked);
        assertThat(leads(0, shard)).as("the old leader is unaware").isTrue();

        assertThat(world.await(send(new long[] {1})).get(0).highWatermark()).isIn(-1L, 2L);
        network.heal();
    }

    /** A shard that lags can still put records before another's acknowledged one. */
    @Test
    void endLiesBeyondEachAcknowledgedRecordThoughItsShardsAreNotInStep() {
        start(6, 2, 20, 1);
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        world.await(send(new long[1]));
        network.intercept((from, to, envelope, forward) -> forward.accept(
                envelope,
                to.equals(leaderOf(1).name())
                                && cluster.replicasOf(1).stream()
                                        .anyMatch(node -> node.name().equals(from))
                        ? 80_000
                        : 0));
        writer.write(orders, keyIn(1), "");
        world.runFor(30_000);
        save(keyIn(0));
        maxWaitMillis = 0;

        assertThat(world.await(send(new long[1])).get(0).highWatermark()).isIn(-1L, 2L);
        network.intercept(null);
    }

    /** The first partition has records for every fetch. */
    @ParameterizedTest
    @ValueSource(ints = {30, 300, 1_000})
    void partitionWhoseEndIsSlowIsNotStarvedByABusyNeighbour(int delayMillis) {
        begin("");
        fetch();
        network.intercept((from, to, envelope, forward) ->
                forward.accept(envelope, asksForEnds(envelope.message()) ? 1000L * delayMillis : 0));
        save(keyOfStream(1));

        for (long until = world.nowMicros() + 8000L * delayMillis; offsets[1] == 0; ) {
            assertThat(world.nowMicros()).isLessThan(until);
            save(keyOfStream(0));
            assertThat(fetch().get(1).highWatermark()).isIn(-1L, 1L);
        }
        network.intercept(null);
    }

    /** librdkafka cannot parse an answer with many short topics that have no partitions. */
    @Test
    void topicWithoutAnyKnownEndIsLeftOutForLibrdkafka() {
        begin("librdkafka");
        network.intercept((from, to, envelope, forward) ->
                forward.accept(envelope, envelope.message() instanceof ClaimOffset ? 2_000_000 : 0));
        var topic = new FetchTopic().setTopic(changes.name()).setPartitions(List.of(new FetchPartition()));
        var request = new FetchRequestData().setTopics(List.of(topic));

        var reply = world.await(consumer.call(SimNode.kafkaAddressOf(0), request, 11, FetchResponseData.class));

        assertThat(reply.responses()).isEmpty();
        network.intercept(null);
    }

    /** Returns the longest time from a write's acknowledgement to its fetch, with pauses of all lengths between writes. */
    private long longestWaitForARecord(int partitions) {
        long longest = 0;
        for (int round = -1; round < 40; round++) {
            var answer = send(Arrays.copyOf(offsets, partitions));
            world.runFor(50_000 + 10_000L * round);
            save(keyOfStream(0));
            long savedAt = world.nowMicros();
            assertThat(FetchResponse.recordsSize(world.await(answer).get(0))).isPositive();
            offsets[0]++;
            longest = round < 0
                    ? 0
                    : Math.max(longest, world.nowMicros() - savedAt); // The first fetch opens the partitions.
        }
        return longest;
    }

    private static boolean asksForEnds(Object message) {
        return message instanceof ReadEnds || message instanceof ReadChangedTables;
    }

    private boolean leads(int node, int shard) {
        return SimCluster.shardOn(node(node), shard).replica().isLeader();
    }

    private void begin(String software) {
        start(3, 12, 2_000, PARTITIONS);
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        consumer.introduceAs(software);
    }

    private List<PartitionData> fetch() {
        List<PartitionData> answers = world.await(send(offsets));
        for (PartitionData answer : answers) {
            assertThat(answer.errorCode()).isZero();
            FetchResponse.recordsOrFail(answer)
                    .batches()
                    .forEach(batch -> offsets[answer.partitionIndex()] = batch.nextOffset());
        }
        return answers;
    }

    private CompletableFuture<List<PartitionData>> send(long[] from) {
        List<FetchPartition> asked = IntStream.range(0, from.length)
                .mapToObj(partition -> new FetchPartition()
                        .setPartition(partition)
                        .setFetchOffset(from[partition])
                        .setPartitionMaxBytes(maxBytes))
                .toList();
        var request = new FetchRequestData()
                .setMaxWaitMs(maxWaitMillis)
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic().setTopic(changes.name()).setPartitions(asked)));
        return consumer.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class)
                .thenApply(reply -> reply.responses().get(0).partitions());
    }
}
