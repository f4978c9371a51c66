package braid.simulation.kafka.loss;

import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Feed;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.NewStart;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.List;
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
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery gives up records that had been deleted. The catalog, on other nodes, still has the partition's start. */
final class DeletedLossesTest extends Story {
    private static final String TOPIC = "events";
    private static final int RECOVERED = 1;

    private SimKafkaClient kafka;
    private int partition;

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aConsumerFromTheEarliestGetsTheNewRecordsAndNoDeletedOne(int kept) {
        start(6, 2, 20, 1);
        Feed topic = world.await(cluster.operator.admin().createPinnedTable(TOPIC, 2));
        partition = topic.tables().get(0).foundingShardOf(0) == RECOVERED ? 0 : 1;
        kafka = new SimKafkaClient(cluster, cluster.newHost("job"));
        produce(kept);
        save(keyIn(RECOVERED)); // Its entry tells the disks that those are committed.
        pass(2);
        SimNode survivor = followerOf(RECOVERED);
        survivor.host.kill();
        pass(2);
        produce(5);
        world.await(cluster.operator.call(
                new DeleteRecords(TOPIC, topic.identity(), List.of(new NewStart(partition, kept + 4)))));
        cluster.replicasOf(RECOVERED).stream().filter(node -> node != survivor).forEach(node -> node.host.kill());
        survivor.restart();
        pass(5);
        var step = world.await(cluster.operator.admin().previewRecovery(RECOVERED));
        cluster.history.expectForcedRecovery().ofShard(RECOVERED, step.stamp(), step.lastStamp());
        world.await(cluster.operator.admin().recover(step));
        world.await(cluster.operator.admin().acceptNewGroups());
        pass(2);

        assertThat(earliest()).isEqualTo(kept);
        PartitionData empty = fetch(kept);
        assertThat(empty.errorCode()).isZero();
        assertThat(empty.logStartOffset()).isLessThanOrEqualTo(empty.highWatermark());

        produce(1);
        assertThat(FetchResponse.recordsOrFail(fetch(earliest())).records())
                .singleElement()
                .satisfies(record -> assertThat(record.offset()).isGreaterThan(LEAST_JUMP));
        assertThat(Errors.forCode(fetch(kept + 4).errorCode())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        if (kept > 0) {
            assertThat(Errors.forCode(fetch(kept - 1).errorCode())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        }
    }

    private void produce(int records) {
        for (int i = 0; i < records; i++) {
            var saved = world.await(kafka.producePlainly(SimNode.kafkaAddressOf(0), TOPIC, partition, List.of("key")));
            assertThat(saved.errorCode()).isZero();
        }
    }

    private long earliest() {
        var asked = new ListOffsetsPartition()
                .setPartitionIndex(partition)
                .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(asked))));
        return world.await(kafka.call(SimNode.kafkaAddressOf(0), request, 5, ListOffsetsResponseData.class))
                .topics()
                .get(0)
                .partitions()
                .get(0)
                .offset();
    }

    private PartitionData fetch(long offset) {
        var asked = new FetchPartition()
                .setPartition(partition)
                .setFetchOffset(offset)
                .setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMaxWaitMs(2_000)
                .setMinBytes(1)
                .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(asked))));
        return world.await(kafka.call(SimNode.kafkaAddressOf(0), request, 12, FetchResponseData.class))
                .responses()
                .get(0)
                .partitions()
                .get(0);
    }
}
