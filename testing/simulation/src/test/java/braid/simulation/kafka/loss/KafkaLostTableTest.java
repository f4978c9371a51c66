package braid.simulation.kafka.loss;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A node outlives a recovery of the catalog that loses a table, which its Kafka frontend has looked up. */
class KafkaLostTableTest extends Story {
    @Test
    void anIdempotentBatchIsNotSavedInTheTableThatHasTheLostOnesId() {
        start(6, 2, 20, 1);
        Admin admin = cluster.operator.admin();
        SimKafkaClient kafka = new SimKafkaClient(cluster, cluster.newHost("producer"));
        node(2).host.crash();
        pass(12);
        world.await(admin.createTable("payroll", 4, "", 1));
        pass(1);
        assertThat(produce(kafka, 7)).as("only looks the table up").isNotEqualTo(Errors.NONE);
        IntStream.of(0, 1).forEach(id -> node(id).host.crash());
        IntStream.of(3, 4, 5).forEach(id -> network.isolate(node(id).name()));
        node(2).restart();
        pass(3);
        world.await(ForcedRecovery.ofShard(admin, Catalog.SHARD));
        network.heal();
        pass(5);
        world.await(ForcedRecovery.ofAll(admin));
        world.await(admin.createTable("newsletter", 4, "", 1));
        world.await(admin.createTable("payroll", 4, "", 1));

        await(() -> produce(kafka, 0) == Errors.NONE);

        assertThat(read(ReadOptions.feed("newsletter").untilNow())).isEmpty();
        assertThat(read(ReadOptions.feed("payroll").untilNow()))
                .extracting(Change::valueText)
                .containsExactly("salary");
    }

    private Errors produce(SimKafkaClient kafka, int partition) {
        long producer = world.await(cluster.operator.call(new NewProducer())).id();
        var records = MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                producer,
                (short) 0,
                0,
                new SimpleRecord("key".getBytes(UTF_8), "salary".getBytes(UTF_8)));
        var request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new TopicProduceData()
                        .setName("payroll")
                        .setPartitionData(List.of(
                                new PartitionProduceData().setIndex(partition).setRecords(records))));
        var reply = world.await(kafka.call(SimNode.kafkaAddressOf(4), request, 9, ProduceResponseData.class));
        return Errors.forCode(
                reply.responses().iterator().next().partitionResponses().get(0).errorCode());
    }
}
