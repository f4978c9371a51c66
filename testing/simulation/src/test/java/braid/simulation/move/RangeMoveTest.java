package braid.simulation.move;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.RangeMove.Successor;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.protocol.KafkaProtocol;
import braid.simulation.ForcedRecovery;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards end and pass their partitions to new ones. The switch is off, so that the cluster makes no moves of its own. */
class RangeMoveTest extends Story {
    @Test
    void readersAndWritersGoOnThroughASplitAndAMerge() {
        start(5, 2, 60, 3);
        SimReader team = team().open();
        startLoad(i -> "key" + i % 50);
        pass(1);
        Cursor early = readToEnd(reader()).lastCursor();

        move(List.of(0), 2);
        pass(1);
        move(List.of(3, 1), 1);
        pass(1);
        stopLoad();

        awaitCaughtUp(team);
        assertThat(map().now().shards()).containsExactly(2, 4);
        assertThat(team.changes).hasSameElementsAs(cluster.history.writes());
        assertThat(readToEnd(reader().after(early)).changes)
                .hasSameElementsAs(cluster.history.writes().stream()
                        .filter(write -> early.position().isBefore(write.position()))
                        .toList());
    }

    @Test
    void aShardWithBothEndsOfAWrappedTableHidesNoChangeOfTheShardsBetween() {
        start(5, 3, 1, 1);
        orders = cluster.createWrappedTable("old", 60, "");
        changes = cluster.createFeed("all", List.of("old"), List.of(), 1);
        assertThat(orders.slotOf(0)).isPositive();
        move(List.of(0, 1, 2), 2);
        SimReader team = team().open();

        for (int round = 0; round < 20; round++) {
            save(200, i -> "key" + i);
        }

        assertThat(readToEnd(reader()).changes).hasSameElementsAs(cluster.history.writes());
        awaitCaughtUp(team);
    }

    @Test
    void noHistoryIsCopiedAndSequenceNumbersGoOn() {
        start(6, 1, 60, 1);
        save(500, i -> "key" + i % 5);

        move(List.of(0), 1);

        assertThat(cluster.replicasOf(1))
                .allMatch(node -> SimCluster.shardOn(node, 1).logs().history().bytesStored() == 0);
        assertThat(save("key0").position().sequence()).isEqualTo(101);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ReadBeginning", "EndShard", "BeginShard", "ReadBequest"})
    void aPowerCutAtAStepOnlyDelaysTheMove(String step) {
        start(7, 2, 60, 3);
        SimReader team = team().open();
        startLoad(i -> "key" + i % 50);
        boolean[] reached = dropAll(step);
        plan(List.of(0, 1), 2);
        world.runUntil(() -> reached[0]);

        cluster.nodes.forEach(node -> node.host.crash());
        dropAll("");
        cluster.nodes.forEach(SimNode::restart);
        awaitMoves();
        stopLoad();

        awaitCaughtUp(team);
        assertThat(map().now().shards()).containsExactly(2, 3);
        assertThat(team.changes).hasSameElementsAs(cluster.history.writes());
    }

    @Test
    void aMoveToNodesThatAreDownIsCalledOffAndHoldsUpNobody() {
        start(5, 1, 60, 1);
        node(3).host.kill();
        node(4).host.kill();

        RangeMoves.start(cluster, List.of(0), List.of(new Successor(0, Table.SLOTS_PER_SHARD, List.of(2, 3, 4))));
        save("meanwhile");
        assertThat(cluster.replicasOf(1)).isNotEmpty();

        await(() -> cluster.replicasOf(1).isEmpty());
        assertThat(map().now().shards()).containsExactly(0);
    }

    @Test
    void aCatalogThatHasLostAMoveGetsItBackFromTheEndedShard() {
        start(6, 1, 60, 1);
        move(List.of(0), 1);
        List<SimNode> catalogNodes = cluster.votersOf(Catalog.SHARD);
        assertThat(catalogNodes).doesNotContainAnyElementsOf(cluster.votersOf(1));
        save("key");
        SimNode survivor = followerOf(Catalog.SHARD);
        survivor.host.kill();
        move(List.of(1), 1);
        Write inSuccessor = save("key");

        cluster.nodes.forEach(node -> node.host.kill());
        survivor.restart();
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), Catalog.SHARD));
        assertThat(map().now().shards()).containsExactly(1);
        cluster.nodes.forEach(SimNode::startIfDown);
        awaitMoves();

        assertThat(map().now().shards()).containsExactly(2);
        assertThat(readToEnd(reader()).changes).contains(inSuccessor);
        assertThat(save("key").position().sequence()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aShardThatARecoveryHasCostItsStepGetsItBackFromTheCatalog(int shard) {
        start(6, 1, 60, 1);
        move(List.of(0), 1);
        save("key");
        pass(1);
        boolean[] reached = dropAll("EndShard");
        plan(List.of(1), 1);
        world.runUntil(() -> reached[0]);
        SimNode survivor = followerOf(shard);
        survivor.host.kill();
        dropAll("");
        await(() -> map().isOpen(2));

        cluster.votersOf(shard).forEach(node -> node.host.kill());
        survivor.restart();
        pass(3);
        world.await(cluster.operator.admin().previewRecovery().thenCompose(cluster.operator.admin()::recover));
        awaitMoves();

        writer = new SimWriter(cluster);
        assertThat(save("key").position().sequence()).isEqualTo(2);
        assertThat(readToEnd(reader()).changes).hasSize(2);
        await(() -> !SimCluster.shardOn(leaderOf(1), 1)
                .registers()
                .under("span/end")
                .isEmpty());
    }

    @Test
    void anEndedShardGoesWithItsHistoryAndOnlyCursorsBeforeAChangeExpire() {
        start(new Plan(5, 1, keeping(Duration.ofMinutes(1)), SMALL), 60, 1);
        save("key");
        Cursor behind = readToEnd(reader()).lastCursor();
        move(List.of(0), 2);
        save("key");
        Cursor atTheEnd = readToEnd(reader()).lastCursor();
        move(List.of(1, 2), 1);

        pass(14 * 60);

        assertThat(map().ranges()).extracting(ShardRange::shard).containsExactly(3);
        assertThat(cluster.replicasOf(1)).isEmpty();
        assertThat(cluster.replicasOf(0)).as("it keeps groups").isNotEmpty();
        assertRefused(
                ErrorCode.MOVED,
                () -> world.await(cluster.operator.call(new KafkaProtocol.Produce(1, true, List.of(), null, ""))));
        Write later = save("key");
        assertThat(later.position().sequence()).isEqualTo(3);
        assertThat(readToEnd(reader().after(atTheEnd)).changes).containsExactly(later);
        assertThat(readToEnd(reader()).changes).containsExactly(later);
        assertThat(readToEnd(reader().after(behind)).failure())
                .extracting(BraidException::code)
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void theReplicasOfARetiredShardDoNotRebuildEachOther() {
        start(new Plan(6, 1, Policy.DEFAULT, SMALL.withMoves(new Moves(false, 20_000_000))), 60, 1);
        move(List.of(0), 1);
        move(List.of(1), 1);
        keepCatalogFrom(List.of(node(3), node(4)));
        await(() -> map().range(1) == null);
        await(() -> !cluster.replicasOf(1).contains(node(5)));
        var unused = SimCluster.shardOn(leaderOf(1), 1).close(0);

        assertThat(world.tryRunUntil(() -> cluster.replicasOf(1).contains(node(5)), 5_000_000))
                .isFalse();
        network.intercept(null);
        await(() -> cluster.replicasOf(1).isEmpty());
    }

    @Test
    void readingAShardsRegistersSucceedsBesideWritesThatComeAfterItsEnd() {
        start(3, 1, 60, 1);
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(40)));
        startLoad(i -> "key" + i);
        plan(List.of(0), 1);
        List<CompletableFuture<Long>> reads = new ArrayList<>();
        while (map().isOpen(0)) {
            reads.add(SimCluster.shardOn(leaderOf(0), 0).close(0));
            world.runFor(500);
        }
        stopLoad();
        pass(1);

        assertThat(reads).isNotEmpty().allSatisfy(read -> assertThat(read).isCompleted());
    }

    private void move(List<Integer> ending, int successors) {
        plan(ending, successors);
        awaitMoves();
    }

    private void awaitMoves() {
        await(() -> RangeMoves.areDone(cluster));
        RangeMoves.verify(cluster);
    }

    /** The successors get equal shares, on the last three nodes. */
    private void plan(List<Integer> ending, int successors) {
        long from = requireNonNull(map().range(ending.get(0))).from();
        long slots = requireNonNull(map().range(ending.get(ending.size() - 1))).to() - from;
        int nodes = cluster.nodes.size();
        RangeMoves.start(
                cluster,
                ending,
                IntStream.range(0, successors)
                        .mapToObj(i -> new Successor(
                                from + slots * i / successors,
                                from + slots * (i + 1) / successors,
                                List.of(nodes - 3, nodes - 2, nodes - 1)))
                        .toList());
    }

    /** Loses every message of a type, and notes whether there was one. */
    private boolean[] dropAll(String type) {
        boolean[] seen = {false};
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message().getClass().getSimpleName().equals(type)) {
                seen[0] = true;
            } else {
                wire.accept(envelope, 0);
            }
        });
        return seen;
    }

    private ShardMap map() {
        return leaderOf(Catalog.SHARD).node().context().catalog().shardMap();
    }
}
