package braid.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.Batches;
import braid.kafka.ClusterFixture;
import braid.kafka.TestCluster;
import braid.kafka.Wire;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class RefusedBatchesTest extends ClusterFixture {
    @Test
    void othersAreServedWhileARequestOfOversizedBatchesIsRefused() throws IOException {
        cluster.createTable("orders", 1);
        MemoryRecords oversized =
                Batches.of(CompressionType.ZSTD, 1, Batches.compress(CompressionType.ZSTD, new byte[9 << 20]));
        List<PartitionProduceData> batches =
                new ArrayList<>(Collections.nCopies(4_000, new PartitionProduceData().setRecords(oversized)));
        batches.add(
                0,
                new PartitionProduceData()
                        .setRecords(Batches.of(CompressionType.NONE, 1, Batches.randomBody(new Random(1), 1))));
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData().add(new TopicProduceData().setName("orders").setPartitionData(batches));

        try (Wire producer = new Wire(cluster.nodes.kafkaAddress(0));
                Wire other = new Wire(cluster.nodes.kafkaAddress(0))) {
            producer.send(request, 9);
            TestCluster.await("the first batch", () -> isSaved("orders"));
            for (int i = 0; i < 20; i++) {
                other.call(new ApiVersionsRequestData(), 0);
            }
            assertThat(producer.socket.getInputStream().available())
                    .as("bytes of the producer's answer")
                    .isZero();
        }
    }

    private boolean isSaved(String table) {
        var end = new FindOffset(
                cluster.braid.await(cluster.braid.describe(table)).id(), 0, Goal.LATEST, 0);
        return cluster.braid.await(cluster.braid.call(end)).changes() > 0;
    }
}
