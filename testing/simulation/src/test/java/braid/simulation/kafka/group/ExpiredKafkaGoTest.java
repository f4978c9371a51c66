package braid.simulation.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaClient;
import java.time.Duration;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** kafka-go sends a program's commit only within a generation, which it begins once it has been told its offsets. */
final class ExpiredKafkaGoTest extends KafkaGroupStory {
    @Test
    void aMemberWhoseOffsetHasExpiredGetsAsFarAsTheCommitThatItsProgramWaitsIn() {
        start(new Plan(3, SHARDS, keeping(Duration.ofSeconds(10)), SMALL), 20, 2);
        connect();
        kafka = new SimKafkaClient(cluster, world.host("shop (github.com/segmentio/kafka-go)"));
        join();
        save(2, this::keyOfStream);
        save(2, this::keyOfStream);
        commit(TOPIC, "", 1, 1);
        pass(60);

        joinAnew();
        assertRefused();

        joinAnew();
        assertThat(hasPartitions).as("so it needs no offsets").isFalse();
        heartbeat();
        commit(TOPIC, "", 2, 1);
        pass(10);
        assertThat(tryHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);

        join();
        for (int attempt = 0; attempt < 3; attempt++) {
            assertRefused();
            joinAnew();
        }
        pass(60);
        joinAnew();
        assertThat(hasPartitions).as("for a commit that comes later").isFalse();
    }

    private void assertRefused() {
        assertThat(hasPartitions).isTrue();
        assertThat(fetch(TOPIC).topics().get(0).partitions())
                .anyMatch(answer -> answer.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }

    /** As kafka-go does after any error. */
    private void joinAnew() {
        call(new LeaveGroupRequestData().setGroupId(group).setMemberId(member), 1, LeaveGroupResponseData.class);
        member = "";
        pass(5);
        join();
    }
}
