package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A producer that is not idempotent, whose batches span one shard with room and one without. */
final class KafkaFullDisksTest extends Story {
    @Test
    void batchMayBeSentAgainOnlyIfNoneOfItWasSaved() {
        start(6, 2, 20, 1);
        SimKafkaClient client = new SimKafkaClient(cluster, cluster.newHost("producer"));
        List<SimNode> full = cluster.votersOf(1);
        full.forEach(node -> node.host.disk().fill(0));
        pass(1);

        PartitionProduceResponse first = produce(client);
        assertThat(Errors.forCode(first.errorCode())).isEqualTo(Errors.INVALID_RECORD);
        assertThat(first.errorMessage()).contains("Only a part", "the disk is full");
        for (int attempt = 0; attempt < 3; attempt++) {
            PartitionProduceResponse refused = produce(client);
            assertThat(Errors.forCode(refused.errorCode())).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
            assertThat(refused.errorMessage()).contains("the disk is full");
        }
        full.forEach(node -> node.host.disk().makeRoom());
        pass(5);

        assertThat(produce(client).errorCode()).isZero();
        var end = new FindOffset(changes.id(), 0, Goal.LATEST, 0);
        assertThat(world.await(cluster.operator.call(end)).changes()).isEqualTo(1 + 2);
    }

    private PartitionProduceResponse produce(SimKafkaClient client) {
        SimpleRecord[] records = IntStream.range(0, 2)
                .mapToObj(shard -> new SimpleRecord(0, Bytes.utf8(keyIn(shard)).copy(), new byte[1]))
                .toArray(SimpleRecord[]::new);
        var data = new PartitionProduceData().setRecords(MemoryRecords.withRecords(Compression.NONE, records));
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData().add(new TopicProduceData().setName("orders").setPartitionData(List.of(data)));
        return world.await(client.call(SimNode.kafkaAddressOf(0), request, 9, ProduceResponseData.class))
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .get(0);
    }
}
