package braid.simulation.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.SeekOptions;
import braid.client.Start;
import braid.link.LinkProtocol.Failure;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.Lag;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a Kafka group is told to start in the two partitions of a topic. "No offset" sends it to the end. */
final class KafkaStartsTest extends KafkaGroupStory {
    private List<SimNode> lost;

    @ParameterizedTest
    @ValueSource(longs = {-3600, 3600})
    void coordinatorsClockDoesNotDecideWhichRecordsAreNew(long seconds) {
        start(3, SHARDS, 20, 2);
        connect();
        coordinator.setClockOffset(Duration.ofSeconds(seconds));
        save(keyOfStream(0));
        join();
        save(keyOfStream(1));

        assertThat(starts(TOPIC)).containsExactly(NO_OFFSET, 0L);
    }

    @Test
    void newRecordsAreKnownThoughTheStampsLeadTheClocks() {
        start(3, SHARDS, 20, 2);
        for (Duration offset : List.of(Duration.ofDays(365), Duration.ZERO)) {
            cluster.nodes.forEach(node -> node.setClockOffset(offset));
            pass(3);
            save(keyOfStream(0));
            pass(3);
        }
        connect();
        join();
        save(keyOfStream(1));

        assertThat(starts(TOPIC)).containsExactly(NO_OFFSET, 0L);
    }

    @Test
    void groupWithoutMembersResumesInItsQuietPartitions() {
        start(3, SHARDS, 20, 2);
        connect();
        save(keyOfStream(0));
        commit(TOPIC, "", 1);
        save(keyOfStream(1));

        assertThat(starts(TOPIC)).containsExactly(1L, 0L);
    }

    @Test
    void groupKeepsItsStartInAPartitionThatRetentionHasEmptied() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(20)), SMALL), 20, 2);
        connect();
        save(3, i -> keyOfStream(0));
        pass(45);
        var oldest = new FindOffset(changes.id(), 0, Goal.EARLIEST, 0);
        assertThat(world.await(cluster.operator.call(oldest)).changes()).isEqualTo(3);
        join();
        assertThat(starts(TOPIC)).containsExactly(3L, 0L);

        save(keyOfStream(0));
        assertThat(starts(TOPIC)).containsExactly(3L, 0L);
        assertThat(stored().offsets()).extracting(KafkaOffset::offset).containsExactlyInAnyOrder(3L, 0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newGroupStartsThoughOnePartitionHasNoMajority(boolean hasOlderRecords) {
        start(6, SHARDS, 20, 2);
        connect();
        if (hasOlderRecords) {
            save(keyOfStream(1));
        }
        stallSecondPartition();
        join();

        assertThat(starts(TOPIC)).containsExactly(0L, hasOlderRecords ? NO_OFFSET : 0L);
        resume();
    }

    /** A refusal would hold up its other partition too, which would then start at the end of a later moment. */
    @Test
    void newGroupThatRebalancesInAnOutageStartsAtOnce() {
        start(6, SHARDS, 20, 2);
        connect();
        save(2, this::keyOfStream);
        stallSecondPartition();
        join();
        join();

        assertThat(fetch(TOPIC).topics().get(0).partitions())
                .hasSize(2)
                .allMatch(each -> each.errorCode() == Errors.NONE.code());
        assertThat(starts(TOPIC)).containsExactly(NO_OFFSET, NO_OFFSET);
        resume();
    }

    /** librdkafka asks again after no other error. */
    @Test
    void groupThatMustWaitForAPartitionIsToldToAskAgain() {
        start(6, SHARDS, 20, 2);
        connect();
        save(2, this::keyOfStream);
        join();
        commit(TOPIC, "", 1);
        stallSecondPartition();

        OffsetFetchResponseData refused = fetch(TOPIC);
        assertThat(refused.errorCode()).isZero();
        assertThat(refused.topics().get(0).partitions())
                .allMatch(each -> each.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code());
        resume();
        assertThat(starts(TOPIC)).containsExactly(1L, 0L);
    }

    /** The partition has two records. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void commitIsStoredThoughOnePartitionHasNoMajority(long offset) {
        start(6, SHARDS, 20, 2);
        connect();
        save(4, i -> keyOfStream(i % 2));
        join();
        stallSecondPartition();

        commit(TOPIC, "", 1, offset);
        long before = world.nowMicros();
        commit(TOPIC, "", 2, offset);
        assertThat(world.nowMicros() - before).isLessThan(500_000);
        assertThat(starts(TOPIC)).containsExactly(2L, offset);
        resume();

        save(5, i -> keyOfStream(1));
        assertThat(starts(TOPIC)).containsExactly(2L, offset);
    }

    /** A survivor may lack the last records too. The member is a guarded one, and its start is stored. */
    @Test
    void memberCommitsWhatItHasFetchedThoughNoReplicaIsLeft() {
        fetchFiveAndLoseAllReplicas(() -> {});

        assertThat(tryCommit(TOPIC, "", 0, 6)).containsExactly(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        commit(TOPIC, "", 0, 5);
        assertThat(starts(TOPIC)).containsExactly(0L, 5L);
        resume();
    }

    @Test
    void memberCommitsWhatItHasFetchedThoughNoReplicaIsLeftAndItsOwnNodeHasDied() {
        fetchFiveAndLoseAllReplicas("apache-kafka-java", this::restartNeighbour);

        assertThat(tryCommit(TOPIC, "", 0, 6)).containsExactly(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        commit(TOPIC, "", 0, 5);
        assertThat(starts(TOPIC)).containsExactly(0L, 5L);
        resume();
    }

    @ExpectedToFail
    void checkedClientCommitsThoughItsNodeDiesWithAShardsMajority() {
        fetchFiveAndLoseAllReplicas(this::restartNeighbour);

        List<Errors> answers = tryCommit(TOPIC, "", 0, 5);
        resume();
        assertThat(answers.get(0)).isEqualTo(Errors.NONE);
        assertThat(answers.get(1)).as(ExpectedToFail.SYMPTOM).isEqualTo(Errors.NONE);
    }

    /** It may have moved on to the beginning that it was told, past expired records. */
    @Test
    void guardedMemberThatHasAskedForTheBeginningSinceMustWait() {
        var beginning = new ListOffsetsPartition().setPartitionIndex(1).setTimestamp(-2);
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(beginning))));
        fetchFiveAndLoseAllReplicas(
                () -> world.await(kafka.call(neighbour(), request, 5, ListOffsetsResponseData.class)));

        assertThat(tryCommit(TOPIC, "", 0, 5)).containsExactly(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        resume();
        commit(TOPIC, "", 0, 5);
    }

    @Test
    void storedOffsetCanBeCommittedAgainThoughNoReplicaIsLeft() {
        start(6, SHARDS, 20, 2);
        connect();
        save(4, i -> keyOfStream(i % 2));
        commit(TOPIC, "", 1, 2);
        kafka.close();
        loseSecondPartition(3);

        commit(TOPIC, "", 2, 2);
        resume();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void uncheckedOffsetBeyondTheEndSkipsNothingAfterClocksWentBack(boolean allClocks) {
        start(6, SHARDS, 20, 2);
        connect();
        save(4, i -> keyOfStream(i % 2));
        stallSecondPartition();
        storeUnchecked(2, 4);
        resume();
        (allClocks ? cluster.nodes : List.of(coordinator)).forEach(node -> node.setClockOffset(Duration.ofHours(-1)));
        pass(3);

        save(5, i -> keyOfStream(1));

        assertThat(starts(TOPIC)).containsExactly(2L, 2L);
    }

    @Test
    void offsetThatAnEarlierReleaseStoredBeyondTheEndSkipsNothing() {
        start(3, SHARDS, 20, 2);
        connect();
        save(4, i -> keyOfStream(i % 2));
        List<KafkaOffset> offsets = List.of(
                new KafkaOffset(TOPIC, 0, 2, "", changes.identity(), 0, false),
                new KafkaOffset(TOPIC, 1, 4, "", changes.identity(), 0, false));
        var ticket = world.await(cluster.operator.call(new GetGroupTicket(group)));
        world.await(cluster.operator.call(
                new WriteKafkaGroup(group, new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY), ticket)));
        pass(5);
        save(10, i -> keyOfStream(i % 2));

        assertThat(starts(TOPIC)).containsExactly(2L, 2L);
    }

    @Test
    void offsetStoredBeyondTheEndSkipsNothingOnceRecordsBeforeItHaveExpired() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(20)), SMALL), 20, 2);
        connect();
        save(4, i -> keyOfStream(i % 2));
        storeUnchecked(2, 4);
        pass(5);
        save(2, i -> keyOfStream(1));
        pass(45);

        assertThat(starts(TOPIC)).as("0 has expired").containsExactly(2L, 0L);
    }

    /** It asked for the latest, which no request says. A group that fails before its first commit needs the 0. */
    @ExpectedToFail
    void aGroupThatNeverCommitsStartsWhereItAsksThoughItFirstMetAnEmptyTopic() {
        start(3, SHARDS, 20, 2);
        connect();
        join();
        starts(TOPIC);
        save(2, this::keyOfStream);
        replaceTheMember();

        assertThat(starts(TOPIC)).as(ExpectedToFail.SYMPTOM).containsExactly(NO_OFFSET, NO_OFFSET);
    }

    /** Its requests are those of a group that never commits, and wants only what is new. */
    @ExpectedToFail
    void aGroupAtTheLatestThatRestartsBeforeItsFirstCommitSkipsNothing() {
        start(3, SHARDS, 20, 2);
        connect();
        save(2, this::keyOfStream);
        pass(5);
        join();
        starts(TOPIC);
        save(2, this::keyOfStream);
        replaceTheMember();

        assertThat(starts(TOPIC)).as(ExpectedToFail.SYMPTOM).doesNotContain(NO_OFFSET);
    }

    /** The record's last write is the only date that its offsets have. */
    @Test
    void anOldOffsetThatWasWithinThePartitionWhenItsGroupWasLastStoredStands() {
        start(3, SHARDS, 20, 2);
        connect();
        save(4, i -> keyOfStream(i % 2));
        storeUnchecked(2, 4);
        pass(5);
        save(10, i -> keyOfStream(i % 2));
        storeUnchecked(7, 4);

        assertThat(starts(TOPIC)).containsExactly(7L, 4L);
    }

    @Test
    void anUncheckedOffsetBeyondTheEndSkipsNothingThoughItsGroupResumesInAnOutage() {
        start(6, SHARDS, 20, 2);
        connect();
        save(4, i -> keyOfStream(i % 2));
        stallSecondPartition();
        storeUnchecked(2, 4);
        resume();
        save(10, i -> keyOfStream(i % 2));
        assertThat(starts(TOPIC)).containsExactly(2L, 2L);
        stallSecondPartition();
        assertMustAskAgain();
        resume();

        assertThat(starts(TOPIC)).containsExactly(2L, 2L);
    }

    @Test
    void aCommitBeyondTheEndSkipsNothingThoughTheClocksOfItsShardAreBehind() {
        start(6, SHARDS, 20, 2);
        connect();
        save(4, i -> keyOfStream(i % 2));
        stallSecondPartition();
        cluster.replicasOf(1).forEach(node -> node.setClockOffset(Duration.ofMinutes(-5)));
        assertThat(tryCommit(TOPIC, "", 2, 4)).containsExactly(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS);
        resume();
        save(5, i -> keyOfStream(1));

        assertThat(starts(TOPIC)).containsExactly(2L, 0L);
    }

    @Test
    void startThatIsStoredInAnEmptiedPartitionIsNoProgress() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(20)), SMALL), 20, 2);
        connect();
        save(keyOfStream(0));
        pass(45);
        save(keyOfStream(1));
        join();
        assertThat(starts(TOPIC)).containsExactly(1L, NO_OFFSET);

        join();
        assertThat(starts(TOPIC)).containsExactly(1L, NO_OFFSET);
    }

    @Test
    void partitionWithoutACommitLagsByWhatCameSinceTheGroupGotIt() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(20)), SMALL), 20, 2);
        connect();
        save(2, this::keyOfStream);
        join();
        commit(TOPIC, "", 1);
        List<Lag> whileQuiet = lags();
        call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member), 1, LeaveGroupResponseData.class);

        save(3, i -> keyOfStream(1));
        assertThat(lags()).extracting(Lag::changes).containsExactly(0L, 3L);
        assertThat(whileQuiet).containsExactly(Lag.NONE, Lag.NONE);
        pass(45);
        assertThat(lags().get(1).problem()).contains("retention");
    }

    /** No consumer asks while the group is stopped. The backup does not know that it has added a topic. */
    @Test
    void resumedGroupSkipsNothingInTheTopicsThatItBringsBackWithinARetention() {
        start(new Plan(3, SHARDS, keeping(Duration.ofMinutes(5)), SMALL), 20, 2);
        world.await(cluster.operator.admin().createFeed("new", List.of("orders"), 2));
        world.await(cluster.operator.admin().createFeed(ADDED, List.of("orders"), 2));
        world.await(cluster.operator.admin().createFeed("later", List.of("orders"), 2));
        connect();
        save(2, this::keyOfStream);
        commit(TOPIC, "", 1, 1);
        restore(backUp(), Duration.ZERO);
        writer = new SimWriter(cluster);
        save(2, this::keyOfStream);
        world.await(cluster.operator.groups().resume(group));
        world.await(cluster.operator.admin().acceptNewGroups());
        pass(1);

        connect();
        assertThat(starts(ADDED)).containsExactly(0L, 0L);
        join(TOPIC, ADDED);
        commit(TOPIC, "", 2, 2);
        assertThat(starts(ADDED)).containsExactly(0L, 0L);
        join(TOPIC, ADDED, "later");
        assertThat(starts("later")).containsExactly(0L, 0L);

        pass(300);
        save(2, this::keyOfStream);
        commit(TOPIC, "", 3, 3);
        join(TOPIC, ADDED, "later", "new");
        assertThat(starts("new")).containsExactly(NO_OFFSET, NO_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void topicWithoutOffsetsLagsUnlessTheGroupHasGoneOnWithoutIt(boolean goesOn) {
        leaveWithAQuietTopic();
        if (goesOn) {
            member = "";
            join(TOPIC);
        }

        assertThat(lags()).hasSize(goesOn ? 2 : 4).allMatch(lag -> lag.changes() == 1);
    }

    @Test
    void commitOfMinusOneIsTheEndOfThatMoment() {
        start(3, SHARDS, 20, 2);
        connect();
        save(keyOfStream(0));
        commit(TOPIC, "", -1, -1);
        save(2, this::keyOfStream);

        assertThat(starts(TOPIC)).containsExactly(1L, 0L);
    }

    @Test
    void negativeOffsetOfAnEarlierReleaseCountsAsNoCommit() {
        start(3, SHARDS, 20, 2);
        connect();
        save(2, this::keyOfStream);
        var offsets = List.of(
                new KafkaOffset(TOPIC, 0, 1, "", changes.identity(), 0, false),
                new KafkaOffset(TOPIC, 1, -1, "", changes.identity(), 0, false));
        var record = new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY);
        world.await(cluster.operator.groups().change(group, ticket -> new WriteKafkaGroup(group, record, ticket)));

        assertThat(starts(TOPIC)).containsExactly(1L, 0L);
    }

    @Test
    void offsetsOfDroppedFeedsMakeRoomAndTheirSuccessorsStillStartAtTheBeginning() {
        start(3, SHARDS, 20, 2);
        connect();
        save(2, this::keyOfStream);
        for (int feed = 0; feed < 200; feed++) {
            world.await(cluster.operator.admin().createFeed("brief" + feed, List.of("orders"), 2));
            commit("brief" + feed, "x".repeat(4_000), 0, 0);
            if (feed != 1) {
                world.await(cluster.operator.admin().dropFeed("brief" + feed));
            }
        }
        world.await(cluster.operator.admin().createFeed("brief0", List.of("orders"), 2));

        assertThat(stored().offsets())
                .extracting(KafkaOffset::feed)
                .contains("brief1")
                .doesNotContain("brief0");
        assertThat(starts("brief0")).containsExactly(0L, 0L);
        assertThat(starts(TOPIC)).containsExactly(NO_OFFSET, NO_OFFSET);
    }

    @Test
    void shardThatWasSilentAtTheJoinHidesNoRecordsThoughItsClocksAreBehind() {
        start(6, SHARDS, 20, 2);
        connect();
        stallSecondPartitionAndSetItsClocksBack();
        join();
        resume();
        save(keyOfStream(1));

        assertThat(starts(TOPIC)).containsExactly(0L, 0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shardThatWasSilentAtTheJoinHidesNoRecordsIfItIsDownAgainWhenTheGroupAsks(boolean joinsAgain) {
        start(6, SHARDS, 20, 2);
        connect();
        stallSecondPartitionAndSetItsClocksBack();
        join();
        resume();
        save(keyOfStream(1));
        stallSecondPartition();
        if (joinsAgain) {
            join();
        }

        assertMustAskAgain();
        resume();
        assertThat(starts(TOPIC)).containsExactly(0L, 0L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newTopicIsReadWholeThoughItsFirstMemberIsNewerStill(boolean asksInAnOutage) {
        start(6, SHARDS, 20, 2);
        connect();
        join();
        world.await(cluster.operator.admin().createFeed(ADDED, List.of("orders"), 2));
        save(2, this::keyOfStream);
        replaceTheMember();

        if (asksInAnOutage) {
            stallSecondPartition();
            assertThat(starts(ADDED)).containsExactly(0L, 0L);
            resume();
        }
        assertThat(starts(ADDED)).containsExactly(0L, 0L);
    }

    @Test
    void topicThatIsOlderThanTheGroupStartsWhereANewMemberSays() {
        start(3, SHARDS, 20, 2);
        world.await(cluster.operator.admin().createFeed(ADDED, List.of("orders"), 2));
        connect();
        save(2, this::keyOfStream);
        join();
        save(2, this::keyOfStream);
        replaceTheMember();

        assertThat(starts(ADDED)).containsExactly(NO_OFFSET, NO_OFFSET);
    }

    @ParameterizedTest
    @EnumSource(names = {"TOO_LARGE", "INTERNAL"})
    void finalErrorIsNotTakenForADroppedTopic(ErrorCode code) {
        start(3, SHARDS, 20, 2);
        connect();
        save(2, this::keyOfStream);
        commit(TOPIC, "", 1);
        network.intercept((from, to, envelope, wire) -> wire.accept(
                envelope.message() instanceof Offset
                        ? new Envelope(envelope.call(), new Failure(code, "", 0))
                        : envelope,
                0));

        assertMustAskAgain();
        network.intercept((from, to, envelope, wire) -> wire.accept(envelope, 0));
        assertThat(starts(TOPIC)).containsExactly(1L, 0L);
    }

    @Test
    void memberThatIsOlderThanTheRetentionCanAddATopic() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(20)), SMALL), 20, 2);
        world.await(cluster.operator.admin().createFeed(ADDED, List.of("orders"), 2));
        connect();
        join();
        save(2, this::keyOfStream);
        commit(TOPIC, "", 1, 1);
        pass(45);
        save(2, this::keyOfStream);

        join(TOPIC, ADDED);

        assertThat(starts(ADDED)).as("the oldest that is kept").containsExactly(1L, 1L);
    }

    /** Kafka's Java client names a topic that does not exist yet too. */
    @Test
    void memberThatHasWaitedForLongerThanTheRetentionGetsItsTopic() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(20)), SMALL), 20, 2);
        connect();
        join(List.of(TOPIC, ADDED), List.of(TOPIC));
        save(2, this::keyOfStream);
        commit(TOPIC, "", 1, 1);
        pass(45);
        save(2, this::keyOfStream);
        world.await(cluster.operator.admin().createFeed(ADDED, List.of("orders"), 2));

        join(TOPIC, ADDED);

        assertThat(starts(ADDED)).as("the oldest that is kept").containsExactly(1L, 1L);
    }

    @Test
    void seekMovesATopicWithoutCommitsToo() {
        leaveWithAQuietTopic();

        world.await(cluster.operator.groups().seek(group, Start.latest()));

        assertThat(starts(ADDED)).containsExactly(2L, 2L);
    }

    @Test
    void groupThatIsRewoundInOneTopicStillResumesInAQuietOne() {
        leaveWithAQuietTopic();

        world.await(cluster.operator
                .groups()
                .seek(group, SeekOptions.to(Start.earliest()).feed(TOPIC)));

        assertThat(starts(TOPIC)).containsExactly(0L, 0L);
        assertThat(starts(ADDED)).containsExactly(0L, 0L);
    }

    /** Each partition has one record from before the group, and one from after it has left. */
    private void leaveWithAQuietTopic() {
        start(3, SHARDS, 20, 2);
        world.await(cluster.operator.admin().createFeed(ADDED, List.of("orders"), 2));
        connect();
        save(2, this::keyOfStream);
        join(TOPIC, ADDED);
        commit(TOPIC, "", 1, 1);
        call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member), 1, LeaveGroupResponseData.class);
        save(2, this::keyOfStream);
    }

    private void assertMustAskAgain() {
        assertThat(fetch(TOPIC).topics().get(0).partitions())
                .hasSize(2)
                .allMatch(each -> each.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code());
    }

    private void restartNeighbour() {
        cluster.nodes.stream()
                .filter(node -> SimNode.kafkaAddressOf(node.id()).equals(neighbour()))
                .toList()
                .forEach(node -> {
                    node.host.kill();
                    node.restart();
                    awaitHealth();
                });
    }

    private void fetchFiveAndLoseAllReplicas(Runnable meanwhile) {
        fetchFiveAndLoseAllReplicas("", meanwhile);
    }

    private void fetchFiveAndLoseAllReplicas(String software, Runnable meanwhile) {
        start(6, SHARDS, 20, 2);
        connect();
        kafka.introduceAs(software);
        kafka.close();
        kafka.patiently();
        join();
        assertThat(starts(TOPIC)).containsExactly(0L, 0L);
        save(5, i -> keyOfStream(1));
        var second = new FetchPartition().setPartition(1).setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMaxWaitMs(2_000)
                .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(second))));
        world.await(kafka.call(neighbour(), request, 12, FetchResponseData.class));
        meanwhile.run();
        loseSecondPartition(3);
    }

    /** Returns the address of a node that stays up, and is not the coordinator. */
    private String neighbour() {
        return cluster.replicasOf(0).stream()
                .filter(node -> node != coordinator)
                .map(node -> SimNode.kafkaAddressOf(node.id()))
                .findFirst()
                .orElseThrow();
    }

    /** Also those of the nodes that are down, since a leader takes the time of most. */
    private void stallSecondPartitionAndSetItsClocksBack() {
        List<SimNode> replicas = cluster.replicasOf(1);
        stallSecondPartition();
        replicas.forEach(node -> node.setClockOffset(Duration.ofMinutes(-2)));
    }

    private void stallSecondPartition() {
        loseSecondPartition(2);
    }

    private void loseSecondPartition(int replicas) {
        pass(1);
        lost = cluster.replicasOf(1).stream()
                .filter(node -> node != coordinator)
                .limit(replicas)
                .toList();
        assertThat(lost).hasSize(replicas);
        lost.forEach(node -> node.host.crash());
        pass(3);
    }

    private void resume() {
        pass(3);
        lost.forEach(SimNode::restart);
        awaitHealth();
        pass(2);
    }

    /** Commits as release 0.3.0 did. */
    private void storeUnchecked(long first, long second) {
        List<KafkaOffset> offsets = List.of(
                new KafkaOffset(TOPIC, 0, first, "", changes.identity(), 0, false),
                new KafkaOffset(TOPIC, 1, second, "", changes.identity(), 0, false));
        var record = new KafkaGroup(stored().revision(), List.of(), offsets, Bytes.EMPTY);
        world.await(cluster.operator.groups().change(group, ticket -> new WriteKafkaGroup(group, record, ticket)));
    }

    private List<Lag> lags() {
        return world.await(cluster.operator.groups().show(group)).streams().stream()
                .map(StreamStatus::lag)
                .toList();
    }
}
