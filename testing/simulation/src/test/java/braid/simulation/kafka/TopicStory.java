package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A pinned table {@code prices}, whose settings are changed and whose first partition is written and read as Kafka's clients do it. */
abstract class TopicStory extends Story {
    static final String TOPIC = "prices";
    static final int HISTORY_SECONDS = 4;

    /** Long enough for a record to be trimmed, and for the rewrite after that. */
    static final int PAST_HISTORY = 15;

    SimKafkaClient kafka;

    /** The node that gets the requests. */
    int entry;

    /** The offsets of the records that a consumer got, and the error that stopped it. */
    record Fetched(List<Long> offsets, Errors error) {}

    final void startCluster() {
        startCluster(keeping(Duration.ofSeconds(HISTORY_SECONDS)));
    }

    final void startCluster(Policy policy) {
        start(new Plan(3, 2, policy, SMALL), 4, 1);
        connect();
    }

    final void connect() {
        kafka = new SimKafkaClient(cluster, cluster.newHost("kafka")).patiently();
        kafka.introduceAs("apache-kafka-java");
    }

    /** Takes {@code name=value}. */
    final void create(String... settings) {
        var topic = new CreatableTopic().setName(TOPIC).setNumPartitions(1).setReplicationFactor((short) 3);
        for (String setting : settings) {
            topic.configs()
                    .add(new CreatableTopicConfig().setName(before(setting)).setValue(after(setting)));
        }
        var request = new CreateTopicsRequestData().setTimeoutMs(10_000);
        request.topics().add(topic);
        assertThat(call(request, 5, CreateTopicsResponseData.class)
                        .topics()
                        .find(TOPIC)
                        .errorMessage())
                .isNullOrEmpty();
    }

    /** Takes {@code name=value}, or a name alone for its default. */
    final void alter(String... settings) {
        var resource = new AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(TOPIC);
        for (String setting : settings) {
            resource.configs()
                    .add(new AlterableConfig()
                            .setName(before(setting))
                            .setValue(after(setting))
                            .setConfigOperation((after(setting) == null ? OpType.DELETE : OpType.SET).id()));
        }
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);
        assertThat(call(request, 1, IncrementalAlterConfigsResponseData.class)
                        .responses()
                        .get(0)
                        .errorMessage())
                .isNullOrEmpty();
        pass(1);
    }

    /** Takes {@code key=value}, or a key alone for its tombstone. */
    final void write(String... records) {
        Arrays.stream(records).forEach(record -> writeAt(nowMillis(), record));
    }

    final void writeAt(long timestamp, String record) {
        String value = after(record);
        var sent = new SimpleRecord(timestamp, Utils.utf8(before(record)), value == null ? null : Utils.utf8(value));
        assertThat(world.await(kafka.producePlainly(SimNode.kafkaAddressOf(entry), TOPIC, 0, sent))
                        .errorCode())
                .isZero();
    }

    final long nowMillis() {
        return node(0).host.loop().wallMicros() / 1000;
    }

    final Fetched readFromTheBeginning() {
        return readFrom(seek(ListOffsetsRequest.EARLIEST_TIMESTAMP).offset());
    }

    final Fetched readFrom(long first) {
        List<Long> offsets = new ArrayList<>();
        long end = seek(ListOffsetsRequest.LATEST_TIMESTAMP).offset();
        for (long next = first; next < end; ) {
            PartitionData answer = fetch(next);
            Errors error = Errors.forCode(answer.errorCode());
            if (error != Errors.NONE && !(error.exception() instanceof RetriableException)) {
                return new Fetched(offsets, error);
            }
            for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
                long from = next;
                batch.forEach(record -> offsets.addAll(record.offset() >= from ? List.of(record.offset()) : List.of()));
                next = Math.max(next, batch.nextOffset());
            }
        }
        return new Fetched(offsets, Errors.NONE);
    }

    final PartitionData fetch(long offset) {
        var asked = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(500)
                .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(asked))));
        return call(request, 12, FetchResponseData.class)
                .responses()
                .get(0)
                .partitions()
                .get(0);
    }

    final ListOffsetsPartitionResponse seek(long timestamp) {
        var asked = new ListOffsetsTopic()
                .setName(TOPIC)
                .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timestamp)));
        return call(new ListOffsetsRequestData().setTopics(List.of(asked)), 7, ListOffsetsResponseData.class)
                .topics()
                .get(0)
                .partitions()
                .get(0);
    }

    final List<String> keysOfASnapshot() {
        return read(ReadOptions.feed(TOPIC).from(Start.snapshot()).untilNow()).stream()
                .map(Change::keyText)
                .toList();
    }

    final boolean hasFilesOfValues() {
        return cluster.nodes.stream()
                .anyMatch(node -> !node.host.disk().list("latest.").isEmpty());
    }

    static Fetched all(long... offsets) {
        return new Fetched(Arrays.stream(offsets).boxed().toList(), Errors.NONE);
    }

    private <R extends ApiMessage> R call(ApiMessage request, int version, Class<R> reply) {
        return world.await(kafka.call(SimNode.kafkaAddressOf(entry), request, version, reply));
    }

    private static String before(String pair) {
        return pair.split("=", -1)[0];
    }

    private static @Nullable String after(String pair) {
        return pair.contains("=") ? pair.substring(pair.indexOf('=') + 1) : null;
    }
}
