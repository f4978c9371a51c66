package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.config.NodeConfig;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Table;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.MoveStatus;
import braid.shard.MoveProtocol.ReadEnds;
import braid.simulation.check.Write;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster whose shards follow its nodes and its load. */
class BalancingTest extends Story {
    @Test
    void aNewClusterHasOneShardForEachReplicaSetAndTheUsualStreams() {
        startFollowingLoad(6);

        assertThat(openShards()).hasSize(2);
        assertThat(nodesWithWrites()).hasSize(6);
        assertThat(world.await(cluster.operator.admin().createTable("plain", 100, "", Admin.DEFAULT_STREAMS))
                        .streams())
                .isEqualTo(4);
        pass(30);
        assertThat(status().moves()).isEmpty();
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
                .containsExactly("a shard had 3.0 times its share of the writes");
    }

    @Test
    void theEndsOfIdlePartitionsGoAheadOfAMove() {
        startFollowingLoad(3, 1_000_000);
        List<Write> before = save(30_000, i -> "key" + i);
        long[] finalReads = {0};
        network.intercept((from, to, envelope, wire) -> {
            finalReads[0] += envelope.message() instanceof ReadEnds read && read.isFinal() ? 1 : 0;
            wire.accept(envelope, 0);
        });

        IntStream.range(0, 3).forEach(i -> cluster.addNode());
        await(() -> openShards().size() == 2);

        assertThat(finalReads[0])
                .as("pages for which the new nodes' writers waited")
                .isEqualTo(1);
        List<Write> after = save(30_000, i -> "key" + i);
        assertThat(IntStream.range(0, after.size()))
                .allMatch(i -> after.get(i).position().sequence()
                        > before.get(i).position().sequence());
    }

    @Test
    void anEndedShardLeavesItsChangesToItsFiles() {
        startFollowingLoad(3);
        List<Write> saved = save(100, i -> "key" + i);
        IntStream.range(0, 3).forEach(i -> cluster.addNode());
        await(() -> openShards().size() == 2);
        pass(20);

        assertThat(cluster.replicasOf(0))
                .noneMatch(node -> SimCluster.shardOn(node, 0)
                        .logs()
                        .read(PartitionSet.ALL, Position.endOf(0), Long.MAX_VALUE, 1)
                        .isDone());
        assertThat(readToEnd(reader()).changes).hasSameElementsAs(saved);
    }

    @Test
    void groupsAndIntakesSpreadOverTheNewReplicaSets() {
        int nodes = 36;
        startFollowingLoad(3);
        IntStream.range(3, nodes).forEach(i -> cluster.addNode());
        pass(40);

        IntUnaryOperator leader = shard -> catalog().replicasOf(shard).get(0);
        assertThat(IntStream.range(0, 12).map(leader).distinct()).hasSize(nodes / 3);
        assertThat(IntStream.of(0, 3, 6, 9).map(leader)).as("the intakes").doesNotHaveDuplicates();
    }

    private void startFollowingLoad(int nodes) {
        startFollowingLoad(nodes, 3000);
    }

    private void startFollowingLoad(int nodes, int partitions) {
        start(
                new SimCluster.Plan(nodes, 0, NodeConfig.Policy.DEFAULT, NodeConfig.Tuning.DEFAULT).followingLoad(),
                partitions,
                4);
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
