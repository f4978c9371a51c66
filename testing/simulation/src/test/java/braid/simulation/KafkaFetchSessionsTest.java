package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** A consumer of four partitions has a fetch session. One key is busy. */
final class KafkaFetchSessionsTest extends Story {
    private static final int PARTITIONS = 4;

    private final Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
    private final FetchRequestData pace =
            new FetchRequestData().setMaxWaitMs(500).setMinBytes(1);
    private final SimFetchSession session = new SimFetchSession();
    private SimKafkaClient consumer;

    @Test
    void repliesNameOnlyThePartitionWithNews() {
        int busy = begin();

        for (long until = world.nowMicros() + 8_000_000; world.nowMicros() < until; ) {
            save("busy");
            assertThat(fetch()).extracting(PartitionData::partitionIndex).containsExactly(busy);
        }
    }

    @Test
    void recordsOfQuietPartitionsComeWithTheNextReply() {
        begin();
        for (int round = 0; round < 10; round++) {
            letTheOthersFallQuiet();
            save(200, i -> "key" + i);
            world.runFor(Duration.ofMillis(50));

            assertThat(fetch()).hasSize(PARTITIONS).allMatch(answer -> FetchResponse.recordsSize(answer) > 0);
        }
    }

    @Test
    void orWithThatOfAFetchThatIsAlreadyWaiting() {
        begin();
        for (int round = 0; round < 10; round++) {
            letTheOthersFallQuiet();
            var waiting =
                    send(session.request(pace.duplicate().setMinBytes(60_000).setMaxWaitMs(100), offsets, 1 << 20));
            world.runFor(Duration.ofMillis(10));
            save(200, i -> "key" + i);

            assertThat(take(waiting)).hasSize(PARTITIONS).allMatch(answer -> FetchResponse.recordsSize(answer) > 0);
        }
    }

    @Test
    void partitionsTakeTurnsIfAReplyHasRoomForOnlyOne() {
        begin();
        pace.setMaxBytes(1);
        List<Integer> served = new ArrayList<>();
        for (int round = 0; round < PARTITIONS; round++) {
            save(200, i -> "key" + i);
            world.runFor(Duration.ofMillis(50));
            fetch().stream()
                    .filter(answer -> FetchResponse.recordsSize(answer) > 0)
                    .forEach(answer -> served.add(answer.partitionIndex()));
        }

        assertThat(served).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void pausedPartitionGivesNothingUntilItIsAskedForAgain() {
        int number = begin();
        TopicPartition busy = new TopicPartition(changes.name(), number);
        long offset = offsets.remove(busy);
        save("busy");
        assertThat(fetch()).noneMatch(answer -> answer.partitionIndex() == busy.partition());

        offsets.put(busy, offset);
        fetch();

        assertThat(offsets).containsEntry(busy, offset + 1);
    }

    @Test
    void seekBeyondTheEndOfAQuietPartitionIsRefusedInEveryReply() {
        int quiet = (begin() + 1) % PARTITIONS;
        offsets.put(new TopicPartition(changes.name(), quiet), 99L);

        for (int round = 0; round < 3; round++) {
            assertThat(fetch()).anyMatch(answer -> answer.partitionIndex() == quiet && answer.errorCode() != 0);
        }
    }

    @Test
    void requestOutOfTurnOrOfAnotherConnectionIsRefusedAndChangesNothing() {
        begin();
        save("busy");
        FetchRequestData next = session.request(pace, offsets, 1 << 20);
        var other = new SimKafkaClient(cluster, cluster.newHost("other"));

        assertThat(world.await(send(next.duplicate().setSessionEpoch(next.sessionEpoch() + 1)))
                        .errorCode())
                .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
        assertThat(world.await(other.call(
                                SimNode.kafkaAddressOf(0), next, SimFetchSession.VERSION, FetchResponseData.class))
                        .errorCode())
                .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
        assertThat(take(send(next))).hasSize(1);
    }

    /** Returns the busy key's partition. */
    private int begin() {
        start(3, 12, 2_000, PARTITIONS);
        consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        IntStream.range(0, PARTITIONS).forEach(each -> offsets.put(new TopicPartition(changes.name(), each), 0L));
        assertThat(fetch()).hasSize(PARTITIONS);
        return letTheOthersFallQuiet();
    }

    private int letTheOthersFallQuiet() {
        save("busy");
        List<PartitionData> answers = fetch();
        assertThat(answers).hasSize(1);
        return answers.get(0).partitionIndex();
    }

    private List<PartitionData> fetch() {
        return take(send(session.request(pace, offsets, 1 << 20)));
    }

    private CompletableFuture<FetchResponseData> send(FetchRequestData request) {
        return consumer.call(SimNode.kafkaAddressOf(0), request, SimFetchSession.VERSION, FetchResponseData.class);
    }

    private List<PartitionData> take(CompletableFuture<FetchResponseData> sent) {
        FetchResponseData reply = world.await(sent);
        assertThat(reply.errorCode()).isZero();
        session.onReply(reply);
        List<PartitionData> answers = reply.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
        for (PartitionData answer : answers) {
            TopicPartition partition = new TopicPartition(changes.name(), answer.partitionIndex());
            FetchResponse.recordsOrFail(answer).batches().forEach(batch -> offsets.put(partition, batch.nextOffset()));
        }
        return answers;
    }
}
