package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.KafkaChecks.DrawLine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka group has a member for as long as that is heard, whatever becomes of its coordinator. */
final class KafkaMembersTest extends Story {
    private static final String GROUP = "billing";
    private static final int SESSION_MILLIS = 6_000;

    private SimKafkaClient kafka;
    private int coordinator;
    private JoinGroupResponseData joined;

    @BeforeEach
    void join() {
        start(3, 3, 30, 1);
        kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        var find = new FindCoordinatorRequestData().setKey(GROUP);
        coordinator = world.await(kafka.call(SimNode.kafkaAddressOf(0), find, 3, FindCoordinatorResponseData.class))
                .nodeId();
        var join = new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setProtocolType("any")
                .setSessionTimeoutMs(SESSION_MILLIS)
                .setRebalanceTimeoutMs(SESSION_MILLIS);
        join.protocols().add(new JoinGroupRequestProtocol().setName("any"));
        joined = world.await(kafka.call(SimNode.kafkaAddressOf(coordinator), join, 3, JoinGroupResponseData.class));
        var sync = new SyncGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(joined.memberId())
                .setGenerationId(joined.generationId());
        world.await(kafka.call(SimNode.kafkaAddressOf(coordinator), sync, 3, SyncGroupResponseData.class));
    }

    @Test
    void aMemberThatDiesWithItsCoordinatorDropsOut() {
        node(coordinator).host.kill();
        node(coordinator).restart();
        awaitHealth();
        assertThat(workers()).hasSize(1);

        pass(20);
        assertThat(workers()).isEmpty();
        assertThat(heartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        world.await(cluster.operator.groups().drop(GROUP));
    }

    @Test
    void aMemberThatOnlySendsHeartbeatsStays() {
        for (int beat = 0; beat < 20; beat++) {
            pass(2);
            assertThat(heartbeat()).isEqualTo(Errors.NONE);
        }
        assertThat(workers()).hasSize(1);
    }

    /** The rebalance that gave it its new id was not finished, so the next coordinator reads the old one. */
    @Test
    void aRestartedStaticMemberFencesItsOldSelfAndNotTheOtherWayRound() {
        JoinGroupResponseData old = joinAsStatic("first");
        assertThat(syncAsStatic(old)).isEqualTo(Errors.NONE);
        JoinGroupResponseData restarted = joinAsStatic("second");
        node(coordinator).host.kill();
        node(coordinator).restart();
        awaitHealth();
        await(() -> heartbeat() != Errors.NOT_COORDINATOR);

        assertThat(syncAsStatic(restarted)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(syncAsStatic(joinAsStatic("second"))).isEqualTo(Errors.NONE);
        assertThat(syncAsStatic(old)).isEqualTo(Errors.FENCED_INSTANCE_ID);
    }

    @Test
    void aJoinThatItsOldSelfLeftInACutLinkDoesNotFenceIt() {
        var old = new SimKafkaClient(cluster, cluster.newHost("old"));
        assertThat(syncAsStatic(world.await(sendStaticJoin(old, "any")))).isEqualTo(Errors.NONE);
        String id = offerTo(old);
        network.cutOneWay(old.host.name(), node(coordinator).name());
        var unused = sendStaticJoin(old, id, "any");
        world.runFor(100_000);
        old.close();
        JoinGroupResponseData restarted = joinAsStatic("any");

        network.heal();
        pass(3);

        assertThat(syncAsStatic(restarted)).isEqualTo(Errors.NONE);
    }

    /** The old one's machine has died, so its connection seems open. */
    @Test
    void norDoesOneThatWasHeldUpInTheCoordinator() {
        var old = new SimKafkaClient(cluster, cluster.newHost("old"));
        List<Runnable> held = new ArrayList<>();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof DrawLine && held.isEmpty()) {
                held.add(() -> wire.accept(envelope, 0));
            } else {
                wire.accept(envelope, 0);
            }
        });
        var unused = sendStaticJoin(old, "any");
        world.runUntil(() -> !held.isEmpty());
        network.isolate(old.host.name());
        JoinGroupResponseData restarted = joinAsStatic("any");

        held.get(0).run();
        pass(3);

        assertThat(syncAsStatic(restarted)).isEqualTo(Errors.NONE);
    }

    /** Its machine dies with either request of its join on the way, so nothing closes the connection. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatArrivesAfterItsOwnOnAnOpenConnection(boolean hasItsId) {
        var old = new SimKafkaClient(cluster, cluster.newHost("old"));
        assertThat(syncAsStatic(world.await(sendStaticJoin(old, "any")))).isEqualTo(Errors.NONE);
        String id = hasItsId ? offerTo(old) : "";
        network.cutOneWay(old.host.name(), node(coordinator).name());
        var late = sendStaticJoin(old, id, "any");
        JoinGroupResponseData restarted = joinAsStatic("any");

        network.heal();
        world.await(late);

        assertThat(syncAsStatic(restarted)).isEqualTo(Errors.NONE);
    }

    @Test
    void aStaticMemberThatReconnectsWithinItsJoinIsNotFenced() {
        var old = new SimKafkaClient(cluster, cluster.newHost("old"));
        assertThat(syncAsStatic(world.await(sendStaticJoin(old, "any")))).isEqualTo(Errors.NONE);
        String id = offerTo(old);

        assertThat(world.await(sendStaticJoin(kafka, id, "any")).errorCode())
                .isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
        assertThat(syncAsStatic(joinAsStatic("any"))).isEqualTo(Errors.NONE);
    }

    /** So librdkafka commits after its own session has timed out, and it takes a fence for final. */
    @Test
    void norIsOneThatHasForgottenItsId() {
        JoinGroupResponseData member = joinAsStatic("any");
        assertThat(syncAsStatic(member)).isEqualTo(Errors.NONE);

        assertThat(syncAsStatic(member.duplicate().setMemberId(""))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStaticMemberThatRestartsStartsARebalanceOnlyIfItWasGivingUpAPartition(boolean wasGivingUp) {
        await(() -> !workers().contains(joined.memberId()));
        var owned = List.of(new TopicPartition("changes", 0));
        JoinGroupResponseData old = joinAsCooperative(owned);
        var share = ConsumerProtocol.serializeAssignment(new Assignment(wasGivingUp ? List.of() : owned));
        assertThat(syncAsStatic(
                        old,
                        new SyncGroupRequestAssignment()
                                .setMemberId(old.memberId())
                                .setAssignment(Utils.toArray(share))))
                .isEqualTo(Errors.NONE);

        assertThat(joinAsCooperative(List.of()).generationId()).isEqualTo(old.generationId() + (wasGivingUp ? 1 : 0));
    }

    private JoinGroupResponseData joinAsCooperative(List<TopicPartition> owned) {
        var join = staticJoin(offerTo(kafka), "cooperative").setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of("changes"), null, owned));
        join.protocols().find("cooperative").setMetadata(Utils.toArray(subscription));
        return world.await(kafka.call(SimNode.kafkaAddressOf(coordinator), join, 5, JoinGroupResponseData.class));
    }

    private String offerTo(SimKafkaClient client) {
        return world.await(sendStaticJoin(client, "", "any")).memberId();
    }

    private JoinGroupResponseData joinAsStatic(String protocol) {
        return world.await(sendStaticJoin(kafka, protocol));
    }

    private CompletableFuture<JoinGroupResponseData> sendStaticJoin(SimKafkaClient client, String protocol) {
        return sendStaticJoin(client, "", protocol)
                .thenCompose(answer -> answer.errorCode() == Errors.MEMBER_ID_REQUIRED.code()
                        ? client.call(
                                SimNode.kafkaAddressOf(coordinator),
                                staticJoin(answer.memberId(), protocol),
                                5,
                                JoinGroupResponseData.class)
                        : CompletableFuture.completedFuture(answer));
    }

    private CompletableFuture<JoinGroupResponseData> sendStaticJoin(SimKafkaClient client, String id, String protocol) {
        await(() -> !workers().contains(joined.memberId()));
        return client.call(
                SimNode.kafkaAddressOf(coordinator), staticJoin(id, protocol), 5, JoinGroupResponseData.class);
    }

    private static JoinGroupRequestData staticJoin(String id, String protocol) {
        var join = new JoinGroupRequestData()
                .setMemberId(id)
                .setGroupId(GROUP)
                .setGroupInstanceId("static")
                .setProtocolType("any")
                .setSessionTimeoutMs(10 * SESSION_MILLIS)
                .setRebalanceTimeoutMs(SESSION_MILLIS);
        join.protocols().add(new JoinGroupRequestProtocol().setName(protocol));
        return join;
    }

    private Errors syncAsStatic(JoinGroupResponseData member, SyncGroupRequestAssignment... shares) {
        var sync = new SyncGroupRequestData()
                .setAssignments(List.of(shares))
                .setGroupId(GROUP)
                .setGroupInstanceId("static")
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId());
        return Errors.forCode(
                world.await(kafka.call(SimNode.kafkaAddressOf(coordinator), sync, 3, SyncGroupResponseData.class))
                        .errorCode());
    }

    @Test
    void aSessionOfTheConsumerProtocolDoesNotBeginAnewWithTheNextCoordinator() {
        pass(10); // The classic member drops out.
        assertThat(joinAs("dead")).isEqualTo(Errors.NONE);
        pass(30);
        node(coordinator).host.kill();
        node(coordinator).restart();
        awaitHealth();
        assertThat(joinAs("next")).isEqualTo(Errors.NONE);
        assertThat(workers()).containsExactlyInAnyOrder("dead", "next");

        pass(20);

        assertThat(workers()).containsExactly("next");
    }

    private Errors joinAs(String member) {
        var beat = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId(member)
                .setRebalanceTimeoutMs(1000)
                .setSubscribedTopicNames(List.of());
        return Errors.forCode(world.await(kafka.call(
                        SimNode.kafkaAddressOf(coordinator), beat, 1, ConsumerGroupHeartbeatResponseData.class))
                .errorCode());
    }

    private Errors heartbeat() {
        var beat = new HeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId(joined.memberId())
                .setGenerationId(joined.generationId());
        return Errors.forCode(
                world.await(kafka.call(SimNode.kafkaAddressOf(coordinator), beat, 3, HeartbeatResponseData.class))
                        .errorCode());
    }

    private List<String> workers() {
        return world.await(cluster.operator.groups().show(GROUP)).group().workers();
    }
}
