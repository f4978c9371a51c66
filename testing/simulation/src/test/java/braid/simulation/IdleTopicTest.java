package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import java.util.List;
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

    private PartitionData fetchFor(SimKafkaClient consumer, int seconds) {
        var request = new FetchRequestData()
                .setMaxWaitMs(500)
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic().setTopic(changes.name()).setPartitions(List.of(asked))));
        long until = world.nowMicros() + seconds * 1_000_000L;
        PartitionData answer;
        do {
            answer = world.await(consumer.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class))
                    .responses()
                    .get(0)
                    .partitions()
                    .get(0);
            assertThat(answer.errorCode()).isZero();
            FetchResponse.recordsOrFail(answer).batches().forEach(batch -> asked.setFetchOffset(batch.nextOffset()));
        } while (world.nowMicros() < until);
        return answer;
    }
}
