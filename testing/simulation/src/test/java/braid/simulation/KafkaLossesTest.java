package braid.simulation;

import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static org.assertj.core.api.Assertions.assertThat;

import braid.group.GroupRouter;
import braid.model.View;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.simulation.KafkaTeam.Client;
import braid.simulation.check.KafkaGroupLog;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka group reads a partition, of which one shard is recovered by force. The group's own shard is on other nodes. */
final class KafkaLossesTest extends Story {
    private static final int RECOVERED = 1;
    private static final String GROUP = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "team" + i)
            .filter(name -> GroupRouter.shardOf(name, 2) != RECOVERED)
            .findFirst()
            .orElseThrow();

    private KafkaTeam team;
    private SimKafkaMember member;
    private SimNode survivor;

    @Test
    void memberThatKeptItsPlaceIsStoppedTooAndMissesNothingOnceResumed() {
        startReading(Client.LIBRDKAFKA);
        stopTheMajority();
        recover();
        put();

        assertStoppedUntilResumed(1);
    }

    @Test
    void commitOfALostOffsetIsNotCalledOutOfRangeByANodeThatHearsLateOfTheRecovery() {
        start(6, 2, 20, 1);
        put();
        survivor = followerOf(RECOVERED);
        cutFromPeers(survivor);
        pass(3);
        put();
        stopTheMajority();
        network.heal();
        SimNode late = cluster.nodes.stream()
                .filter(node -> node.host.isUp() && node != survivor)
                .reduce((first, last) -> last)
                .orElseThrow();
        var job = new SimKafkaClient(cluster, cluster.newHost("job")).patiently();
        var commit = new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(changes.name())
                        .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(2)))));
        var topics = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(changes.name())));
        world.await(job.call(SimNode.kafkaAddressOf(late.id()), topics, 9, MetadataResponseData.class));
        network.intercept((from, to, envelope, wire) -> {
            boolean isNews = Set.of("Delta", "Proclaim")
                    .contains(envelope.message().getClass().getSimpleName());
            wire.accept(envelope, isNews && to.equals(late.name()) ? 400_000 : 0);
        });
        var step = world.await(cluster.operator.admin().previewRecovery(RECOVERED));
        cluster.history.expectForcedRecovery().ofShard(RECOVERED, step.stamp(), step.lastStamp());
        var recovered = cluster.operator.admin().recover(step);

        Set<Errors> answers = new HashSet<>();
        for (long until = world.nowMicros() + 5_000_000; world.nowMicros() < until; world.runFor(20_000)) {
            var reply =
                    world.await(job.call(SimNode.kafkaAddressOf(late.id()), commit, 8, OffsetCommitResponseData.class));
            answers.add(Errors.forCode(reply.topics().get(0).partitions().get(0).errorCode()));
        }
        network.intercept(null);

        assertThat(recovered).isCompleted();
        assertThat(answers).doesNotContain(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void groupOfAnotherTopicGoesOn() {
        start(6, 2, 20, 1);
        var elsewhere = IntStream.range(0, 10)
                .mapToObj(i -> cluster.createTable("small" + i, 1, "", 1))
                .filter(table -> table.foundingShardOf(0) != RECOVERED)
                .findFirst()
                .orElseThrow();
        assertThat(commitFromOutside(elsewhere.name())).isEqualTo(Errors.NONE);
        survivor = followerOf(RECOVERED);
        stopTheMajority();
        recover();

        await(() -> commitFromOutside(changes.name()) == Errors.NONE);
        assertThat(isStopped()).isFalse();
    }

    @Test
    void groupThatAssignsGetsNoOffsetAndCannotCommitUntilItIsResumed() {
        start(6, 2, 20, 1);
        assertThat(commitFromOutside(changes.name())).isEqualTo(Errors.NONE);
        restore(backUp(), Duration.ZERO);

        assertOutsidersAreRefusedUntilResumed();
    }

    @Test
    void groupThatARestoreHasLostWholeGetsNoOffsetAndCannotCommitUntilItIsResumed() {
        start(6, 2, 20, 1);
        var copies = backUp();
        assertThat(commitFromOutside(changes.name())).isEqualTo(Errors.NONE);
        restore(copies, Duration.ZERO);

        assertOutsidersAreRefusedUntilResumed();
    }

    /** Its forerunner may have read further than it committed. */
    @ParameterizedTest
    @EnumSource
    void memberThatJoinedInTheOutageGetsNoNewerRecordUntilItIsResumed(Client client) {
        startReading(client);
        member.host.crash();
        stopTheMajority();
        member = new SimKafkaMember(cluster, team);
        pass(10);
        recover();
        put();

        assertStoppedUntilResumed(1);
    }

    /** Its fetch is refused, which sarama only logs. The backup has its membership, and an offset that is sound. */
    @Test
    void saramaMemberThatKeptItsPlaceThroughARestoreIsStoppedUntilItIsResumed() {
        startReading(Client.SARAMA);
        var copies = backUp();
        var loss = cluster.history.expectRestore();
        put();
        await(() -> team.committed()[0] == 2);
        loss.onHistoryEnded();
        restore(copies, Duration.ZERO);
        put();

        assertStoppedUntilResumed(2);
        cluster.history.settle(readToEnd(reader()).readingOf(View.WHOLE_FEED), 0);
    }

    @Test
    void consumerThatAssignsAndHasNotCommittedYetGetsNoNewerRecordUntilItsGroupIsResumed() {
        start(6, 2, 20, 1);
        assertThat(commitFromOutside(changes.name())).isEqualTo(Errors.NONE);
        var successor = new SimKafkaClient(cluster, cluster.newHost("successor"));
        var topic = new OffsetFetchRequestTopic().setName(changes.name()).setPartitionIndexes(List.of(0));
        var ask = new OffsetFetchRequestData().setGroupId(GROUP).setTopics(List.of(topic));
        world.await(successor.call(coordinatorFor(successor), ask, 7, OffsetFetchResponseData.class));
        survivor = followerOf(RECOVERED);
        stopTheMajority();
        recover();
        put();

        assertThat(fetch(successor, survivor, 0)).noneMatch(KafkaLossesTest::hasRecords);
        world.await(cluster.operator.groups().resume(GROUP));
        await(() -> hasRecords(fetch(successor, survivor, 0).get(0)));
    }

    /** Its fetch is that of a consumer without a group. */
    @Test
    void consumerOfWhichTheBackupKnowsNothingGetsNoNewerRecordUntilNewGroupsAreAccepted() {
        start(6, 2, 20, 1);
        var copies = backUp();
        var consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        assertThat(commitFromOutside(consumer, changes.name())).isEqualTo(Errors.NONE);
        restore(copies, Duration.ZERO);
        put();

        assertThat(fetch(consumer, node(0), 0)).noneMatch(KafkaLossesTest::hasRecords);
        pass(30);
        assertThat(fetch(consumer, node(0), 0)).noneMatch(KafkaLossesTest::hasRecords);
        world.await(cluster.operator.admin().acceptNewGroups());
        await(() -> hasRecords(fetch(consumer, node(0), 0).get(0)));
    }

    @ExpectedToFail
    void consumerOfALostGroupGetsNoNewerRecordThoughItWasPausedUntilNewGroupsWereAccepted() {
        start(6, 2, 20, 1);
        var copies = backUp();
        var consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        assertThat(commitFromOutside(consumer, changes.name())).isEqualTo(Errors.NONE);
        restore(copies, Duration.ZERO);
        put();

        world.await(cluster.operator.admin().acceptNewGroups());
        pass(30);

        assertThat(fetch(consumer, node(0), 0)).as(ExpectedToFail.SYMPTOM).noneMatch(KafkaLossesTest::hasRecords);
    }

    /** No group knows the consumer. The partition in which it has read a lost record is the slower to answer. */
    @Test
    void errorOfOnePartitionComesBeforeTheNewerRecordsOfAnother() {
        start(3, 2, 20, 2);
        restore(backUp(), Duration.ZERO);
        world.await(cluster.operator.admin().acceptNewGroups());
        writer = new SimWriter(cluster);
        save(2, this::keyOfStream);
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof ClaimOffset claim && claim.stream() == 1) {
                world.schedule(700_000, () -> wire.accept(envelope, 0));
            } else {
                wire.accept(envelope, 0);
            }
        });
        var consumer = new SimKafkaClient(cluster, cluster.newHost("consumer"));

        List<PartitionData> first = fetch(consumer, node(0), 0, 1);
        assertThat(first).noneMatch(KafkaLossesTest::hasRecords);
        assertThat(first.get(1).errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        network.intercept(null);
        assertThat(fetch(consumer, node(0), 0, 1).get(0)).matches(KafkaLossesTest::hasRecords);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gapIsCrossedWhileAnotherShardHasNoMajorityUnlessThatHasAStoppedGroupOfTheTopic(boolean hasOne) {
        start(6, 2, 20, 2);
        String group = LostGroupsTest.groupIn(RECOVERED, "other");
        var offset = new KafkaOffset(hasOne ? changes.name() : orders.name(), 0, 0, "", changes.identity());
        var record = new KafkaGroup(0, List.of(), List.of(offset), Bytes.EMPTY);
        world.await(cluster.operator.groups().change(group, ticket -> new WriteKafkaGroup(group, record, ticket)));
        restore(backUp(), Duration.ZERO);
        world.await(cluster.operator.admin().acceptNewGroups());
        writer = new SimWriter(cluster);
        save(keyOfStream(0));
        survivor = followerOf(RECOVERED);
        stopTheMajority();
        var consumer = new SimKafkaClient(cluster, cluster.newHost("consumer")).patiently();

        boolean gotRecords = false;
        for (long until = world.nowMicros() + 30_000_000; world.nowMicros() < until && !gotRecords; pass(1)) {
            gotRecords = hasRecords(fetch(consumer, leaderOf(0), 0).get(0));
        }

        assertThat(gotRecords).isEqualTo(!hasOne);
    }

    /** Spark plans a batch of limited size by adding to the offset that it has reached. */
    @ExpectedToFail
    void anOffsetThatIsCountedIntoTheGapOfARecoveryThatLostNothingCanBeRead() {
        startReading(Client.LIBRDKAFKA);
        stopTheMajority();
        recover();
        put();
        put();

        var claim = cluster.operator.call(new ClaimOffset(changes.id(), 0, 2, 1, -1));
        await(claim::isDone);

        assertThat(claim).as(ExpectedToFail.SYMPTOM).isCompleted();
    }

    /** The member keeps joining meanwhile, and is then replaced. */
    private void assertStoppedUntilResumed(int records) {
        await(() -> team.log().isTold() || team.committed()[0] > LEAST_JUMP);
        pass(20);
        member.host.crash();
        member = new SimKafkaMember(cluster, team);
        pass(20);
        assertThat(team.log().deliveries()).isEqualTo(records);
        assertThat(team.committed()[0]).isEqualTo(records);
        assertThat(isStopped()).isTrue();

        team.log().onResuming();
        world.await(cluster.operator.groups().resume(GROUP));
        await(() -> team.committed()[0] > LEAST_JUMP);
    }

    private void assertOutsidersAreRefusedUntilResumed() {
        assertThat(commitFromOutside(orders.name())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(commitFromOutside(changes.name())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(LostGroupsTest.kafkaOffsetOf(cluster, GROUP).errorCode())
                .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        assertThat(isStopped()).isTrue();

        world.await(cluster.operator.groups().resume(GROUP));
        assertThat(LostGroupsTest.kafkaStartOf(cluster, GROUP)).isZero();
        assertThat(commitFromOutside(changes.name())).isEqualTo(Errors.NONE);
    }

    private boolean isStopped() {
        return world.await(cluster.operator.groups().list()).stream()
                .anyMatch(group -> group.name().equals(GROUP) && group.stopped());
    }

    private Errors commitFromOutside(String topic) {
        return commitFromOutside(new SimKafkaClient(cluster, cluster.newHost("job")), topic);
    }

    private Errors commitFromOutside(SimKafkaClient kafka, String topic) {
        var request = new OffsetCommitRequestData()
                .setGroupId(GROUP)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(new OffsetCommitRequestPartition()))));
        var reply = world.await(kafka.call(coordinatorFor(kafka), request, 8, OffsetCommitResponseData.class));
        return Errors.forCode(reply.topics().get(0).partitions().get(0).errorCode());
    }

    private String coordinatorFor(SimKafkaClient kafka) {
        var find = new FindCoordinatorRequestData().setKey(GROUP);
        return SimNode.kafkaAddressOf(
                world.await(kafka.call(SimNode.kafkaAddressOf(0), find, 2, FindCoordinatorResponseData.class))
                        .nodeId());
    }

    private List<PartitionData> fetch(SimKafkaClient consumer, SimNode node, long... offsets) {
        List<FetchPartition> asked = IntStream.range(0, offsets.length)
                .mapToObj(i -> new FetchPartition()
                        .setPartition(i)
                        .setFetchOffset(offsets[i])
                        .setPartitionMaxBytes(1 << 20))
                .toList();
        var request = new FetchRequestData()
                .setMaxWaitMs(2_000)
                .setTopics(List.of(new FetchTopic().setTopic(changes.name()).setPartitions(asked)));
        return world.await(consumer.call(SimNode.kafkaAddressOf(node.id()), request, 12, FetchResponseData.class))
                .responses()
                .get(0)
                .partitions();
    }

    private static boolean hasRecords(PartitionData answer) {
        return FetchResponse.recordsSize(answer) > 0;
    }

    private void startReading(Client client) {
        start(6, 2, 20, 1);
        team = new KafkaTeam(GROUP, changes, new KafkaGroupLog(cluster.history), null, new long[1], client);
        member = new SimKafkaMember(cluster, team);
        put();
        await(() -> team.committed()[0] == 1);
        pass(1);
        survivor = followerOf(RECOVERED);
    }

    private void stopTheMajority() {
        cluster.replicasOf(RECOVERED).stream().filter(node -> node != survivor).forEach(node -> node.host.kill());
        pass(3);
    }

    private void recover() {
        var step = world.await(cluster.operator.admin().previewRecovery(RECOVERED));
        cluster.history.expectForcedRecovery().ofShard(RECOVERED, step.stamp(), step.lastStamp());
        world.await(cluster.operator.admin().recover(step));
    }

    private void put() {
        writer = new SimWriter(cluster);
        save(keyIn(RECOVERED));
    }
}
