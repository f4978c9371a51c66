package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.group.GroupRouter;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.View;
import braid.protocol.AdminProtocol.AcceptNewGroups;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.simulation.SimCluster.Plan;
import braid.testing.World;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups after a forced recovery of shard 1. Shard 0 is on other nodes, and loses nothing. */
final class LostGroupsTest extends Story {
    private static final int RETENTION_SECONDS = 120;

    private final String inLostShard = groupIn(1, "team");
    private BraidClient client;

    @BeforeEach
    void startCluster() {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(RETENTION_SECONDS)), SMALL), 20, 1);
        client = cluster.client(cluster.newHost("application"));
    }

    @Test
    void aWorkerWhoseGroupWasLostSkipsNothing() {
        world.await(join(inLostShard).leave());
        put(0, "unread");
        loseAllOfShardOne();

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> join(inLostShard));
        world.await(client.groups().resume(inLostShard));
        GroupWorker worker = join(inLostShard);
        put(0, "later");
        List<String> values = new ArrayList<>();
        await(() -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                batch.forEach(change -> values.add(change.valueText()));
            }
            return values.contains("later");
        });
        assertThat(values).containsExactly("unread", "later");
    }

    @Test
    void aGroupThatTheSurvivorNeverHadStartsWhereItsLogEnded() {
        put(0, "older");
        put(1, "older");
        pass(1);
        SimNode survivor = followerOf(1);
        network.isolate(survivor.name());
        assertThat(unprocessedBy(inLostShard)).isEmpty();
        put(0, "unread");
        recoverFrom(survivor);

        comeBack(inLostShard, Start.latest());
        assertThat(unprocessedBy(inLostShard)).containsExactly("unread");
    }

    @Test
    void aKafkaGroupThatWasLostIsGivenTheOldestOffset() {
        put(0, "unread");
        assertThat(kafkaStartOf(inLostShard)).isEqualTo(-1);
        loseAllOfShardOne();

        assertThat(kafkaStartOnceResumed(inLostShard)).isZero();
    }

    @Test
    void newGroupsStartAtTheEndInOtherShardsAndOnceTheyAreAccepted() {
        loseAllOfShardOne();
        put(0, "older");
        assertThat(unprocessedBy(groupIn(0, "team"))).isEmpty();
        assertThat(kafkaStartOf(groupIn(0, "kafka"))).isEqualTo(-1);
        assertThat(kafkaJoin(groupIn(0, "kafka"))).isEqualTo(Errors.NONE);

        assertThat(world.await(client.admin().acceptNewGroups()).shards()).containsExactly(1);
        assertThat(unprocessedBy(inLostShard)).isEmpty();
        assertThat(kafkaStartOf(groupIn(1, "kafka"))).isEqualTo(-1);
        assertThat(kafkaJoin(groupIn(1, "kafka"))).isEqualTo(Errors.NONE);
    }

    @Test
    void aKafkaGroupThatHasOnlyBeenToldSkipsNothingOnceNewOnesAreAccepted() {
        loseAllOfShardOne();
        put(0, "unread");
        assertThat(kafkaJoin(inLostShard)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

        world.await(client.admin().acceptNewGroups(List.of(inLostShard), List.of()));

        assertThat(kafkaStartOnceResumed(inLostShard)).isZero();
        assertThat(world.await(client.groups().list()))
                .filteredOn(GroupSummary::countsAsLost)
                .extracting(GroupSummary::name)
                .containsExactly(inLostShard);
    }

    @Test
    void aKafkaGroupThatHasBeenToldStartsWhereItAsksOnceItIsNamedAsNew() {
        loseAllOfShardOne();
        put(0, "older");
        assertThat(kafkaJoin(inLostShard)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

        world.await(client.admin().acceptNewGroups(List.of(), List.of(inLostShard)));

        assertThat(kafkaJoin(inLostShard)).isEqualTo(Errors.NONE);
        assertThat(kafkaStartOf(inLostShard)).isEqualTo(-1);
    }

    @Test
    void aProgramThatKeepsTryingNewKafkaGroupsDoesNotPutOffTheirAcceptance() {
        loseAllOfShardOne();
        put(0, "unread");
        List<String> tried = List.of(groupIn(1, "first"), groupIn(1, "second"), groupIn(1, "third"));
        assertThat(kafkaJoin(tried.get(0))).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(kafkaJoin(tried.get(1))).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

        assertThatThrownBy(() -> world.await(client.admin().acceptNewGroups(List.of(), tried.subList(0, 1))))
                .hasMessageContainingAll(tried.get(1), "--lost", "--new");

        assertThat(kafkaJoin(tried.get(2))).isEqualTo(Errors.NONE);
        assertThat(kafkaJoin(tried.get(1))).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        world.await(client.admin().acceptNewGroups(List.of(), tried.subList(0, 2)));
        assertThat(kafkaJoin(tried.get(1))).isEqualTo(Errors.NONE);
    }

    /** It asks just as a lost group does, so only the operator can tell them apart. */
    @Test
    void newGroupsAreNotAcceptedWhileARefusedKafkaGroupIsUnnamed() {
        loseAllOfShardOne();
        put(0, "older");
        assertThat(kafkaJoin(inLostShard)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);

        assertThatThrownBy(() -> world.await(client.admin().acceptNewGroups()))
                .hasMessageContainingAll(inLostShard, "--lost", "--new");

        assertThat(world.await(client.admin().previewAcceptNewGroups()).shards())
                .containsExactly(1);
    }

    @Test
    void theDoctorAsksForTheAcceptanceUntilItIsMade() {
        loseAllOfShardOne();
        assertThat(world.await(client.call(new Diagnose())).findings())
                .map(Finding::ailment)
                .contains(Ailment.GROUPS_IN_DOUBT);

        world.await(client.admin().acceptNewGroups());
        pass(15);

        assertThat(world.await(client.call(new Diagnose())).findings())
                .map(Finding::ailment)
                .doesNotContain(Ailment.GROUPS_IN_DOUBT);
    }

    @Test
    void aLateAcceptanceSaysNothingOfALaterRecovery() {
        SimNode survivor = followerOf(1);
        recoverFrom(survivor);
        var late = new AcceptNewGroups(
                world.await(client.admin().previewAcceptNewGroups()).checksum());
        cluster.nodes.stream().filter(node -> !node.host.isUp()).forEach(SimNode::restart);
        awaitHealth();
        recoverFrom(survivor);

        world.await(client.call(late));
        assertThat(world.await(client.admin().previewAcceptNewGroups()).shards())
                .containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aLostGroupIsToldIfChangesHaveExpiredBeforeItsReturn(boolean atLatest, boolean hasSurvivor) {
        Start start = atLatest ? Start.latest() : Start.earliest();
        SimNode survivor = followerOf(1);
        network.isolate(survivor.name());
        checkpointOf(inLostShard, start);
        put(0, "unread");
        if (hasSurvivor) {
            recoverFrom(survivor);
        } else {
            network.heal();
            loseAllOfShardOne();
        }
        outlastTheRetention();

        comeBack(inLostShard, start);
        assertThatThrownBy(() -> unprocessedBy(inLostShard, start)).hasMessageContaining("group accept-new");
        assertRefused(ErrorCode.CURSOR_EXPIRED, () -> unprocessedBy(inLostShard, start));
        assertThat(kafkaStartOnceResumed(groupIn(1, "kafka"))).as("expired").isZero();

        world.await(client.groups().seek(inLostShard, Start.earliest()));
        assertThat(unprocessedBy(inLostShard)).containsExactly("later");
    }

    @Test
    void aLostGroupSkipsNothingHoweverLateItReturnsIfNothingHasExpired() {
        assertThat(unprocessedBy(inLostShard)).isEmpty();
        loseAllOfShardOne();
        pass(RETENTION_SECONDS + 1);
        put(0, "unread");

        comeBack(inLostShard, Start.latest());
        assertThat(unprocessedBy(inLostShard)).containsExactly("unread");
    }

    @Test
    void whatExpiredFromBeforeTheSafePointStopsOnlyAGroupThatAsksForIt() {
        put(0, "expired");
        outlastTheRetention();
        put(1, "kept");
        pass(1);
        recoverFrom(followerOf(1));

        comeBack(inLostShard, Start.earliest());
        comeBack(groupIn(1, "other"), Start.latest());
        assertRefused(ErrorCode.CURSOR_EXPIRED, () -> unprocessedBy(inLostShard, Start.earliest()));
        assertThat(unprocessedBy(groupIn(1, "other"), Start.latest())).doesNotContain("later");
        assertThat(kafkaStartOnceResumed(groupIn(1, "kafka"))).isOne();
    }

    @Test
    void eachKafkaGroupOfARecoveredShardIsStoppedUntilItIsResumed() {
        String known = groupIn(1, "known");
        world.await(client.groups().change(known, ticket -> new WriteKafkaGroup(known, KafkaGroup.NONE, ticket)));
        pass(1);
        recoverFrom(followerOf(1));

        for (String group : List.of(known, inLostShard)) {
            assertThat(kafkaJoin(group)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThat(kafkaJoin(group)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
            world.await(client.groups().resume(group));
            assertThat(kafkaJoin(group)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void theDoctorNamesTheGroupsWhoseCheckpointsAreLost() {
        String sound = groupIn(0, "sound");
        String stuck = groupIn(0, "stuck");
        String kafka = groupIn(0, "kafka");
        put(1, "kept");
        pass(1);
        world.await(client.groups().forWorkers().checkpoints(sound, "changes", Start.latest()));
        SimNode survivor = followerOf(1);
        network.isolate(survivor.name());
        put(1, "lost");
        world.await(client.groups().forWorkers().checkpoints(stuck, "changes", Start.latest()));
        List<KafkaOffset> offsets = List.of(new KafkaOffset("changes", 0, 2, "", changes.identity()));
        KafkaGroup record = new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY);
        world.await(client.groups().change(kafka, ticket -> new WriteKafkaGroup(kafka, record, ticket)));
        recoverFrom(survivor);
        pass(5);

        List<Finding> findings = world.await(client.call(new Diagnose())).findings();
        assertThat(findings)
                .filteredOn(finding -> finding.ailment() == Ailment.GROUP_UNSAFE)
                .map(Finding::subject)
                .containsExactlyInAnyOrder("group " + stuck, "group " + kafka);
        assertThat(findings).map(Finding::cause).noneMatch(cause -> cause.contains("0 shards"));
    }

    @Test
    void theDoctorNamesAStoppedKafkaGroupThatHasNoOffsets() {
        loseAllOfShardOne();
        assertThat(kafkaJoin(inLostShard)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        pass(5);

        assertThat(world.await(client.call(new Diagnose())).findings())
                .filteredOn(finding -> finding.ailment() == Ailment.GROUP_UNSAFE)
                .map(Finding::subject)
                .containsExactly("group " + inLostShard);
    }

    static String groupIn(int shard, String prefix) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(name -> GroupRouter.shardOf(name, 2) == shard)
                .findFirst()
                .orElseThrow();
    }

    private void loseAllOfShardOne() {
        cluster.replicasOf(1).forEach(node -> node.host.crash());
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
    }

    private void recoverFrom(SimNode survivor) {
        cluster.replicasOf(1).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name());
        network.heal();
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
    }

    private void put(int shard, String value) {
        world.await(cluster.client(cluster.newHost("writer")).writer().put("orders", keyIn(shard), value));
    }

    private GroupWorker join(String group) {
        return world.await(client.joinAsync(GroupOptions.of(group, "changes").startingAt(Start.latest())));
    }

    private void outlastTheRetention() {
        pass(2 * RETENTION_SECONDS);
        put(0, "later");
    }

    /** A group that may have been lost is made anew, but stopped. */
    private void comeBack(String group, Start start) {
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> checkpointOf(group, start));
        world.await(client.groups().resume(group));
    }

    private Cursor checkpointOf(String group, Start ifNew) {
        return world.await(client.groups().checkpoint(group, "changes", View.WHOLE_FEED, ifNew));
    }

    private List<String> unprocessedBy(String group) {
        return unprocessedBy(group, Start.latest());
    }

    private List<String> unprocessedBy(String group, Start ifNew) {
        Cursor checkpoint = checkpointOf(group, ifNew);
        return read(ReadOptions.feed("changes").from(Start.after(checkpoint)).untilNow()).stream()
                .map(Change::valueText)
                .toList();
    }

    private Errors kafkaJoin(String group) {
        return kafkaJoin(cluster, group);
    }

    static Errors kafkaJoin(SimCluster cluster, String group) {
        World world = cluster.world;
        var kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        var find = new FindCoordinatorRequestData().setKey(group);
        int coordinator = world.await(kafka.call(SimNode.kafkaAddressOf(0), find, 2, FindCoordinatorResponseData.class))
                .nodeId();
        var join = new JoinGroupRequestData()
                .setGroupId(group)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setSessionTimeoutMs(10_000)
                .setRebalanceTimeoutMs(10_000);
        var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of("changes")));
        join.protocols().add(new JoinGroupRequestProtocol().setName("all").setMetadata(Utils.toArray(subscription)));
        var answer = world.await(kafka.call(SimNode.kafkaAddressOf(coordinator), join, 3, JoinGroupResponseData.class));
        kafka.close();
        return Errors.forCode(answer.errorCode());
    }

    private long kafkaStartOf(String group) {
        return kafkaStartOf(cluster, group);
    }

    private long kafkaStartOnceResumed(String group) {
        assertThat(kafkaOffsetOf(cluster, group).errorCode()).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        world.await(client.groups().resume(group));
        return kafkaStartOf(group);
    }

    static long kafkaStartOf(SimCluster cluster, String group) {
        OffsetFetchResponsePartition answer = kafkaOffsetOf(cluster, group);
        assertThat(answer.errorCode()).isZero();
        return answer.committedOffset();
    }

    static OffsetFetchResponsePartition kafkaOffsetOf(SimCluster cluster, String group) {
        World world = cluster.world;
        var topic = new OffsetFetchRequestTopic().setName("changes").setPartitionIndexes(List.of(0));
        var request = new OffsetFetchRequestData().setGroupId(group).setTopics(List.of(topic));
        var kafka = new SimKafkaClient(cluster, cluster.newHost("consumer"));
        return world.await(kafka.call(SimNode.kafkaAddressOf(0), request, 7, OffsetFetchResponseData.class))
                .topics()
                .get(0)
                .partitions()
                .get(0);
    }
}
