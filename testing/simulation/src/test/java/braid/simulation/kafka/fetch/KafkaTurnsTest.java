package braid.simulation.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** The places for partitions that are behind, of which a node with a small heap has four. */
final class KafkaTurnsTest extends Story {
    private static final int PARTITIONS = 30;
    private static final int RECORDS = 300;

    /** Those that have no place open only once the fetch is answered. */
    @Test
    void aFetchAfterARestIsNotHeldForPartitionsThatWaitForTheirTurn() {
        fillArchive();
        SimKafkaClient consumer = client("resting").patiently();
        long[] offsets = new long[PARTITIONS];
        for (int round = 0; round < 4; round++) {
            CompletableFuture<?> answer = fetch(consumer, "archive", offsets, 1 << 20);
            assertThat(await(answer::isDone)).isLessThan(Duration.ofSeconds(2));
            assertThat(answer).isCompleted();
            pass(8);
        }
    }

    @Test
    void aConsumerThatStartsMomentsBehindWaitsForNoTurnOfABackfill() {
        fillArchive();
        keepFetching(client("backfill"), "archive", new long[PARTITIONS], 1, 500_000);
        pass(3);

        save(RECORDS, i -> "key" + i);
        long[] offsets = new long[PARTITIONS];
        keepFetching(client("live"), changes.name(), offsets, 1 << 20, 0);

        // A connection's first fetch can take 1.1 s.
        assertThat(await(() -> Arrays.stream(offsets).sum() == RECORDS)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aConsumerThatFindsPlacesFreeWaitsForNoSearchByTime() {
        start(3, 12, 300, PARTITIONS);
        save(RECORDS, i -> "key" + i);
        pass(5);
        network.intercept((from, to, envelope, forward) -> forward.accept(
                envelope,
                envelope.message() instanceof FindOffset find && find.goal() == Goal.STAMP_TIME ? 5_000_000 : 0));
        long[] offsets = new long[PARTITIONS];

        world.await(fetch(client("late"), changes.name(), offsets, 1 << 20));

        assertThat(Arrays.stream(offsets).sum()).isEqualTo(RECORDS);
        network.intercept(null);
    }

    private void fillArchive() {
        start(3, PARTITIONS, 300, PARTITIONS);
        node(0).host.kill();
        node(0).host.setHeapBytes(64 << 20);
        node(0).restart();
        awaitHealth();
        world.await(cluster.operator.admin().createTable("archive", 300, "", PARTITIONS));
        for (int i = 0; i < RECORDS; i++) {
            world.await(cluster.operator.writer().put("archive", "key" + i, "x".repeat(100_000)));
        }
        pass(10);
    }

    private SimKafkaClient client(String name) {
        return new SimKafkaClient(cluster, cluster.newHost(name));
    }

    private void keepFetching(SimKafkaClient consumer, String topic, long[] offsets, int bytes, long restMicros) {
        var unused = fetch(consumer, topic, offsets, bytes)
                .thenRun(() ->
                        world.schedule(restMicros, () -> keepFetching(consumer, topic, offsets, bytes, restMicros)));
    }

    private CompletableFuture<?> fetch(SimKafkaClient consumer, String topic, long[] offsets, int bytes) {
        List<FetchPartition> asked = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new FetchPartition()
                        .setPartition(partition)
                        .setFetchOffset(offsets[partition])
                        .setPartitionMaxBytes(bytes))
                .toList();
        var request = new FetchRequestData()
                .setMaxWaitMs(500)
                .setMinBytes(1)
                .setMaxBytes(bytes)
                .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(asked)));
        return consumer.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class)
                .thenAccept(reply -> {
                    reply.responses()
                            .get(0)
                            .partitions()
                            .forEach(answer -> FetchResponse.recordsOrFail(answer)
                                    .batches()
                                    .forEach(batch -> offsets[answer.partitionIndex()] = batch.nextOffset()));
                });
    }
}
