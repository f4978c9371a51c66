package braid.simulation.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.Table;
import braid.shard.Shard;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka producers of a table that keeps their partitions. Its two partitions are on shards that share no node. */
final class PinnedTablesTest extends Story {
    private Table events;
    private SimKafkaClient client;
    private String frontend;
    private long producer;

    @BeforeEach
    void start() {
        start(6, 2, 20, 1);
        events = world.await(cluster.operator.admin().createPinnedTable("events", 2))
                .tables()
                .get(0);
        assertThat(events.foundingShardOf(1)).isEqualTo(1);
        client = new SimKafkaClient(cluster, cluster.newHost("producer"));
        frontend = SimNode.kafkaAddressOf(leaderOf(0).id());
        producer = newProducer();
    }

    @Test
    void aRetryGetsTheOffsetOfItsFirstCopyAlsoAfterAllReplicasHaveRestarted() {
        for (int batch = 0; batch < 7; batch++) {
            assertThat(offsetOf(produce(1, plain(2, 1)))).isEqualTo(5L * batch);
            assertThat(offsetOf(produce(1, numbered(3 * batch, 3, 1)))).isEqualTo(5L * batch + 2);
        }
        List<SimNode> replicas = cluster.votersOf(1);
        replicas.forEach(node -> node.host.crash());
        replicas.forEach(SimNode::restart);
        awaitHealth();

        for (int batch = 2; batch < 7; batch++) {
            assertThat(offsetOf(produce(1, numbered(3 * batch, 3, 1)))).isEqualTo(5L * batch + 2);
        }
        assertThat(saved()).hasSize(35);
    }

    @Test
    void copiesThatComeTogetherAreSavedOnceAndGetOneOffset() {
        var answers = IntStream.range(0, 16)
                .mapToObj(copy -> produce(1, numbered(copy / 2 * 3, 3, 1)))
                .toList();

        assertThat(answers.stream().map(this::offsetOf).toList())
                .isEqualTo(
                        IntStream.range(0, 16).mapToObj(copy -> copy / 2 * 3L).toList());
        assertThat(saved()).hasSize(24);
    }

    /** A hashed table would divide so large a batch. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBatchTakesOneLogEntry(boolean idempotent) {
        offsetOf(produce(1, idempotent ? numbered(0, 1, 1) : plain(1, 1)));
        long otherShard = shard(0).logBytes();

        assertThat(offsetOf(produce(1, idempotent ? numbered(1, 14, 100_000) : plain(14, 100_000))))
                .isOne();

        assertThat(saved().stream().skip(1).map(Change::stamp).toList())
                .hasSize(14)
                .containsOnly(saved().get(1).stamp());
        assertThat(shard(0).logBytes() - otherShard).isBetween(0L, 2_000L);
        assertThat(shard(1).registers().under("intake/")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fullDisksRefuseABatchWhole(boolean idempotent) {
        MemoryRecords batch = idempotent ? numbered(0, 14, 100_000) : plain(14, 100_000);
        cluster.votersOf(1).forEach(node -> node.host.disk().fill(0));
        pass(1);

        assertThat(Errors.forCode(world.await(produce(1, batch)).errorCode()))
                .isEqualTo(idempotent ? Errors.REQUEST_TIMED_OUT : Errors.KAFKA_STORAGE_ERROR);

        cluster.votersOf(1).forEach(node -> node.host.disk().makeRoom());
        pass(5);
        assertThat(offsetOf(produce(1, batch))).isZero();
        assertThat(saved()).hasSize(14);
    }

    @Test
    void aShardWithoutAMajorityHoldsUpAnIdempotentProducersOtherPartitionsOnlyOnce() {
        offsetOf(produce(1, numbered(0, 1, 1)));
        List<SimNode> down = List.of(leaderOf(1), followerOf(1));
        down.forEach(node -> node.host.crash());

        for (int number = 0; number < 30; number++) {
            var held = produce(1, numbered(1, 1, 1));
            var healthy = produce(0, numbered(number, 1, 1));
            assertThat(await(healthy::isDone)).isLessThan(Duration.ofMillis(number == 0 ? 3_500 : 200));
            assertThat(offsetOf(healthy)).isEqualTo(number);
            assertThat(Errors.forCode(world.await(held).errorCode())).isEqualTo(Errors.REQUEST_TIMED_OUT);
            pass(1);
        }

        down.forEach(SimNode::restart);
        awaitHealth();
        pass(10);
        assertThat(offsetOf(produce(1, numbered(1, 1, 1)))).isOne();
        assertThat(saved()).hasSize(32);
    }

    /** A refusal would put a producer's later batches out of turn. */
    @Test
    void producersAtThreeNodesThatFloodOnePartitionAreNotRefused() {
        offsetOf(produce(1, numbered(0, 1, 1)));
        List<Long> producers = Stream.generate(this::newProducer).limit(6).toList();
        network.setLatency(5_000, 20_000);
        List<CompletableFuture<PartitionProduceResponse>> answers = new ArrayList<>();
        for (int i = 0; i < producers.size(); i++) {
            client = new SimKafkaClient(cluster, cluster.newHost("producer"));
            frontend = SimNode.kafkaAddressOf(i % 3);
            producer = producers.get(i);
            for (int batch = 0; batch < 5; batch++) {
                answers.add(produce(1, numbered(batch, 1, 900_000)));
            }
        }

        assertThat(answers.stream().map(this::offsetOf).sorted().toList())
                .isEqualTo(LongStream.rangeClosed(1, 30).boxed().toList());
    }

    /** The survivor has the record, and has not heard that it is committed. */
    @Test
    void aRecordThatARecoveryKeepsIsReadAtItsAcknowledgedOffset() {
        assertKeptAtItsOffset(false);
    }

    @ExpectedToFail
    void aKeptRecordKeepsItsOffsetThoughTheSurvivorHasRestarted() {
        assertKeptAtItsOffset(true);
    }

    private void assertKeptAtItsOffset(boolean survivorRestarts) {
        offsetOf(produce(1, plain(1, 1)));
        SimNode leader = leaderOf(1);
        List<SimNode> followers =
                cluster.votersOf(1).stream().filter(node -> node != leader).toList();
        followers.get(0).host.crash();
        network.delay(followers.get(1).name(), Duration.ofMillis(50));
        long acknowledged = offsetOf(produce(1, plain(1, 2)));
        network.blackHoleConnections(leader.name());
        leader.host.crash();
        if (survivorRestarts) {
            followers.get(1).restart();
        }
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
        assertThat(saved()).hasSize(2);
        world.await(cluster.operator.admin().acceptNewGroups());

        Record first = firstRecordFrom(0);
        Record kept = firstRecordFrom(first.offset() + 1);
        assertThat(List.of(first, kept)).map(Record::valueSize).containsExactly(1, 2);
        assertThat(kept.offset()).as(ExpectedToFail.SYMPTOM).isEqualTo(acknowledged);
    }

    private Record firstRecordFrom(long offset) {
        var asked = new FetchPartition().setPartition(1).setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMaxWaitMs(2_000)
                .setTopics(List.of(new FetchTopic().setTopic(events.name()).setPartitions(List.of(asked))));
        var reply = world.await(client.call(frontend, request, 12, FetchResponseData.class));
        var answer = reply.responses().get(0).partitions().get(0);
        for (Record record : FetchResponse.recordsOrFail(answer).records()) {
            if (record.offset() >= offset) {
                return record;
            }
        }
        throw new AssertionError("No record came: " + answer);
    }

    private long newProducer() {
        var request = new InitProducerIdRequestData().setTransactionalId(null);
        return world.await(client.call(frontend, request, 4, InitProducerIdResponseData.class))
                .producerId();
    }

    private Shard shard(int id) {
        return Objects.requireNonNull(leaderOf(id).node().shards().get(id));
    }

    private List<Change> saved() {
        return read(ReadOptions.feed(events.name()).untilNow());
    }

    private long offsetOf(CompletableFuture<PartitionProduceResponse> pending) {
        PartitionProduceResponse answer = world.await(pending);
        assertThat(Errors.forCode(answer.errorCode())).as(answer.errorMessage()).isEqualTo(Errors.NONE);
        return answer.baseOffset();
    }

    private static MemoryRecords plain(int count, int valueBytes) {
        return MemoryRecords.withRecords(Compression.NONE, records(count, valueBytes));
    }

    private MemoryRecords numbered(int sequence, int count, int valueBytes) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, producer, (short) 0, sequence, records(count, valueBytes));
    }

    private static SimpleRecord[] records(int count, int valueBytes) {
        return IntStream.range(0, count)
                .mapToObj(key -> new SimpleRecord(0, Bytes.utf8("key" + key).copy(), new byte[valueBytes]))
                .toArray(SimpleRecord[]::new);
    }

    private CompletableFuture<PartitionProduceResponse> produce(int partition, MemoryRecords batch) {
        var data = new PartitionProduceData().setIndex(partition).setRecords(batch);
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(6_000);
        request.topicData().add(new TopicProduceData().setName(events.name()).setPartitionData(List.of(data)));
        return client.call(frontend, request, 9, ProduceResponseData.class)
                .thenApply(reply ->
                        reply.responses().iterator().next().partitionResponses().get(0));
    }
}
