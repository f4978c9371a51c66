package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

final class CutOffCoordinatorTest extends Story {
    private static final String GROUP = "billing";
    private static final int SESSION_SECONDS = 10;

    private SimKafkaClient kafka;

    @Test
    void itExpelsNoMemberThatHasGoneToAnother() {
        start(3, 3, 30, 1);
        kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        int first = coordinatorBy(0);
        int witness = (first + 1) % 3;
        var join = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setProtocolType("consumer")
                .setSessionTimeoutMs(SESSION_SECONDS * 1000)
                .setRebalanceTimeoutMs(60_000);
        join.protocols().add(new JoinGroupRequestProtocol().setName("range"));
        var joined = world.await(kafka.call(SimNode.kafkaAddressOf(first), join, 3, JoinGroupResponseData.class));
        var sync = new SyncGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(joined.memberId())
                .setGenerationId(joined.generationId());
        assertThat(world.await(kafka.call(SimNode.kafkaAddressOf(first), sync, 3, SyncGroupResponseData.class))
                        .errorCode())
                .isZero();

        cutFromPeers(node(first));
        pass(4);
        for (int second = 4; second < 3 * SESSION_SECONDS; second++) {
            if (second == SESSION_SECONDS + 3) {
                network.heal();
            }
            var heartbeat = new HeartbeatRequestData()
                    .setGroupId(GROUP)
                    .setMemberId(joined.memberId())
                    .setGenerationId(joined.generationId());
            String coordinator = SimNode.kafkaAddressOf(coordinatorBy(witness));
            short code = world.await(kafka.call(coordinator, heartbeat, 3, HeartbeatResponseData.class)
                    .handle((reply, sentAway) -> reply == null ? Errors.NOT_COORDINATOR.code() : reply.errorCode()));
            assertThat(Errors.forCode(code)).isIn(Errors.NONE, Errors.NOT_COORDINATOR);
            pass(1);
        }
        assertThat(world.await(cluster.operator.groups().show(GROUP)).group().workers())
                .hasSize(1);
    }

    private int coordinatorBy(int node) {
        var find = new FindCoordinatorRequestData().setKey(GROUP);
        return world.await(kafka.call(SimNode.kafkaAddressOf(node), find, 3, FindCoordinatorResponseData.class))
                .nodeId();
    }
}
