package braid.simulation.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import braid.peer.ToShard;
import braid.simulation.SimCluster.Plan;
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
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

final class IdleTopicTest extends Story {
    private final FetchPartition asked = new FetchPartition().setPartitionMaxBytes(1 << 20);

    @Test
    void aWaitingConsumerCausesNoReadsWhileRetentionEmptiesItsPartition() {
        start(new Plan(3, 4, keeping(Duration.ofSeconds(60)), SMALL), 400, 1);
        SimKafkaClient consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        for (int second = 0; second < 40; second++) {
            save(3, number -> "key" + world.random().nextInt());
            pass(1);
        }
        fetchFor(consumer, 3);
        long reads = sum(node -> node.counter("partition_reads_total"));

        PartitionData last = fetchFor(consumer, 100);

        assertThat(last.logStartOffset()).isEqualTo(120).isEqualTo(last.highWatermark());
        assertThat(sum(node -> node.counter("partition_reads_total"))).isEqualTo(reads);
    }

    @Test
    void aWaitingConsumerOfAWideTopicCausesNoLookAndNoQuestionForEachPartition() {
        int partitions = 1_000;
        start(3, 4, 4_000, partitions);
        save(3_000, number -> "key" + number);
        SimKafkaClient consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        List<FetchPartition> all = IntStream.range(0, partitions)
                .mapToObj(each -> asked.duplicate().setPartition(each))
                .toList();
        fetchFor(consumer, all, 5);
        long examined = sum(node -> node.counter("partitions_examined_total"));
        int[] questions = {0};
        network.intercept((from, to, envelope, wire) -> {
            questions[0] += envelope.message() instanceof ToShard ? 1 : 0;
            wire.accept(envelope, 0);
        });

        List<PartitionData> last = fetchFor(consumer, all, 12);

        assertThat(last)
                .allMatch(each ->
                        each.highWatermark() == all.get(each.partitionIndex()).fetchOffset());
        assertThat(last.stream().mapToLong(PartitionData::highWatermark).sum()).isEqualTo(3_000);
        assertThat(questions[0]).as("at most two for each shard and fetch").isBetween(1, 2 * 4 * 24);
        assertThat(sum(node -> node.counter("partitions_examined_total")) - examined)
                .isLessThan(partitions);
    }

    private PartitionData fetchFor(SimKafkaClient consumer, int seconds) {
        return fetchFor(consumer, List.of(asked), seconds).get(0);
    }

    private List<PartitionData> fetchFor(SimKafkaClient consumer, List<FetchPartition> partitions, int seconds) {
        var request = new FetchRequestData()
                .setMaxWaitMs(500)
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic().setTopic(changes.name()).setPartitions(partitions)));
        long until = world.nowMicros() + seconds * 1_000_000L;
        List<PartitionData> answers;
        do {
            answers = world.await(consumer.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class))
                    .responses()
                    .get(0)
                    .partitions();
            for (PartitionData answer : answers) {
                assertThat(answer.errorCode()).isZero();
                FetchPartition next = partitions.get(answer.partitionIndex());
                FetchResponse.recordsOrFail(answer).batches().forEach(batch -> next.setFetchOffset(batch.nextOffset()));
            }
        } while (world.nowMicros() < until);
        return answers;
    }
}
