package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.MoveStatus;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.shard.move.MoveProtocol;
import braid.simulation.SimCluster.Plan;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an operator can do with moves, and what the cluster does by itself. */
class MoveOrdersTest extends Story {
    @Test
    void nothingMovesWhileTheSwitchIsOff() {
        start(3, 1, 60, 1);
        assertRefused(ErrorCode.CONFLICT, () -> order(List.of(0), 2));

        IntStream.range(0, 6).forEach(i -> cluster.addNode());
        pass(10);

        assertThat(status().moves()).isEmpty();
        assertThat(openShards()).extracting(ShardStatus::shard).containsExactly(0);
    }

    @Test
    void statusShowsASplitAndAMergeWithTheirReasons() {
        startWithMoves(2);
        save(50, i -> "key" + i);

        assertThat(order(List.of(0), 3).to()).containsExactly(2, 3, 4);
        assertThat(order(List.of(1, 4), 1).to()).containsExactly(5);

        assertThat(status().moves())
                .extracting(MoveStatus::reason)
                .containsExactly("an operator's merge", "an operator's split");
        assertThat(openShards()).extracting(ShardStatus::shard).containsExactly(2, 3, 5);
        assertThat(readToEnd(reader()).changes).hasSize(50);
    }

    @Test
    void anOrderThatCannotBeCarriedOutChangesNothing() {
        startWithMoves(3);

        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> order(List.of(0, 2), 1));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> order(List.of(0, 0), 1));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> order(List.of(), 1));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> order(List.of(0), 0));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> order(List.of(0), 65));
        assertRefused(ErrorCode.NOT_FOUND, () -> order(List.of(3), 1));
        assertRefused(ErrorCode.NOT_FOUND, () -> order(List.of(Catalog.SHARD), 1));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> order(List.of(0), 1, 0, 1));
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> order(List.of(0), 1, 0, 1, 7));

        assertThat(status().moves()).isEmpty();
    }

    @Test
    void anOperatorHearsWhyAMoveWasCalledOff() {
        startWithMoves(2);
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof MoveProtocol.ReadBeginning)) {
                wire.accept(envelope, 0);
            }
        });

        assertThatThrownBy(() -> order(List.of(0), 1)).hasMessageContaining("was called off");

        network.intercept(null);
        assertThat(openShards()).extracting(ShardStatus::shard).containsExactly(0, 1);
    }

    @Test
    void newNodesTakeWritesWithoutHistoryAndTheFoundersCanLeave() {
        startWithMoves(2);
        save(500, i -> "key" + i);
        pass(1);

        IntStream.range(3, 9).forEach(i -> cluster.addNode());
        await(() -> nodesTakingWrites().size() == 9 && RangeMoves.areDone(cluster));

        assertThat(status().moves()).extracting(MoveStatus::reason).contains("too few shards for the nodes");
        assertThat(cluster.nodes.subList(3, 9))
                .allSatisfy(node -> assertThat(node.node().shards().all())
                        .allMatch(shard -> shard.logs().history().bytesStored() == 0));
        assertRefused(
                ErrorCode.INVALID_ARGUMENT,
                () -> order(
                        leaderOf(Catalog.SHARD)
                                .node()
                                .context()
                                .catalog()
                                .shardMap()
                                .now()
                                .shards(),
                        2));

        IntStream.range(0, 3)
                .forEach(node -> world.await(cluster.operator.admin().drain(node)));
        await(() -> cluster.nodes.subList(0, 3).stream()
                .allMatch(node -> node.node().shards().all().isEmpty()));
        save(500, i -> "key" + i);

        assertThat(readToEnd(reader()).changes).hasSize(1000);
    }

    private void startWithMoves(int shards) {
        start(new Plan(3, shards, Policy.DEFAULT, SMALL.withMoves(Moves.ON)), 60, 1);
    }

    private MoveStatus order(List<Integer> shards, int parts, Integer... nodes) {
        return world.await(cluster.operator.admin().moveShards(shards, parts, List.of(nodes)));
    }

    private Set<Integer> nodesTakingWrites() {
        Catalog catalog = node(0).node().context().catalog();
        return catalog.shardMap().now().shards().stream()
                .flatMap(shard -> catalog.replicasOf(shard).stream())
                .collect(Collectors.toSet());
    }

    private List<ShardStatus> openShards() {
        return status().shards().stream().filter(ShardStatus::open).toList();
    }

    private ClusterStatus status() {
        return world.await(cluster.operator.admin().status());
    }
}
