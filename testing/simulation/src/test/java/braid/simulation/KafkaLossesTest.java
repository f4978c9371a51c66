package braid.simulation;

import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static org.assertj.core.api.Assertions.assertThat;

import braid.group.GroupRouter;
import braid.model.View;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.simulation.KafkaTeam.Client;
import braid.simulation.check.KafkaGroupLog;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
    void memberThatKeptItsPlaceCrossesTheGapWithNoError() {
        startReading(Client.LIBRDKAFKA);
        stopTheMajority();
        recover();
        put();

        await(() -> team.committed()[0] > LEAST_JUMP);

        assertThat(team.log().isTold()).isFalse();
        assertThat(world.await(cluster.operator.call(new GetGroupTicket(GROUP))).hasNews())
                .isFalse();
    }

    /** Its forerunner may have read further than it committed. */
    @ParameterizedTest
    @EnumSource
    void memberThatJoinedInTheOutageIsToldBeforeItCommitsAndThenGoesOn(Client client) {
        startReading(client);
        member.host.crash();
        stopTheMajority();
        SimKafkaMember successor = new SimKafkaMember(cluster, team);
        pass(10);
        recover();
        put();

        await(() -> team.log().isTold() || team.committed()[0] > LEAST_JUMP);

        assertThat(team.committed()[0]).as("%s", successor).isEqualTo(1);
        await(() -> team.committed()[0] > LEAST_JUMP);
    }

    /** Its fetch is refused, which sarama only logs. The backup has its membership, and an offset that is sound. */
    @Test
    void saramaMemberThatKeptItsPlaceThroughARestoreIsToldAndThenGoesOn() {
        startReading(Client.SARAMA);
        var copies = backUp();
        var loss = cluster.history.expectRestore();
        put();
        await(() -> team.committed()[0] == 2);
        loss.onHistoryEnded();
        restore(copies, Duration.ZERO);
        put();

        await(() -> team.log().isTold());

        assertThat(team.committed()[0]).isEqualTo(2);
        await(() -> team.committed()[0] > LEAST_JUMP);
        cluster.history.settle(readToEnd(reader()).readingOf(View.WHOLE_FEED), 0);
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
