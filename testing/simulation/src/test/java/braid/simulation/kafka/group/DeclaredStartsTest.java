package braid.simulation.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A Kafka group whose start an operator has declared begins exactly there, whatever its consumers have done. */
final class DeclaredStartsTest extends KafkaGroupStory {
    @Test
    void groupAtTheLatestThatRestartsBeforeItsFirstCommitSkipsNothing() {
        startWithARecordInEachPartition();
        declare(TOPIC, Start.latest());
        join();
        starts(TOPIC);
        save(2, this::keyOfStream);
        replaceTheMember();

        assertThat(starts(TOPIC)).containsExactly(1L, 1L);
    }

    @Test
    void groupAtTheLatestGetsNoOlderRecordsOfAQuietPartitionAtARebalance() {
        startWithARecordInEachPartition();
        declare(TOPIC, Start.latest());
        join();
        save(keyOfStream(0));
        commit(TOPIC, "", 2);
        join();

        assertThat(starts(TOPIC)).containsExactly(2L, 1L);
    }

    @Test
    void groupThatLeavesItToTheClientGetsNoOffsetThoughItFirstMetAnEmptyTopic() {
        start(3, SHARDS, 20, 2);
        connect();
        world.await(cluster.operator.groups().declareClientStart(group));
        join();
        starts(TOPIC);
        save(2, this::keyOfStream);
        replaceTheMember();
        assertThat(starts(TOPIC)).containsExactly(NO_OFFSET, NO_OFFSET);

        commit(TOPIC, "", 1);
        join();
        assertThat(starts(TOPIC)).containsExactly(1L, NO_OFFSET);
    }

    @Test
    void runningGroupIsGivenAnotherTopicAndKeepsItsMembers() {
        startWithARecordInEachPartition();
        declare(TOPIC, Start.earliest());
        join();

        declare(ADDED, Start.latest());

        await(() -> tryCommit(TOPIC, "", 1).equals(List.of(Errors.NONE)));
        heartbeat();
        assertThat(starts(TOPIC)).containsExactly(1L, 0L);
        assertThat(starts(ADDED)).containsExactly(1L, 1L);
    }

    @Test
    void inATopicThatWasNotDeclaredTheClientDecides() {
        startWithARecordInEachPartition();
        declare(TOPIC, Start.latest());

        join(TOPIC, ADDED);

        assertThat(starts(ADDED)).containsExactly(NO_OFFSET, NO_OFFSET);
    }

    @Test
    void topicWhoseDeclarationARestoreHasLostIsReadFromItsBeginningHoweverLate() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(60)), SMALL), 20, 2);
        addATopicAndRecords();
        declare(TOPIC, Start.latest());
        var copies = backUp();
        declare(ADDED, Start.latest());
        restore(copies, Duration.ZERO);
        writer = new SimWriter(cluster);
        world.await(cluster.operator.groups().resume(group));
        world.await(cluster.operator.admin().acceptNewGroups());
        pass(100);
        save(2, this::keyOfStream);
        connectAsJava();
        join();
        commit(TOPIC, "", -1, -1);

        join(TOPIC, ADDED);

        assertThat(starts(ADDED)).as("0 has expired").containsExactly(0L, 0L);
    }

    @Test
    void timeThatHasNotComeIsRefusedUntilItHas() {
        startWithARecordInEachPartition();
        Start soon = Start.at(Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000)
                .plusSeconds(60));

        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> declare(TOPIC, soon));

        save(2, this::keyOfStream);
        pass(90);
        declare(TOPIC, soon);
        join();
        assertThat(starts(TOPIC)).containsExactly(2L, 2L);
    }

    @Test
    void declarationNeverMovesAGroup() {
        startWithARecordInEachPartition();
        declare(TOPIC, Start.latest());
        declare(TOPIC, Start.latest());
        save(2, this::keyOfStream);

        assertRefused(ErrorCode.ALREADY_EXISTS, () -> declare(TOPIC, Start.latest()));
        assertRefused(
                ErrorCode.ALREADY_EXISTS,
                () -> world.await(cluster.operator.groups().declareClientStart(group)));
        assertThat(starts(TOPIC)).containsExactly(1L, 1L);
    }

    @Test
    void groupThatMayBeALostOneCannotBeDeclaredAnew() {
        startWithARecordInEachPartition();
        var copies = backUp();
        declare(TOPIC, Start.latest());
        restore(copies, Duration.ZERO);

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> declare(TOPIC, Start.latest()));
        world.await(cluster.operator.admin().acceptNewGroups());
        assertThat(declare(TOPIC, Start.latest()).group().stopped()).isFalse();
    }

    @Test
    void groupOfWorkersCannotBeDeclared() {
        startWithARecordInEachPartition();
        world.await(cluster.operator.groups().checkpoints(group, TOPIC, Start.earliest()));

        assertRefused(ErrorCode.CONFLICT, () -> declare(TOPIC, Start.latest()));
    }

    @Test
    void offsetBeyondTheEndToWhichKafkaJsMovesAGroupIsStoredAndSkipsNothing() {
        startWithARecordInEachPartition();
        assignor = "RoundRobinAssigner";
        join();

        commit(TOPIC, "", 4, 1);
        assertThat(stored().offsets()).extracting(KafkaOffset::offset).containsExactly(4L, 1L);

        save(5, i -> keyOfStream(0));
        assertThat(starts(TOPIC)).as("the end at the commit").containsExactly(1L, 1L);
    }

    @Test
    void consumerThatIsGivenSuchAnOffsetIsRefusedThoughThePartitionGrowsBeforeItsFetch() {
        startWithARecordInEachPartition();
        assignor = "RoundRobinAssigner";
        join();
        commit(TOPIC, "", 4, 1);
        assertThat(starts(TOPIC)).containsExactly(4L, 1L);

        save(5, i -> keyOfStream(0));

        var asked = new FetchPartition().setFetchOffset(4).setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMaxWaitMs(2_000)
                .setTopics(List.of(new FetchTopic().setTopic(TOPIC).setPartitions(List.of(asked))));
        var answer = call(request, 12, FetchResponseData.class)
                .responses()
                .get(0)
                .partitions()
                .get(0);
        assertThat(answer.errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }

    private void startWithARecordInEachPartition() {
        start(3, SHARDS, 20, 2);
        addATopicAndRecords();
    }

    private void addATopicAndRecords() {
        world.await(cluster.operator.admin().createFeed(ADDED, List.of("orders"), 2));
        save(2, this::keyOfStream);
        connect();
    }

    private GroupStatus declare(String topic, Start start) {
        return world.await(cluster.operator.groups().declare(group, topic, start));
    }
}
