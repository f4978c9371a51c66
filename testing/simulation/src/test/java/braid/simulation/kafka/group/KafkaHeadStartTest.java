package braid.simulation.kafka.group;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A member whose client might skip by itself has begun at the oldest of ten records. While it reads, they pass retention, but
 * are not trimmed yet.
 */
final class KafkaHeadStartTest extends Story {
    private static final String TOPIC = "changes";
    private static final String GROUP = "team";

    private SimKafkaClient kafka;
    private int bootstrapNode;
    private int generation;
    private String member = "";

    @Test
    void memberThatReadsOnIsNotStopped() {
        readWhileTheRecordsLapse();

        assertThat(heartbeats()).containsOnly(Errors.NONE);
        assertThat(commit(6)).isEqualTo(Errors.NONE);
        assertThat(commit(12)).isEqualTo(Errors.NONE);
    }

    @Test
    void memberThatIsGivenTheNewBeginningMayNotCommitPastIt() {
        readWhileTheRecordsLapse();

        assertThat(earliest()).isEqualTo(10);

        assertThat(commit(12)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void leaderThatCannotKnowWhatTheMemberWasGivenStopsIt() {
        readWhileTheRecordsLapse();
        assertThat(earliest()).isEqualTo(10);

        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        awaitBeginningAt(10, Goal.EARLIEST);

        assertThat(commit(12)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(beginning(Goal.FIRST_KEPT)).isZero();
    }

    @Test
    void leaderThatHasYetToHearWhatHasPassedRetentionStopsTheMember() {
        readWhileTheRecordsLapse();
        assertThat(earliest()).isEqualTo(10);

        int leader = leader();
        cluster.nodes.get(leader).host.kill();
        cluster.nodes.get(leader).restart();
        assertThat(beginning(Goal.FIRST_KEPT)).isZero();

        Errors answer = commit(12);
        for (int retry = 0; retry < 20 && answer.exception() instanceof RetriableException; retry++) {
            world.runFor(Duration.ofMillis(200));
            answer = commit(12);
        }
        assertThat(answer).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void leaderWhoseBeginningLiesBeforeTheLastLeadersStopsTheMember() {
        skipAndFailOverToAnEarlierBeginning();

        assertThat(commit(12)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void memberIsStoppedThoughAClientOfTheSameNameIsThenGivenTheEarlierBeginning() {
        skipAndFailOverToAnEarlierBeginning();
        assertThat(earliest()).isZero();

        assertThat(commit(12)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void memberThatJoinsAfterTheFailoverReadsFromTheEarlierBeginning() {
        skipAndFailOverToAnEarlierBeginning();
        var leave = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(member);
        assertThat(call(leave, 1, LeaveGroupResponseData.class).errorCode()).isZero();

        join();
        assertThat(earliest()).isZero();

        assertThat(commit(6)).isEqualTo(Errors.NONE);
    }

    /** History does not age while its node is down, so the two replicas that remain do not agree that it has passed retention. */
    private void skipAndFailOverToAnEarlierBeginning() {
        readWhileTheRecordsLapse(() -> {
            SimNode follower = cluster.nodes.get((leader() + 1) % 3);
            pass(600);
            follower.host.kill();
            pass(60);
            follower.restart();
            pass(1240);
        });
        assertThat(earliest()).isEqualTo(10);

        SimNode leader = cluster.nodes.get(leader());
        leader.host.kill();
        pass(10);
        bootstrapNode = (cluster.nodes.indexOf(leader) + 1) % 3;
    }

    @Test
    void memberThatTheTrimOvertakesIsStopped() {
        readWhileTheRecordsLapse();

        awaitBeginningAt(10, Goal.FIRST_KEPT);

        assertThat(heartbeats()).contains(Errors.REBALANCE_IN_PROGRESS);
        assertThat(commit(12)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void memberThatHasBegunAtTheBeginningMayNotSkipWithItsFirstCommit() {
        beginWithoutACommit(0);

        assertThat(commit(12)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

        pass(1);
        assertThat(world.await(cluster.operator.call(new ReadKafkaGroup(GROUP))).offsets())
                .extracting(KafkaOffset::offset)
                .as("where its next member gets the error")
                .containsExactly(0L);
    }

    @Test
    void memberThatWasSentEveryRecordMayCommitThoughItsStartHasExpired() {
        fetchAndLetItExpire(0);

        assertThat(commit(10)).isEqualTo(Errors.NONE);
        assertThat(earliest()).isEqualTo(10);
    }

    @Test
    void memberThatHasBegunAtTheEndIsNotStoppedByTheExpiryOfOlderRecords() {
        beginWithoutACommit(10);

        assertThat(commit(12)).isEqualTo(Errors.NONE);
    }

    @Test
    void memberThatHasBegunAtTheEndMayNotSkipLaterRecordsWithItsFirstCommit() {
        beginWithoutACommit(10);
        passWithHeartbeats();
        save(2, i -> "key");
        assertThat(earliest()).isEqualTo(12);

        assertThat(commit(14)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    @Test
    void memberAtTheEndIsNotStoppedByAnotherReaderOfItsClientThatBeganAtTheBeginning() {
        joinATopicOfTen();
        SimKafkaClient other = new SimKafkaClient(cluster, kafka.host);
        fetch(kafka, 10);
        fetch(other, 0);
        passWithHeartbeats();
        save(2, i -> "key");
        fetch(other, 10);
        fetch(kafka, 10);

        assertThat(commit(11)).isEqualTo(Errors.NONE);
        assertThat(earliest()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void anotherReaderOfItsClientDoesNotVouchForAMemberThatHasSkipped(int othersStart) {
        SimKafkaClient other = beginBesideAnotherReader(0, othersStart);
        passWithHeartbeats();
        kafka.close();
        save(2, i -> "key");
        fetch(other, 10);
        fetch(kafka, earliest());

        assertThat(commit(12)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    /** Returns the other reader. Both have fetched once, the member last. */
    private SimKafkaClient beginBesideAnotherReader(long offset, long othersOffset) {
        joinATopicOfTen();
        SimKafkaClient other = new SimKafkaClient(cluster, kafka.host);
        fetch(other, othersOffset);
        fetch(kafka, offset);
        return other;
    }

    /** A new group fetches once, and commits nothing until the first ten records have expired and two more have come. */
    private void beginWithoutACommit(long offset) {
        fetchAndLetItExpire(offset);
        assertThat(earliest()).isEqualTo(10);
    }

    private void fetchAndLetItExpire(long offset) {
        joinATopicOfTen();
        fetch(kafka, offset);
        passWithHeartbeats();
        save(2, i -> "key");
    }

    private void joinATopicOfTen() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        save(10, i -> "key");
        pass(1);
        join();
        assertThat(earliest()).isZero();
    }

    private void fetch(SimKafkaClient reader, long offset) {
        var asked = new FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
        var fetch = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(500)
                .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(asked))));
        world.await(reader.call(SimNode.kafkaAddressOf(0), fetch, 10, FetchResponseData.class));
    }

    private void passWithHeartbeats() {
        for (int second = 0; second < 60; second++) {
            assertThat(heartbeat()).isEqualTo(Errors.NONE);
        }
    }

    private int leader() {
        return world.await(cluster.operator.admin().status()).shards().stream()
                .filter(shard -> shard.shard() == 0)
                .findAny()
                .orElseThrow()
                .leader();
    }

    private void readWhileTheRecordsLapse() {
        readWhileTheRecordsLapse(() -> pass(1900));
    }

    private void readWhileTheRecordsLapse(Runnable ageing) {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(2000)), SMALL), 20, 1);
        kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        kafka.introduceAs("sarama");
        save(10, i -> "key");
        ageing.run();
        save(2, i -> "key");
        join();
        assertThat(earliest()).isZero();
        assertThat(commit(3)).isEqualTo(Errors.NONE);
        awaitBeginningAt(10, Goal.EARLIEST);
        assertThat(beginning(Goal.FIRST_KEPT)).isZero();
    }

    private void awaitBeginningAt(long offset, Goal goal) {
        for (int second = 0; second < 600 && beginning(goal) < offset; second++) {
            pass(1);
        }
        assertThat(beginning(goal)).isEqualTo(offset);
    }

    private long beginning(Goal goal) {
        return world.await(cluster.operator.call(new FindOffset(changes.id(), 0, goal, -1)))
                .changes();
    }

    private void join() {
        var join = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setSessionTimeoutMs(900_000)
                .setRebalanceTimeoutMs(900_000);
        var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC)));
        join.protocols().add(new JoinGroupRequestProtocol().setName("all").setMetadata(Utils.toArray(subscription)));
        JoinGroupResponseData joined = call(join, 3, JoinGroupResponseData.class);
        member = joined.memberId();
        generation = joined.generationId();
        var all = ConsumerProtocol.serializeAssignment(new Assignment(List.of(new TopicPartition(TOPIC, 0))));
        var sync =
                new SyncGroupRequestData().setGroupId(GROUP).setMemberId(member).setGenerationId(generation);
        sync.assignments()
                .add(new SyncGroupRequestAssignment().setMemberId(member).setAssignment(Utils.toArray(all)));
        assertThat(call(sync, 3, SyncGroupResponseData.class).errorCode()).isZero();
    }

    private long earliest() {
        var asked = new ListOffsetsPartition().setTimestamp(EARLIEST_TIMESTAMP);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(asked))));
        var reply = call(request, 1, ListOffsetsResponseData.class);
        return reply.topics().get(0).partitions().get(0).offset();
    }

    private Errors commit(long offset) {
        var partitions = List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset));
        var request = new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setMemberId(member)
                .setGenerationIdOrMemberEpoch(generation)
                .setTopics(List.of(new OffsetCommitRequestTopic().setName(TOPIC).setPartitions(partitions)));
        var reply = call(request, 8, OffsetCommitResponseData.class);
        return Errors.forCode(reply.topics().get(0).partitions().get(0).errorCode());
    }

    /** The first heartbeat has the member's offset checked, and the second shows the outcome. */
    private List<Errors> heartbeats() {
        return List.of(heartbeat(), heartbeat());
    }

    private Errors heartbeat() {
        pass(1);
        var request =
                new HeartbeatRequestData().setGroupId(GROUP).setMemberId(member).setGenerationId(generation);
        return Errors.forCode(call(request, 4, HeartbeatResponseData.class).errorCode());
    }

    private <R extends ApiMessage> R call(ApiMessage request, int version, Class<R> reply) {
        var find = new FindCoordinatorRequestData().setKey(GROUP);
        var found = world.await(
                kafka.call(SimNode.kafkaAddressOf(bootstrapNode), find, 3, FindCoordinatorResponseData.class));
        return world.await(kafka.call(SimNode.kafkaAddressOf(found.nodeId()), request, version, reply));
    }
}
