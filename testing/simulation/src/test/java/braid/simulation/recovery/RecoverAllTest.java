package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.OtherSurvivor;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.raft.RaftMessage.Detour;
import braid.replication.Replica;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimHost;
import braid.testing.SimNetwork;
import braid.wire.Bytes;
import braid.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One command recovers every shard. Its changes stay out of the checked history, which allows for no recovery. */
class RecoverAllTest extends Story {
    private final List<String> saved = new ArrayList<>();

    @Test
    void afterAPowerCutFromWhichOneNodeNeverReturnsNothingIsLost() {
        start(3, 45, 500, 2);
        put(300);
        pass(1);
        loseAllPowerAndNode(0);

        long began = world.nowMicros();
        List<Recovered> plan = world.await(admin().previewRecovery());
        assertThat(world.await(admin().recover(plan))).isEqualTo(plan).hasSize(46);

        assertThat(Duration.ofMillis((world.nowMicros() - began) / 1000)).isLessThan(Duration.ofSeconds(4));
        assertThat(plan).allSatisfy(step -> {
            assertThat(step.missing()).containsExactly(0);
            assertThat(step.other()).isEqualTo(new OtherSurvivor(3 - step.survivor(), true, 0));
        });
        assertThat(world.await(admin().previewRecovery())).isEmpty();
        assertThat(world.await(admin().recover(plan))).as("a repeat").isEqualTo(plan);
        assertThat(node(1).node().context().catalog().recoveries()).hasSize(46);
        assertAllIsKept();
    }

    @Test
    void nodesThatAreOnlyCutOffAreNotGivenUpWhileTheOperatorReachesThem() {
        start(3, 2, 20, 1);
        put(10);
        cutFromPeers(node(2));
        pass(5);
        SimHost desk = cluster.newHost("desk");
        Admin beside = BraidClient.builder()
                .servers(SimNode.addressOf(2))
                .loop(desk.loop(), desk.network())
                .build()
                .admin();

        assertRefused(ErrorCode.CONFLICT, () -> world.await(ForcedRecovery.ofAll(beside)));
        put(10);
        network.heal();
        assertAllIsKept();
    }

    /** No entry followed the last change, so no disk has noted that it was committed. */
    @Test
    void aKafkaConsumerAtTheEndGoesOnIfBothSurvivorsHaveAllThatItRead() {
        start(3, 1, 5, 1);
        put(3);
        pass(1);
        loseAllPowerAndNode(leaderOf(0).id());
        world.await(ForcedRecovery.ofAll(admin()));

        Offset end = world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.LATEST, 0)));
        assertThat(Numbering.of(end).positionOf(3)).isEqualTo(3);
    }

    @Test
    void thePreviewSaysWhetherTheSurvivorsAgree() {
        start(3, 1, 5, 1);
        SimNode first = leaderOf(0);
        SimNode behind = followerOf(0);
        SimNode third = node(3 - first.id() - behind.id());
        network.isolate(behind.name());
        put(3);
        loseAllPowerAndNode(third.id());

        Recovered lagging = world.await(admin().previewRecovery(0));
        assertThat(lagging.survivor()).isEqualTo(first.id());
        assertThat(lagging.other().agrees()).isTrue();
        assertThat(lagging.other().entriesBehind()).isPositive();

        third.restart();
        awaitHealth();
        pass(3);
        SimNode deposed = leaderOf(0);
        Replica replica = SimCluster.shardOn(deposed, 0).replica();
        cutFromPeers(deposed);
        var unused = SimCluster.shardOn(deposed, 0).close(replica.lastStamp() + 1);
        pass(2);
        loseAllPowerAndNode(leaderOf(0).id());

        OtherSurvivor forked = world.await(admin().previewRecovery(0)).other();
        assertThat(forked.node()).isEqualTo(deposed.id());
        assertThat(forked.agrees()).isFalse();
    }

    @Test
    void shardsThatWillElectALeaderAreLeftAlone() {
        start(3, 2, 20, 2);
        node(0).host.crash();
        pass(10);
        network.intercept(dropping("PeerMessage"));
        node(1).restart();
        pass(3);

        assertThat(cluster.leaderOf(0)).isEmpty();
        assertThat(world.await(admin().previewRecovery())).isEmpty();
    }

    @Test
    void aPlanIsRefusedOnceItsSurvivorHasAnotherLog() {
        SimNode survivor = loseTwoOfShardOne();
        List<Recovered> plan = world.await(admin().previewRecovery());
        survivor.host.crash();
        survivor.host.disk().wipe();
        survivor.restart();
        pass(2);

        assertRefused(ErrorCode.CONFLICT, () -> world.await(admin().recover(plan)));
    }

    @Test
    void aLeaderThatGoesOnAppendingWithoutAMajorityIsRecovered() {
        start(6, 2, 20, 2);
        put(50);
        SimNode leader = leaderOf(1);
        List<SimNode> followers =
                cluster.votersOf(1).stream().filter(node -> node != leader).toList();
        // It keeps its role if it always reaches one follower.
        network.cut(followers.get(0).name(), followers.get(1).name());
        network.intercept((from, to, envelope, forward) -> {
            if (!to.equals(followers.get(1).name()) || !isDetour(envelope.message())) {
                forward.accept(envelope, 0);
            }
        });
        followers.get(0).restart();
        pass(1);
        followers.get(1).host.crash();
        network.intercept(null);
        pass(3);
        List<Recovered> plan = world.await(admin().previewRecovery());

        var unused = SimCluster.shardOn(leader, 1).close(plan.get(0).lastStamp() + 1);
        pass(1);
        assertThat(SimCluster.shardOn(leader, 1).replica().lastStamp())
                .isGreaterThan(plan.get(0).lastStamp());

        assertThat(world.await(admin().recover(plan))).isEqualTo(plan);
        assertAllIsKept();
    }

    private static boolean isDetour(Message message) {
        return message instanceof PeerMessage peer
                && peer.raftMessages().stream().anyMatch(each -> each.body() instanceof Detour);
    }

    /** The catalog is on the lost nodes too, and three others are left to take a retry. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 11, 14, 18, 24})
    void theCommandOutlastsAPowerCutOfTheSurvivor(int diskOperations) {
        start(6, 2, 20, 2);
        put(50);
        pass(1);
        List<SimNode> voters = cluster.votersOf(Catalog.SHARD);
        SimNode survivor = voters.get(2);
        voters.subList(0, 2).forEach(node -> node.host.crash());
        pass(3);
        List<Recovered> plan = world.await(admin().previewRecovery());

        survivor.host.crashAfterDiskOperations(diskOperations);
        CompletableFuture<List<Recovered>> answer = admin().recover(plan);
        world.runUntil(() -> !survivor.host.isUp());
        pass(8);
        survivor.restart();

        assertThat(world.await(answer)).isEqualTo(plan).hasSize(2);
        assertAllIsKept();
        await(() -> cluster.votersOf(Catalog.SHARD).size() == 3);
        voters.forEach(SimNode::startIfDown);
        awaitHealth();
        assertAllIsKept();
    }

    @Test
    void aSurvivorFinishesWhatIsRecordedThoughTheOperatorHasGone() {
        SimNode survivor = loseTwoOfShardOne();
        var unused = ForcedRecovery.ofShard(admin(), 1);
        world.runUntil(() -> !node(0).node().context().catalog().recoveries().isEmpty());
        survivor.host.crash();
        cluster.operatorHost.pause();
        pass(6);

        // The others keep their replicas meanwhile, in case the survivor never returns.
        SimNode other = cluster.nodes.stream()
                .filter(node -> node != survivor && !node.isRunning())
                .findFirst()
                .orElseThrow();
        other.restart();
        pass(2);
        assertThat(cluster.replicasOf(1)).contains(other);

        survivor.restart();
        await(() -> cluster.leaderOf(1).isPresent() && cluster.votersOf(1).size() == 3);
        cluster.operatorHost.resume();
        assertAllIsKept();
    }

    @Test
    void aShardDoesNotGrowUntilTheCatalogKnowsThatItsTakeoverIsSaved() {
        SimNode survivor = loseTwoOfShardOne();
        network.intercept(dropping("TakenOver"));
        var unused = ForcedRecovery.ofShard(admin(), 1);
        pass(4);

        assertThat(SimCluster.shardOn(survivor, 1).replica().members().all()).containsExactly(survivor.id());
        network.intercept(null);
        network.resetConnections(survivor.name());
        await(() -> cluster.votersOf(1).size() == 3);
    }

    private static SimNetwork.Interceptor dropping(String message) {
        return (from, to, envelope, forward) -> {
            if (!envelope.message().getClass().getSimpleName().equals(message)) {
                forward.accept(envelope, 0);
            }
        };
    }

    private Admin admin() {
        return cluster.operator.admin();
    }

    private SimNode loseTwoOfShardOne() {
        start(6, 2, 20, 2);
        put(50);
        pass(1);
        List<SimNode> voters = cluster.votersOf(1);
        voters.subList(0, 2).forEach(node -> node.host.crash());
        pass(3);
        return voters.get(2);
    }

    private void loseAllPowerAndNode(int lost) {
        cluster.nodes.forEach(node -> node.host.crash());
        network.heal();
        cluster.nodes.stream().filter(node -> node.id() != lost).forEach(SimNode::restart);
        pass(3);
    }

    private void put(int count) {
        var writes = cluster.client(cluster.newHost("writer")).writer();
        IntStream.range(saved.size(), saved.size() + count).forEach(i -> {
            world.await(writes.put("orders", Bytes.utf8("key" + i), Bytes.utf8("value" + i), List.of()));
            saved.add("value" + i);
        });
    }

    private void assertAllIsKept() {
        put(20);
        assertThat(read(ReadOptions.feed("changes").untilNow()))
                .extracting(Change::valueText)
                .containsExactlyInAnyOrderElementsOf(saved);
    }
}
