package braid.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.config.NodeConfig.Balancing;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.Table;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.MoveStatus;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster whose shards follow its nodes and its load. */
class BalancingTest extends Story {
    private static final String FIRST_MOVE = "a new cluster needs only one shard for each replica set";
    private static final double GOLDEN_RATIO = 1.618034;

    @Test
    void aNewClusterHasOneShardForEachReplicaSetAndTheUsualStreams() {
        startFollowingLoad(6);

        assertThat(openShards()).hasSize(2);
        assertThat(nodesWithWrites()).hasSize(6);
        assertThat(world.await(cluster.operator.admin().createTable("plain", 100, "", Admin.DEFAULT_STREAMS))
                        .streams())
                .isEqualTo(4);
        pass(30);
        assertThat(status().moves()).map(MoveStatus::reason).containsOnly(FIRST_MOVE);
    }

    @Test
    void newNodesTakeWritesWithinSecondsAndShardsMergeWhenTheyLeave() {
        startFollowingLoad(3);
        SimReader team = team().open();
        startLoad(i -> "key" + i % 500);
        pass(1);
        IntStream.range(0, 6).forEach(i -> cluster.addNode());
        assertThat(await(() -> nodesWithWrites().size() == 9)).isLessThan(Duration.ofSeconds(6));

        for (int founder = 0; founder < 3; founder++) {
            world.await(cluster.operator.admin().drain(founder));
        }
        await(() -> nodesWithWrites().equals(Set.of(3, 4, 5, 6, 7, 8))
                && openShards().size() == 2);
        stopLoad();
        awaitHealth();

        awaitCaughtUp(team);
        assertThat(readToEnd(reader()).changes).hasSameSizeAs(team.changes);
        assertThat(status().moves()).map(MoveStatus::reason).contains("to give writes to nodes 3-8");
    }

    @Test
    void writesThatCrowdIntoOneShardAreSpread() {
        startFollowingLoad(9);
        List<String> keys = IntStream.range(0, 3000)
                .mapToObj(i -> "key" + i)
                .filter(key -> slotOf(key) < 2 * Table.SLOTS_PER_SHARD)
                .toList();
        String value = "v".repeat(8_000);
        for (int i = 0; i < 1500; i++) {
            writer.write(orders, cluster.pick(keys), value);
            world.runFor(10_000);
        }
        await(writer::isDone);

        assertThat(keys.stream()
                        .collect(Collectors.groupingBy(
                                key -> catalog().shardMap().now().shardAt(slotOf(key)), Collectors.counting()))
                        .values())
                .hasSize(3)
                .allMatch(count -> count < 1.3 * keys.size() / 3);
        assertThat(status().moves())
                .map(MoveStatus::reason)
                .filteredOn(reason -> !reason.equals(FIRST_MOVE))
                .containsExactly("a shard had 3.0 times its share of the writes");

        // A node's rate is of only 200 writes, so the keys are spread evenly and not at random.
        List<String> bySlot =
                keys.stream().sorted(Comparator.comparingLong(this::slotOf)).toList();
        for (int i = 0; i < 400; i++) {
            writer.write(orders, bySlot.get((int) (i * GOLDEN_RATIO % 1 * keys.size())), value);
            world.runFor(10_000);
        }
        assertThat(status().nodes())
                .allSatisfy(
                        node -> assertThat(node.load().writtenBytesPerSecond()).isBetween(150_000L, 370_000L));
    }

    @Test
    void aFullShardSplitsWithinASecondAndMergesAfterTheSpike() {
        start(plan(3, Tuning.DEFAULT, new Balancing(1, 8_000, 64)), 3000, 4);
        awaitShards(1);
        SimReader team = team().open();
        pass(10);

        for (int i = 0; i < 100; i++) {
            writer.write(orders, "key" + i, "v".repeat(3_000));
            world.runFor(10_000);
        }
        assertThat(openShards()).hasSize(3);

        awaitShards(1);
        awaitCaughtUp(team);
        assertThat(team.changes).hasSize(100);
    }

    @Test
    void aClusterThatHadFixedShardsKeepsThemForFiveMinutesAndThenMergesInPlace() {
        start(new Plan(3, 0, Policy.DEFAULT, Tuning.DEFAULT), 3000, 4);
        save(500, i -> "key" + i);
        SimReader team = team().open();

        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(
                node -> node.retune(plan(3, Tuning.DEFAULT, Balancing.DEFAULT).tuning()));
        cluster.nodes.forEach(SimNode::restart);
        pass(280);
        assertThat(openShards()).hasSize(12);
        awaitShards(1);

        save(500, i -> "key" + i);
        awaitCaughtUp(team);
        assertThat(team.changes).hasSize(1000);
        assertThat(readToEnd(reader()).changes).hasSize(1000);
    }

    @Test
    void aTableOfManyPartitionsWaitsForShardsThatCanHoldThem() {
        startFollowingLoad(3);

        cluster.createTable("wide", 1_000_000, "");

        assertThat(openShards()).hasSize(4);
        pass(400);
        assertThat(status().moves())
                .map(MoveStatus::reason)
                .containsExactly("to make room for more partitions", FIRST_MOVE);
    }

    @Test
    void anOperatorsMoveDoesNotKeepATableWaiting() {
        startFollowingLoad(3);
        var order = cluster.client(cluster.newHost("other")).admin().moveShards(openShards(), 1, List.of());
        var table = cluster.operator.admin().createTable("wide", 1_000_000);
        world.await(order);

        assertThat(await(table::isDone)).isLessThan(Duration.ofSeconds(6));
        assertThat(table).isCompleted();
    }

    @Test
    void anOperatorsMoveStandsForFiveMinutes() {
        startFollowingLoad(3);
        world.await(cluster.operator.admin().moveShards(openShards(), 2, List.of()));

        pass(280);
        assertThat(openShards()).hasSize(2);
        awaitShards(1);
    }

    @Test
    void aDrainedNodeIsEmptiedThoughANeighbourIsDown() {
        startFollowingLoad(6);
        save(100, i -> "key" + i);
        List<Integer> set = catalog().replicasOf(openShards().get(1));
        node(set.get(1)).host.kill();

        world.await(cluster.operator.admin().drain(set.get(0)));

        await(() -> !nodesWithWrites().contains(set.get(0)));
        save(100, i -> "key" + i);
        assertThat(readToEnd(reader()).changes).hasSize(200);
    }

    @Test
    void groupsAndIntakesSpreadOverTheNewNodes() {
        int nodes = 36;
        startFollowingLoad(3);
        IntStream.range(3, nodes).forEach(i -> cluster.addNode());

        await(() -> IntStream.range(0, 12)
                        .map(shard -> catalog().replicasOf(shard).get(0))
                        .distinct()
                        .count()
                == 12);
    }

    private static Plan plan(int nodes, Tuning tuning, Balancing scales) {
        return new Plan(nodes, 0, Policy.DEFAULT, tuning.withMoves(Moves.ON.following(scales)));
    }

    private void startFollowingLoad(int nodes) {
        start(plan(nodes, Tuning.DEFAULT, Balancing.DEFAULT), 3000, 4);
        awaitShards(nodes / 3);
    }

    private void awaitShards(int count) {
        await(() -> openShards().size() == count && RangeMoves.areDone(cluster));
    }

    private long slotOf(String key) {
        return orders.slotOf(orders.partitionOf(Bytes.utf8(key)));
    }

    private ClusterStatus status() {
        return world.await(cluster.operator.admin().status());
    }

    private Catalog catalog() {
        return node(2).node().context().catalog();
    }

    private List<Integer> openShards() {
        return catalog().shardMap().now().shards();
    }

    private Set<Integer> nodesWithWrites() {
        return openShards().stream()
                .flatMap(shard -> catalog().replicasOf(shard).stream())
                .collect(Collectors.toSet());
    }
}
