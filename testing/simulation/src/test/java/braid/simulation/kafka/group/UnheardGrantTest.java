package braid.simulation.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.junit.jupiter.api.Test;

/** Members of the consumer protocol list their partitions only when those change, and after a failure. */
final class UnheardGrantTest extends KafkaGroupStory {
    @Test
    void aPartitionWhoseGrantWasLostGoesToTheNextMemberAtOnce() {
        start(3, SHARDS, 20, 2);
        connectAsJava();
        int epoch = joinAs("a").memberEpoch();
        joinAs("b");
        List<TopicPartitions> kept = beat(heartbeatOf("a", epoch)).assignment().topicPartitions().stream()
                .map(share -> new TopicPartitions().setTopicId(share.topicId()).setPartitions(share.partitions()))
                .toList();
        epoch = beat(heartbeatOf("a", epoch).setTopicPartitions(kept)).memberEpoch();
        beat(heartbeatOf("b", -1));
        assertThat(partitionsIn(beat(heartbeatOf("a", epoch))))
                .as("the answer that is lost")
                .hasSize(2);
        int newcomer = joinAs("c").memberEpoch();

        assertThat(partitionsIn(beat(heartbeatOf("a", epoch).setTopicPartitions(kept))))
                .hasSize(1);

        assertThat(partitionsIn(beat(heartbeatOf("c", newcomer).setRebalanceTimeoutMs(300_000))))
                .hasSize(1)
                .doesNotContainAnyElementsOf(kept.get(0).partitions());
    }

    private ConsumerGroupHeartbeatResponseData joinAs(String id) {
        return beat(heartbeatOf(id, 0)
                .setRebalanceTimeoutMs(300_000)
                .setSubscribedTopicNames(List.of(TOPIC))
                .setTopicPartitions(List.of()));
    }

    private ConsumerGroupHeartbeatRequestData heartbeatOf(String id, int epoch) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(group)
                .setMemberId(id)
                .setMemberEpoch(epoch);
    }

    private ConsumerGroupHeartbeatResponseData beat(ConsumerGroupHeartbeatRequestData request) {
        var reply = call(request, 1, ConsumerGroupHeartbeatResponseData.class);
        assertThat(reply.errorCode()).isZero();
        return reply;
    }

    private static List<Integer> partitionsIn(ConsumerGroupHeartbeatResponseData reply) {
        return reply.assignment().topicPartitions().stream()
                .flatMap(share -> share.partitions().stream())
                .toList();
    }
}
