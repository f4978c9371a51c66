package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.peer.ToShard;
import braid.protocol.ReadProtocol.Deliver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer of partitions that are mostly idle, with a fetch session as Java's client has, or without as librdkafka. */
final class KafkaSessionsTest extends Story {
    private static final int SHARDS = 4;
    private static final int PARTITIONS = 4;

    private final Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
    private final Map<TopicPartition, Long> named = new HashMap<>();
    private final Map<TopicPartition, PartitionData> told = new HashMap<>();
    private SimKafkaClient consumer;
    private int sessionId;
    private int epoch;

    @Test
    void anIncrementalFetchIsToldOnlyWhatHasChanged() {
        begin(true);
        assertThat(fetch()).isEmpty();

        save(keyOfStream(2));
        assertThat(fetch()).containsExactly(partition(2));
        assertThat(offsets).containsEntry(partition(2), 1L);
        assertThat(fetch()).isEmpty();

        offsets.put(partition(2), 0L);
        assertThat(fetch()).as("after a seek").containsExactly(partition(2));
        assertThat(offsets).containsEntry(partition(2), 1L);
    }

    @Test
    void aPartitionThatWasForgottenGivesNothingUntilItIsNamedAgain() {
        begin(true);
        offsets.remove(partition(1));
        save(keyOfStream(1));
        assertThat(fetch()).isEmpty();

        offsets.put(partition(1), 0L);
        assertThat(fetch()).containsExactly(partition(1));
        assertThat(offsets).containsEntry(partition(1), 1L);
    }

    @Test
    void aFetchThatDoesNotFollowItsSessionIsRefused() {
        begin(true);
        epoch++;
        assertThat(world.await(send()).errorCode()).isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
        epoch--;
        consumer.close();
        assertThat(world.await(send()).errorCode()).isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleTopicsCostABusyConsumerNoQuestions(boolean hasSession) {
        begin(hasSession);
        for (int table = 0; table < 50; table++) {
            world.await(cluster.operator.admin().createTable("idle" + table, 8, "", PARTITIONS));
            subscribe("idle" + table);
        }
        fetchFor(7);
        int[] questions = {0};
        network.intercept((from, to, envelope, wire) -> {
            questions[0] += envelope.message() instanceof ToShard ? 1 : 0;
            wire.accept(envelope, 0);
        });

        for (int round = 0; round < 20; round++) {
            save(keyOfStream(0));
            fetch();
        }
        network.intercept(null);

        assertThat(offsets).containsEntry(partition(0), 20L);
        assertThat(questions[0]).isBetween(1, 20 * 2 * SHARDS);
        world.await(cluster.operator.writer().put("idle7", "key", "value"));
        fetch();
        assertThat(offsets.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(21);
    }

    /** No page reaches the consumer's frontend, so only the shards can say that a quiet partition has a record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEndOfAQuietPartitionCoversAllThatWasAcknowledgedBeforeTheFetch(boolean hasSession) {
        begin(hasSession);
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof Deliver)) {
                wire.accept(envelope, 0);
            }
        });
        save(keyOfStream(3));

        fetch();

        assertThat(offsets).containsEntry(partition(3), 0L);
        assertThat(told.get(partition(3)).highWatermark()).isOne();
        network.intercept(null);
    }

    @Test
    void aQuietPartitionOfADroppedFeedIsRefused() {
        begin(true);
        world.await(cluster.operator.admin().dropFeed(changes.name()));

        fetchFor(2);

        assertThat(told.values()).hasSize(PARTITIONS).allMatch(answer -> answer.errorCode() != Errors.NONE.code());
    }

    private void begin(boolean hasSession) {
        start(3, SHARDS, 400, PARTITIONS);
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        epoch = hasSession ? 0 : -1;
        subscribe(changes.name());
        assertThat(fetch()).hasSize(PARTITIONS);
        fetchFor(2);
    }

    private void subscribe(String topic) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
            offsets.put(new TopicPartition(topic, partition), 0L);
        }
    }

    private TopicPartition partition(int number) {
        return new TopicPartition(changes.name(), number);
    }

    private void fetchFor(int seconds) {
        for (long until = world.nowMicros() + seconds * 1_000_000L; world.nowMicros() < until; ) {
            fetch();
        }
    }

    /** Returns the partitions that the answer names. */
    private List<TopicPartition> fetch() {
        FetchResponseData reply = world.await(send());
        assertThat(reply.errorCode()).isZero();
        sessionId = reply.sessionId();
        epoch += epoch < 0 ? 0 : 1;
        List<TopicPartition> answered = new ArrayList<>();
        for (var topic : reply.responses()) {
            for (PartitionData answer : topic.partitions()) {
                TopicPartition name = new TopicPartition(topic.topic(), answer.partitionIndex());
                answered.add(name);
                told.put(name, answer);
                FetchResponse.recordsOrFail(answer).batches().forEach(batch -> offsets.put(name, batch.nextOffset()));
            }
        }
        return answered;
    }

    private CompletableFuture<FetchResponseData> send() {
        var request = new FetchRequestData()
                .setMaxWaitMs(500)
                .setMinBytes(1)
                .setSessionId(sessionId)
                .setSessionEpoch(epoch);
        offsets.forEach((name, offset) -> {
            if (!offset.equals(named.put(name, offset)) || epoch <= 0) {
                var asked = new FetchPartition()
                        .setPartition(name.partition())
                        .setFetchOffset(offset)
                        .setPartitionMaxBytes(1 << 20);
                request.topics().add(new FetchTopic().setTopic(name.topic()).setPartitions(List.of(asked)));
            }
        });
        for (TopicPartition name : List.copyOf(named.keySet())) {
            if (!offsets.containsKey(name)) {
                named.remove(name);
                request.forgottenTopicsData()
                        .add(new ForgottenTopic().setTopic(name.topic()).setPartitions(List.of(name.partition())));
            }
        }
        return consumer.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class);
    }
}
