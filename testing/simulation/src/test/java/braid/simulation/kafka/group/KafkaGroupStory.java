package braid.simulation.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.group.GroupRouter;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/** One consumer of a Kafka group, whose requests a test sends one by one. Its topics have two partitions. */
abstract class KafkaGroupStory extends Story {
    static final String TOPIC = "changes";
    static final String ADDED = "added";
    static final long NO_OFFSET = -1;
    static final int SHARDS = 2;

    final String group = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "team" + i)
            .filter(name -> GroupRouter.shardOf(name, SHARDS) == 0)
            .findFirst()
            .orElseThrow();
    SimKafkaClient kafka;
    SimNode coordinator;
    String member = "";
    int generation = -1;
    boolean hasPartitions;
    String assignor = "all";

    final void connect() {
        kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        var find = new FindCoordinatorRequestData().setKey(group);
        coordinator =
                node(world.await(kafka.call(SimNode.kafkaAddressOf(0), find, 3, FindCoordinatorResponseData.class))
                        .nodeId());
    }

    final void join() {
        join(TOPIC);
    }

    final void join(String... topics) {
        join(List.of(topics), List.of(topics));
    }

    final void join(List<String> named, List<String> given) {
        var join = new JoinGroupRequestData()
                .setMemberId(member)
                .setGroupId(group)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setSessionTimeoutMs(600_000)
                .setRebalanceTimeoutMs(600_000);
        var subscription = ConsumerProtocol.serializeSubscription(new Subscription(named));
        join.protocols().add(new JoinGroupRequestProtocol().setName(assignor).setMetadata(Utils.toArray(subscription)));
        JoinGroupResponseData joined = call(join, 3, JoinGroupResponseData.class);
        member = joined.memberId();
        generation = joined.generationId();
        var both = new Assignment(given.stream()
                .flatMap(topic -> Stream.of(new TopicPartition(topic, 0), new TopicPartition(topic, 1)))
                .toList());
        var sync =
                new SyncGroupRequestData().setGroupId(group).setMemberId(member).setGenerationId(generation);
        sync.assignments()
                .add(new SyncGroupRequestAssignment()
                        .setMemberId(member)
                        .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(both))));
        SyncGroupResponseData synced = call(sync, 3, SyncGroupResponseData.class);
        assertThat(synced.errorCode()).isZero();
        hasPartitions = !ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(synced.assignment()))
                .partitions()
                .isEmpty();
    }

    /** Its successor is the first to be given the added topic. */
    final void replaceTheMember() {
        call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member), 1, LeaveGroupResponseData.class);
        member = "";
        join(TOPIC, ADDED);
    }

    /** Commits in the first so many partitions. */
    final void commit(String topic, String metadata, long... offsets) {
        assertThat(tryCommit(topic, metadata, offsets)).containsOnly(Errors.NONE);
    }

    final List<Errors> tryCommit(String topic, String metadata, long... offsets) {
        List<OffsetCommitRequestPartition> partitions = IntStream.range(0, offsets.length)
                .mapToObj(partition -> new OffsetCommitRequestPartition()
                        .setPartitionIndex(partition)
                        .setCommittedOffset(offsets[partition])
                        .setCommittedMetadata(metadata))
                .toList();
        var request = new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(member)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(partitions)));
        return call(request, 8, OffsetCommitResponseData.class).topics().get(0).partitions().stream()
                .map(answer -> Errors.forCode(answer.errorCode()))
                .toList();
    }

    final OffsetFetchResponseData fetch(String topic) {
        var request = new OffsetFetchRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(List.of(0, 1))));
        return call(request, 7, OffsetFetchResponseData.class);
    }

    final List<Long> starts(String topic) {
        List<OffsetFetchResponsePartition> partitions =
                fetch(topic).topics().get(0).partitions();
        assertThat(partitions).allMatch(each -> each.errorCode() == Errors.NONE.code());
        return partitions.stream()
                .map(OffsetFetchResponsePartition::committedOffset)
                .toList();
    }

    final KafkaGroup stored() {
        return world.await(cluster.operator.call(new ReadKafkaGroup(group)));
    }

    final <R extends ApiMessage> R call(ApiMessage request, int version, Class<R> reply) {
        return world.await(kafka.call(SimNode.kafkaAddressOf(coordinator.id()), request, version, reply));
    }

    /** Connects as a client that fetches at whatever offset it is given. */
    final void connectAsJava() {
        connect();
        kafka.introduceAs("apache-kafka-java");
        kafka.close();
    }

    final void heartbeat() {
        assertThat(tryHeartbeat()).isEqualTo(Errors.NONE);
    }

    final Errors tryHeartbeat() {
        var request =
                new HeartbeatRequestData().setGroupId(group).setMemberId(member).setGenerationId(generation);
        return Errors.forCode(call(request, 4, HeartbeatResponseData.class).errorCode());
    }
}
