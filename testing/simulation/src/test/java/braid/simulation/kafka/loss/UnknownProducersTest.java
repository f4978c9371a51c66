package braid.simulation.kafka.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a loss, an idempotent Kafka producer may have had any number of batches under way, of which its intake knows nothing. */
final class UnknownProducersTest extends Story {
    private static final int NODES = 6;

    private SimKafkaClient client;
    private long producer;
    private int intake;
    private SimNode survivor;

    /** Its old batches bear timestamps from after the recovery, as new ones would. */
    @ParameterizedTest
    @CsvSource({
        "'', UNKNOWN_SERVER_ERROR",
        "another-client, UNKNOWN_SERVER_ERROR",
        "apache-kafka-java, TRANSACTIONAL_ID_AUTHORIZATION_FAILED",
        "librdkafka, INVALID_PRODUCER_EPOCH",
        "confluent-kafka-python, INVALID_PRODUCER_EPOCH"
    })
    void noBatchIsSavedAgainThoughItsClockIsAheadByTheOutage(String software, Errors finalError) {
        startProducer(software);
        long ahead = nowMillis() + 60_000;
        for (int sent = 0; sent < 5 * NODES; sent++) {
            assertThat(produce(leaderOf(intake), 0, sent, ahead + sent)).isEqualTo(Errors.NONE);
        }
        recover();
        pass(70);

        List<Errors> answers = IntStream.rangeClosed(0, 5 * NODES)
                .mapToObj(epoch -> produce(survivor, epoch, 0, ahead + epoch))
                .toList();
        producer = world.await(cluster.operator.call(new NewProducer())).id();
        assertThat(produce(survivor, 0, 0, 2)).isEqualTo(Errors.NONE);

        assertThat(read(ReadOptions.feed("orders").untilNow()))
                .extracting(Change::valueText)
                .doesNotHaveDuplicates()
                .hasSize(1 + 5 * NODES + 1);
        assertThat(answers).containsOnly(finalError);
    }

    /** The records go to another shard than their intake's, whose survivor hears of none of them. */
    private void startProducer(String software) {
        start(NODES, 2, 20, 1);
        client = new SimKafkaClient(cluster, cluster.newHost("producer"));
        client.introduceAs(software);
        intake = cluster.feed(orders.id()).homes().get(0);
        producer = world.await(cluster.operator.call(new NewProducer())).id();
        assertThat(produce(leaderOf(intake), 0, 0, 1)).as("makes the intake").isEqualTo(Errors.NONE);
        pass(1);
        producer = world.await(cluster.operator.call(new NewProducer())).id();
        survivor = followerOf(intake);
        network.isolate(survivor.name());
    }

    private void recover() {
        cluster.replicasOf(intake).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name());
        network.heal();
        pass(3);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
    }

    private long nowMillis() {
        return client.host.loop().wallMicros() / 1000;
    }

    /** Sends one record, whose value is its timestamp. */
    private Errors produce(SimNode node, int epoch, int sequence, long timestamp) {
        var record = new SimpleRecord(
                timestamp,
                Bytes.utf8(keyIn(1 - intake)).copy(),
                Bytes.utf8(Long.toString(timestamp)).copy());
        var data = new PartitionProduceData()
                .setRecords(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producer, (short) epoch, sequence, record));
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(6_000);
        request.topicData().add(new TopicProduceData().setName("orders").setPartitionData(List.of(data)));
        var reply = world.await(client.call(SimNode.kafkaAddressOf(node.id()), request, 9, ProduceResponseData.class));
        return Errors.forCode(
                reply.responses().iterator().next().partitionResponses().get(0).errorCode());
    }
}
