package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.RangeMove.Successor;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.Table;
import braid.model.View;
import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Loss;
import braid.simulation.check.Write;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** An ended shard that has no change is still evidence of a loss, while shard 0 keeps changes from before its end. */
class RetiredLossTest extends Story {
    private static final List<Integer> SAFE = List.of(0, 1, 2);
    private static final List<Integer> DOOMED = List.of(3, 4, 5);
    private static final int STAY_SECONDS = 30;

    private final List<Write> kept = new ArrayList<>();

    @Test
    void offsetsStayAsTheyAreWhileChangesFromBeforeTheGapAreKept() {
        loseAnEndedShard();
        List<Write> fromTheMiddle = consume(3);
        assertThat(fromTheMiddle).isEqualTo(kept.subList(3, kept.size()));

        pass(2 * STAY_SECONDS);

        assertThat(consume(3)).isEqualTo(fromTheMiddle);
        assertThat(consume(ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(kept);
    }

    @Test
    void theShardIsRetiredOnceRetentionHasTakenThoseChanges() {
        loseAnEndedShard();
        world.await(cluster.operator
                .admin()
                .previewSettings(Duration.ofSeconds(1), 0L, null)
                .thenCompose(cluster.operator.admin()::changeSettings));
        pass(STAY_SECONDS);
        await(() -> map().range(2) == null);
    }

    @Test
    void aCursorOfDisksThatWereRolledBackStaysUnsafe() {
        startWithTwoShards();
        world.await(cluster.operator.writer().put("orders", keyIn(0), "kept"));
        List<SimDisk.Image> copies = backUp();
        world.await(cluster.operator.writer().put("orders", keyIn(0), "lost"));
        Cursor lost =
                read(ReadOptions.feed("orders").wholeFeed().untilNow()).get(1).cursor();
        cluster.nodes.forEach(node -> node.host.crash());
        for (SimNode node : cluster.nodes) {
            node.host.disk().restore(copies.get(node.id()));
            node.restart();
        }
        awaitHealth();
        move(1, SAFE);

        pass(2 * STAY_SECONDS);

        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> read(ReadOptions.feed("orders").from(Start.after(lost)).untilNow()));
    }

    private void startWithTwoShards() {
        start(new Plan(3, 2, Policy.DEFAULT, SMALL.withMoves(new Moves(true, STAY_SECONDS * 1_000_000L))), 20, 1);
    }

    /** The Kafka partition also lies in shard 2, which ends and is then recovered empty. */
    private void loseAnEndedShard() {
        startWithTwoShards();
        DOOMED.forEach(id -> cluster.addNode());
        await(() -> leaderOf(Catalog.SHARD).node().context().catalog().nodes() == 6);
        awaitHealth();
        kept.addAll(save(4, i -> keyIn(0)));
        move(1, DOOMED);
        awaitHealth();
        kept.addAll(save(4, i -> keyIn(0)));
        save(5, i -> keyIn(1));
        kept.addAll(save(4, i -> keyIn(0)));
        move(2, SAFE);
        kept.addAll(save(2, i -> keyIn(1)));

        Loss loss = cluster.history.expectForcedRecovery();
        List<SimNode> doomed = DOOMED.stream().map(this::node).toList();
        doomed.forEach(node -> node.host.crash());
        loss.onHistoryEnded();
        pass(4);
        for (var step : world.await(ForcedRecovery.ofAll(cluster.operator.admin()))) {
            loss.ofShard(step.shard(), step.stamp(), step.lastStamp());
            loss.onRecovered(step.shard());
        }
        await(() -> RangeMoves.areDone(cluster));
        Salvager salvager = (table, position, change) ->
                loss.onSalvaged(cluster.history.identify(change.key(), change.value(), change.headers()), position);
        doomed.forEach(node -> salvager.watch(world, node));
        doomed.forEach(SimNode::startIfDown);
        pass(5);
        awaitHealth();
        cluster.history.settle(readToEnd(reader()).readingOf(View.WHOLE_FEED), 0);
    }

    private List<Write> consume(long from) {
        List<Write> got = new ArrayList<>();
        new SimKafkaConsumer(cluster, cluster.newHost("consumer"), changes, 0, from, got::add);
        pass(5);
        return got;
    }

    private void move(int shard, List<Integer> nodes) {
        Successor next = new Successor(Table.SLOTS_PER_SHARD, 2 * Table.SLOTS_PER_SHARD, nodes);
        int id = RangeMoves.start(cluster, List.of(shard), List.of(next)).id();
        await(() -> map().isOpen(id));
    }

    private ShardMap map() {
        return leaderOf(Catalog.SHARD).node().context().catalog().shardMap();
    }
}
