package braid.simulation;

import braid.testing.SimHost;
import braid.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A Kafka producer whose batches a test cuts and numbers. */
public final class HandProducer {
    public final SimKafkaClient client;
    public final long begunMillis;
    private final long id;
    private String frontend;

    public HandProducer(SimCluster cluster, String software, int node) {
        this(cluster, cluster.newHost("producer"), software, node);
    }

    /** Producers on one host go by one name. */
    public HandProducer(SimCluster cluster, SimHost host, String software, int node) {
        client = new SimKafkaClient(cluster, host);
        client.introduceAs(software);
        begunMillis = host.loop().wallMicros() / 1000;
        frontend = SimNode.kafkaAddressOf(node);
        var request = new InitProducerIdRequestData().setTransactionalId(null);
        id = cluster.world
                .await(client.call(frontend, request, 4, InitProducerIdResponseData.class))
                .producerId();
    }

    public static SimpleRecord record(long timestamp, String key, String value) {
        return new SimpleRecord(
                timestamp, Bytes.utf8(key).copy(), Bytes.utf8(value).copy());
    }

    /** Leaves its connection, so that the cluster cannot know which answers have arrived. */
    public void reconnect(int node) {
        client.close();
        frontend = SimNode.kafkaAddressOf(node);
    }

    public MemoryRecords numbered(int epoch, int sequence, SimpleRecord... records) {
        return MemoryRecords.withIdempotentRecords(Compression.NONE, id, (short) epoch, sequence, records);
    }

    public static MemoryRecords plain(SimpleRecord... records) {
        return MemoryRecords.withRecords(Compression.NONE, records);
    }

    public static TopicProduceData to(String topic, int partition, MemoryRecords batch) {
        var data = new PartitionProduceData().setIndex(partition).setRecords(batch);
        return new TopicProduceData().setName(topic).setPartitionData(List.of(data));
    }

    /** Sends one request, and returns the answer for its first topic. */
    public CompletableFuture<PartitionProduceResponse> send(TopicProduceData... topics) {
        return send(-1, topics);
    }

    public CompletableFuture<PartitionProduceResponse> send(int acks, TopicProduceData... topics) {
        var request = new ProduceRequestData().setAcks((short) acks).setTimeoutMs(30_000);
        request.topicData().addAll(Arrays.asList(topics));
        return client.call(frontend, request, 9, ProduceResponseData.class)
                .thenApply(reply ->
                        reply.responses().iterator().next().partitionResponses().get(0));
    }
}
