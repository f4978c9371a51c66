package braid.simulation.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Earliest;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one fetch says about several partitions, on a connection that a consumer keeps. */
final class KafkaFetchesTest extends Story {
    private static final int PARTITIONS = 4;

    private final long[] offsets = new long[PARTITIONS];
    private SimKafkaClient consumer;
    private int written;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7})
    void consumerIsToldThatItIsAtTheEndOnlyWhenItHasEveryAcknowledgedRecord(int restSeconds) {
        begin();
        for (int round = 0; round < 10; round++) {
            pass(restSeconds);
            write(200);
            long[] firstEnds = new long[PARTITIONS];
            Arrays.fill(firstEnds, -1);
            for (int fetches = 0; Arrays.stream(firstEnds).anyMatch(end -> end < 0); fetches++) {
                assertThat(fetches).isLessThan(50);
                long[] asked = offsets.clone();
                for (PartitionData answer : fetch()) {
                    int partition = answer.partitionIndex();
                    if (answer.highWatermark() == asked[partition] && firstEnds[partition] < 0) {
                        firstEnds[partition] = asked[partition];
                    }
                }
            }
            assertThat(Arrays.stream(firstEnds).sum()).isEqualTo(written);
        }
    }

    @Test
    void consumerThatPollsSeldomGetsRecordsOfEveryPartitionEachTime() {
        begin();
        fetch();
        for (int round = 0; round < 10; round++) {
            write(200);
            pass(7);
            assertThat(fetch()).allMatch(answer -> FetchResponse.recordsSize(answer) > 0);
        }
    }

    @Test
    void quietPartitionsEndIsReportedThoughItsNeighbourAlwaysHasRecords() {
        begin();
        fetch();
        int ends = 0;
        for (long until = world.nowMicros() + 1_000_000; world.nowMicros() < until; ) {
            save("busy");
            ends += (int) fetch().stream()
                    .filter(answer -> answer.highWatermark() == 0)
                    .count();
        }
        assertThat(ends).isGreaterThanOrEqualTo(2 * (PARTITIONS - 1));
    }

    @Test
    void lateRefusalOfOneOffsetIsNotGivenToAnother() {
        begin();
        write(200);
        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof ClaimOffset ? 1_000_000 : 0));
        offsets[0] = 1_000;
        fetch();
        network.intercept((from, to, envelope, wire) -> wire.accept(envelope, 0));
        pass(2);

        offsets[0] = 0;
        assertThat(FetchResponse.recordsSize(fetch().get(0))).isPositive();
    }

    @Test
    void confluentsJavaScriptClientIsRefusedOffsetsThatItWouldRound() {
        beginAboveTheNumbersOfJavaScript();

        assertThat(errorAt(0, "confluent-kafka-javascript")).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(errorAt(0, "confluent-kafka-python")).isEqualTo(Errors.NONE);
    }

    /** It has the name that kcat has. */
    @Test
    void nodeRdkafkaIsRefusedOffsetsThatItWouldRound() {
        beginAboveTheNumbersOfJavaScript();

        assertThat(errorAt(0, "librdkafka")).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(errorAt(0, "kcat")).isEqualTo(Errors.NONE);
    }

    /** So kafka-go does without a group, and tells its program nothing. */
    @ExpectedToFail
    void readerThatRaisesAnExpiredOffsetToTheBeginningIsRefused() {
        assertThat(errorAtTheBeginningAfterAnExpiry(Earliest.YOUNG))
                .as(ExpectedToFail.SYMPTOM)
                .isNotEqualTo(Errors.NONE);
    }

    @Test
    void readerThatRaisesAnExpiredOffsetIsRefusedByAFeedThatOwesItsWholeHistory() {
        assertThat(errorAtTheBeginningAfterAnExpiry(Earliest.WHOLE)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    private Errors errorAtTheBeginningAfterAnExpiry(Earliest owed) {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(10)), SMALL), 20, 1);
        world.await(cluster.operator.admin().setEarliest(changes.name(), owed));
        save("key");
        pass(30);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic()
                        .setName(changes.name())
                        .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(-2)))));
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        long first = world.await(consumer.call(SimNode.kafkaAddressOf(0), request, 1, ListOffsetsResponseData.class))
                .topics()
                .get(0)
                .partitions()
                .get(0)
                .offset();

        return errorAt(Math.max(0, first), "");
    }

    private void beginAboveTheNumbersOfJavaScript() {
        start(1, 1, 1, 1);
        var latest = new FindOffset(changes.id(), 0, Goal.LATEST, 0);
        while (Numbering.of(world.await(cluster.operator.call(latest))).offsetAfter(0) < 1L << 53) {
            node(0).host.kill();
            restore(List.of(node(0).host.disk().copy()), Duration.ZERO);
        }
        world.await(cluster.operator.admin().acceptNewGroups());
        writer = new SimWriter(cluster);
        save("key");
    }

    private Errors errorAt(long offset, String software) {
        var client = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        client.introduceAs(software);
        var asked = new FetchPartition().setFetchOffset(offset);
        var request = new FetchRequestData()
                .setMaxWaitMs(2_000)
                .setTopics(List.of(new FetchTopic().setTopic(changes.name()).setPartitions(List.of(asked))));
        var reply = world.await(client.call(SimNode.kafkaAddressOf(0), request, 11, FetchResponseData.class));
        return Errors.forCode(reply.responses().get(0).partitions().get(0).errorCode());
    }

    private void begin() {
        start(3, 12, 2_000, PARTITIONS);
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
    }

    private void write(int count) {
        save(count, i -> "key" + i);
        written += count;
    }

    private List<PartitionData> fetch() {
        List<FetchPartition> asked = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new FetchPartition()
                        .setPartition(partition)
                        .setFetchOffset(offsets[partition])
                        .setPartitionMaxBytes(1 << 20))
                .toList();
        var request = new FetchRequestData()
                .setMaxWaitMs(500)
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic().setTopic(changes.name()).setPartitions(asked)));
        List<PartitionData> answers = world.await(
                        consumer.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class))
                .responses()
                .get(0)
                .partitions();
        for (PartitionData answer : answers) {
            assertThat(answer.errorCode()).isZero();
            FetchResponse.recordsOrFail(answer)
                    .batches()
                    .forEach(batch -> offsets[answer.partitionIndex()] = batch.nextOffset());
        }
        return answers;
    }
}
