package braid.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.kafka.ClusterFixture;
import braid.kafka.Wire;
import braid.model.BraidException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceDataCollection;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RepeatedKeysTest extends ClusterFixture {
    private static final int MANY = 100;

    @Test
    @Timeout(60)
    void aWriteThatNamesOneTopicThousandsOfTimesHoldsUpNobody() throws IOException {
        try (Wire careless = new Wire(cluster.nodes.kafkaAddress(0));
                Wire other = new Wire(cluster.nodes.kafkaAddress(0))) {
            careless.send(write(8_000, i -> 0), 9);

            assertThat(careless.socket.getInputStream().read()).isEqualTo(-1);
            other.call(new ApiVersionsRequestData(), 0);
            assertThat(((ProduceResponseData) other.call(write(MANY, i -> i), 9)).responses())
                    .hasSize(MANY);
        }
    }

    @Test
    void everyListWithKeysIsCheckedInEveryVersion() {
        List<ApiMessage> distinct = requests(i -> i);
        List<ApiMessage> repeating = requests(i -> Math.min(i, MANY / 2));
        for (int i = 0; i < distinct.size(); i++) {
            ApiMessage bad = repeating.get(i);
            for (int each = bad.lowestSupportedVersion(); each <= Math.min(9, bad.highestSupportedVersion()); each++) {
                short version = (short) each;
                check(distinct.get(i), version);
                assertThatThrownBy(() -> check(bad, version), "request %d, version %d", i, version)
                        .isInstanceOf(BraidException.class);
            }
        }
    }

    private static void check(ApiMessage request, short version) {
        ByteBuffer body = MessageUtil.toByteBufferAccessor(request, version).buffer();
        RepeatedKeys.requireNone(request, version, body);
        assertThat(body.position()).isZero();
    }

    private static List<ApiMessage> requests(IntUnaryOperator keys) {
        var join = new JoinGroupRequestData();
        var topics = new CreateTopicsRequestData();
        var withSettings = new CreatableTopic();
        var withReplicas = new CreatableTopic();
        var deletedTopics = new OffsetDeleteRequestData();
        var withPartitions = new OffsetDeleteRequestTopic();
        IntStream.range(0, MANY).map(keys).forEach(key -> {
            join.protocols().add(new JoinGroupRequestProtocol().setName("p" + key));
            CreatableTopic topic = new CreatableTopic().setName("t" + key);
            topic.configs().add(new CreatableTopicConfig().setName("the same in each"));
            topics.topics().add(topic);
            withSettings.configs().add(new CreatableTopicConfig().setName("s" + key));
            withReplicas
                    .assignments()
                    .add(new CreatableReplicaAssignment().setPartitionIndex(key).setBrokerIds(List.of(1, 2)));
            deletedTopics.topics().add(new OffsetDeleteRequestTopic().setName("t" + key));
            withPartitions.partitions().add(new OffsetDeleteRequestPartition().setPartitionIndex(key));
        });
        var deletedPartitions = new OffsetDeleteRequestData();
        deletedPartitions.topics().add(withPartitions);
        return List.of(
                write(MANY, keys),
                join,
                topics,
                creating(withSettings),
                creating(withReplicas),
                deletedTopics,
                deletedPartitions);
    }

    private static CreateTopicsRequestData creating(CreatableTopic topic) {
        var request = new CreateTopicsRequestData();
        request.topics().add(new CreatableTopic().setName("first"));
        request.topics().add(topic);
        return request;
    }

    private static ProduceRequestData write(int topics, IntUnaryOperator keys) {
        var all = new TopicProduceDataCollection(2 * topics); // So large that it need not grow.
        for (int i = 0; i < topics; i++) {
            var batch = new PartitionProduceData().setRecords(i % 2 == 0 ? null : Wire.batch(-1, -1, -1, "v"));
            all.add(new TopicProduceData().setName("t" + keys.applyAsInt(i)).setPartitionData(List.of(batch)));
        }
        return new ProduceRequestData().setAcks((short) -1).setTopicData(all);
    }
}
