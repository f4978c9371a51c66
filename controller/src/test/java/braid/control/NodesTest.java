package braid.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import braid.catalog.Catalog;
import braid.catalog.Schema.Holding;
import braid.client.Admin;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Saved;
import braid.client.Start;
import braid.config.NodeConfig;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.AdminProtocol.Stalled;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodesTest {
    private final TestCluster cluster = TestCluster.of(6);
    private final Admin admin = cluster.admin;
    private final List<String> keys = fill();

    private List<String> fill() {
        cluster.await(admin.createTable("orders", 1200));
        return new ArrayList<>(cluster.write("orders", "k", 500));
    }

    @Test
    void addedNodesGetTheirShareOfReplicasAndLeaders() {
        IntStream.of(6, 7, 8).forEach(cluster::start);

        ClusterStatus status = cluster.awaitStatus(now -> now.healthy()
                && now.nodes().size() == 9
                && now.nodes().stream()
                        .allMatch(node -> node.replicas() == 4 && node.leads() >= 1 && node.leads() <= 2));

        assertThreeZonesEach(status);
        cluster.runFor(2000);
        IntStream.range(0, 9)
                .forEach(node -> assertThat(
                                cluster.node(node).shards().replicas().shards())
                        .filteredOn(shard -> shard >= 0)
                        .hasSize(4));
        assertAllKept();
    }

    @Test
    void aClusterIsNotHealthyWhileAShardCouldHaveAnotherZone() {
        TestCluster zoned = TestCluster.unstarted(3);
        List<String> zones = List.of("a", "a", "b", "c");
        IntConsumer start = node -> zoned.start(new NodeConfig(
                node,
                TestCluster.address(node),
                TestCluster.address(node),
                zones.get(node),
                zoned.founders(),
                3,
                0,
                "",
                "",
                NodeConfig.Policy.DEFAULT,
                NodeConfig.Tuning.DEFAULT));
        IntStream.range(0, 3).forEach(start);
        zoned.init();
        zoned.awaitReady();

        start.accept(3);

        assertThat(zoned.awaitStatus(now -> now.healthy() && now.nodes().size() == 4)
                        .shards())
                .allMatch(shard -> shard.replicas().containsAll(List.of(2, 3)));
    }

    @Test
    void clusterOfOneGrowsToThreeCopiesOfEverything() {
        TestCluster small = TestCluster.of(1);
        small.await(small.admin.createTable("orders", 100));
        List<String> written = small.write("orders", "k", 100);
        small.growToThree();

        small.awaitStatus(now -> now.healthy()
                && now.shards().stream().allMatch(shard -> shard.replicas().size() == 3)
                && now.nodes().stream().allMatch(node -> node.leads() == 4));
        assertThat(small.readAll("orders")).containsExactlyInAnyOrderElementsOf(written);
    }

    @Test
    void removedFounderHandsOverItsShardsAndTheCatalogAndCannotComeBack() {
        cluster.await(admin.remove(0));
        cluster.runFor(2000);
        assertThat(cluster.node(0).shards().replicas().shards()).isEmpty();
        cluster.kill(0);

        ClusterStatus status = cluster.awaitReady();
        assertThat(status.nodes()).extracting(NodeStatus::id).containsExactly(1, 2, 3, 4, 5);
        assertThreeZonesEach(status);
        cluster.await(admin.createTable("stock", 10));
        assertAllKept();

        cluster.start(0);
        cluster.world.runUntil(() -> cluster.refusals.containsKey("db0"));
        assertThat(cluster.refusals.get("db0")).hasMessageContaining("ids are never reused");
    }

    @Test
    void drainedNodeHoldsNothingUntilTheDrainIsCancelled() {
        cluster.await(admin.drain(4));
        cluster.awaitStatus(now -> now.healthy() && now.nodes().get(4).replicas() == 0);
        cluster.await(admin.cancelDrain(4));
        cluster.awaitStatus(now -> now.healthy() && now.nodes().get(4).replicas() == 6);
        assertAllKept();
    }

    @Test
    void drainThatWouldCostACopyIsRefused() {
        TestCluster three = TestCluster.of(3);

        assertThat(three.refusal(three.admin.drain(1))).hasMessageContaining("Add a node first");
        assertThat(three.refusal(three.admin.remove(9)).code()).isEqualTo(ErrorCode.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void nodeThatStaysDeadIsReplacedAndOneThatReturnsGetsItsShareAgain(int dead) {
        cluster.host(dead).crash();
        cluster.world.runFor(TestCluster.REPLACE_AFTER.minusSeconds(2));
        assertThat(cluster.status().shards()).allMatch(shard -> shard.movingTo().isEmpty());

        ClusterStatus status = cluster.awaitStatus(now -> now.shards().stream()
                .allMatch(shard ->
                        !shard.replicas().contains(dead) && shard.waitingFor().isEmpty() && shard.leader() >= 0));
        assertThreeZonesEach(status);
        assertThat(status.problems()).anyMatch(problem -> problem.startsWith("Node " + dead + " is lost"));
        assertAllKept();

        cluster.start(dead);
        cluster.awaitStatus(now ->
                now.healthy() && now.nodes().stream().allMatch(node -> node.replicas() == 6 && node.leads() == 2));
        assertAllKept();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void moveToNodesThatDieIsRedirected(int count) {
        int[] added = IntStream.range(6, 6 + count).toArray();
        IntStream.of(added).forEach(cluster::start);
        cluster.world.runUntil(() -> cluster.copy(0).holdings().stream().anyMatch(Holding::isMoving));
        cluster.kill(added);

        cluster.awaitStatus(now -> now.shards().stream()
                .allMatch(shard -> shard.movingTo().isEmpty()
                        && shard.replicas().stream().allMatch(node -> node < 6)
                        && shard.waitingFor().isEmpty()));
        IntStream.of(added).forEach(node -> cluster.await(admin.remove(node)));
        assertThreeZonesEach(cluster.awaitReady());
        assertAllKept();
    }

    @Test
    void oldCopyOnAnOldDiskDropsNoReplicaThatTheNodeWasGivenSince() {
        cluster.await(admin.drain(4));
        cluster.awaitStatus(now -> now.healthy() && now.nodes().get(4).replicas() == 0);
        cluster.await(cluster.copy(4).save());
        Bytes drainedCopy = cluster.readFile(4, "catalog");
        cluster.await(admin.cancelDrain(4));
        cluster.awaitStatus(now -> now.healthy() && now.nodes().get(4).replicas() == 6);
        cluster.runFor(2000);

        cluster.kill(0, 1, 2, 3, 4, 5);
        cluster.writeFile(4, "catalog", drainedCopy);
        cluster.start(4);
        cluster.runFor(5000);

        assertThat(cluster.copy(4).holdings())
                .noneMatch(holding -> holding.nodes().contains(4));
        assertThat(cluster.node(4).shards().replicas().shards()).hasSize(6);
    }

    @Test
    void nodeIsNotSafeToStopWhileAPeerIsDownOrCatchingUp() {
        assertThat(cluster.status().nodes()).allMatch(node -> node.neededBy().isEmpty());
        cluster.kill(4);

        ClusterStatus status = cluster.awaitStatus(ClusterStatus::available);
        assertThat(status.nodes().get(3).neededBy()).containsExactly(6, 7, 8, 9, 10, 11);
        assertThat(status.nodes().get(1).neededBy()).isEmpty();

        cluster.start(4);
        cluster.host(4).disk().setStalled(true);
        cluster.runFor(1000);
        assertThat(cluster.status().nodes().get(3).neededBy()).isNotEmpty();
        cluster.host(4).disk().setStalled(false);
        cluster.awaitStatus(now -> now.nodes().get(3).neededBy().isEmpty());
    }

    @Test
    void aCutOffNodeDoesNotVouchForASpareThatHasTakenItsPlace() {
        TestCluster four = TestCluster.of(4);
        four.await(four.admin.drain(3));
        four.awaitStatus(now -> now.healthy() && now.nodes().get(3).replicas() == 0);
        List.of("db1", "db2", "db3").forEach(other -> four.world.network().cut("db0", other));
        four.runFor(5_000);
        four.await(four.connect(1).admin().cancelDrain(3));
        four.runFor(60_000);
        four.kill(2);

        for (int asked : List.of(1, 0)) {
            assertThat(four.await(four.node(asked).control().status())
                            .nodes()
                            .get(3)
                            .neededBy())
                    .as("as node %d sees it", asked)
                    .isNotEmpty();
        }
    }

    @Test
    void stoppingNodeHandsAllItsLeadershipsAwayAndGetsThemBackOnlyAfterARestart() {
        cluster.await(cluster.node(0).control().prepareToStop());
        for (int i = 0; i < 20; i++) {
            assertThat(cluster.node(0).shards().all())
                    .noneMatch(shard -> shard.replica().isLeader());
            cluster.runFor(100);
        }
        assertThat(cluster.status().available()).isTrue();

        cluster.kill(0);
        cluster.start(0);
        assertThat(cluster.awaitReady().nodes().get(0).leads()).isEqualTo(2);
    }

    @Test
    void statusNamesWhatAShardWaitsForAndWhatItStallsAlsoWithoutTheCatalog() {
        cluster.kill(0, 1);
        cluster.runFor(3000);

        ClusterStatus status = cluster.status();
        assertThat(status.available()).isFalse();
        assertThat(status.shards().get(0).leader()).isEqualTo(-1);
        ShardStatus stuck = status.shards().get(1 + 4);
        assertThat(stuck.waitingFor()).containsExactly(0, 1);
        assertThat(stuck.stalls()).containsExactly(new Stalled("orders", List.of(1)));
        assertThat(status.shards().get(1 + 6).stalls()).isEmpty();
        assertThat(status.problems()).anyMatch(problem -> problem.contains("no majority, waiting for nodes 0, 1"));
    }

    @Test
    void forcedRecoveryIsPreviewedRecordedBeforeTheShardServesAndRebuildsThreeCopies() {
        assertThat(cluster.refusal(admin.previewRecovery(7))).hasMessageContaining("needs no recovery");
        cluster.kill(3, 4);
        cluster.runFor(3000);

        Recovered preview = cluster.await(admin.previewRecovery(7));
        assertThat(preview.survivor()).isEqualTo(5);
        assertThat(preview.missing()).containsExactly(3, 4);
        assertThat(preview.streams()).containsExactly(new Stalled("orders", List.of(2)));
        assertThat(cluster.copy(0).recoveries()).isEmpty();

        CompletableFuture<Recovered> recovered = ForcedRecovery.ofShard(admin, 7);
        cluster.world.runUntil(
                () -> requireNonNull(cluster.node(5).shards().get(7)).replica().isLeader());
        assertThat(cluster.copy(5).recoveries())
                .extracting(Catalog.Recovery::shard, Catalog.Recovery::stamp, Catalog.Recovery::isRestore)
                .containsExactly(tuple(7, preview.stamp(), false));
        assertThat(cluster.await(recovered)).isEqualTo(preview);

        IntStream.of(6, 8, 9, 10, 11).forEach(shard -> cluster.await(ForcedRecovery.ofShard(admin, shard)));
        cluster.awaitStatus(now -> now.shards().stream()
                .allMatch(shard ->
                        shard.replicas().size() == 3 && shard.waitingFor().isEmpty()));
        assertAllKept();

        cluster.start(3);
        cluster.start(4);
        cluster.awaitStatus(now -> now.healthy() && now.nodes().stream().allMatch(node -> node.replicas() == 6));
        assertAllKept();
    }

    @Test
    void readerThatSawWhatAForcedRecoveryLostIsTold() {
        cluster.kill(5);
        cluster.write("orders", "lost", 200);
        Reader reader = cluster.await(
                cluster.client.openReader(ReadOptions.feed("orders").from(Start.latest())));
        cluster.kill(3, 4);
        cluster.start(5);
        cluster.runFor(3000);

        IntStream.range(6, 12).forEach(shard -> cluster.await(ForcedRecovery.ofShard(admin, shard)));

        assertThatThrownBy(() -> cluster.world.runUntil(() -> reader.poll() != null && reader.isFinished()))
                .isInstanceOfSatisfying(
                        BraidException.class, told -> assertThat(told.code()).isEqualTo(ErrorCode.CURSOR_UNSAFE));
    }

    @Test
    void shardWithNoReplicaLeftCanBeForcedToStartEmptyAndItsWritersAreTold() {
        cluster.kill(3, 4, 5);
        cluster.runFor(3000);

        IntStream.range(6, 12)
                .forEach(shard -> assertThat(cluster.await(ForcedRecovery.ofShard(admin, shard))
                                .stamp())
                        .isZero());

        cluster.awaitStatus(ClusterStatus::available);
        List<CompletableFuture<Saved>> doubtful = keys.stream()
                .map(key -> cluster.client.writer().put("orders", key, "v"))
                .toList();
        assertThat(cluster.refusal(Futures.all(doubtful)).code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
        List<String> later = cluster.write("orders", "later", 100);
        assertThat(cluster.readAll("orders")).containsAll(later).hasSizeLessThan(2 * keys.size());
    }

    @Test
    void catalogIsRecoveredFromTheNewestCopyEvenIfItsSurvivorLagged() {
        cluster.kill(2);
        cluster.await(admin.createTable("stock", 10));
        cluster.runFor(1000);
        cluster.kill(0, 1);
        cluster.start(2);
        cluster.runFor(3000);

        assertThat(cluster.await(ForcedRecovery.ofShard(admin, Catalog.SHARD)).survivor())
                .isEqualTo(2);

        assertThat(cluster.refusal(admin.createTable("prices", 10))).hasMessageContaining("which ids are in use");
        cluster.await(ForcedRecovery.ofAll(admin));
        Feed next = cluster.await(admin.createTable("prices", 10));
        assertThat(next.id()).isEqualTo(3);
        cluster.awaitStatus(now -> now.shards().get(0).replicas().size() == 3
                && now.shards().get(0).movingTo().isEmpty());
        assertThat(cluster.await(admin.list())).extracting(Feed::name).containsExactly("orders", "prices", "stock");
        assertThat(requireNonNull(cluster.node(2).shards().get(Catalog.SHARD))
                        .registers()
                        .get("feed/2"))
                .isNotNull();
    }

    private void assertAllKept() {
        keys.addAll(cluster.write("orders", "after" + keys.size() + "-", 100));
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    private static void assertThreeZonesEach(ClusterStatus status) {
        assertThat(status.shards())
                .allSatisfy(shard -> assertThat(shard.replicas().stream().map(node -> node % 3))
                        .containsExactlyInAnyOrder(0, 1, 2));
    }
}
