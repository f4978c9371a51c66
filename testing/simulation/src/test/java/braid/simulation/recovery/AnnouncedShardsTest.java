package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.client.ReadOptions;
import braid.model.ErrorCode;
import braid.monitor.Monitor;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of two shards, each on three nodes of its own, the announcement of a restore covers. */
final class AnnouncedShardsTest extends Story {
    @BeforeEach
    void startTwoReplicaSets() {
        start(6, 2, 20, 1);
        pass(1);
    }

    @Test
    void oneThatHasOnlyHadAPowerCutIsSparedUntilItIsNamed() {
        cutAllPower();

        assertThat(announce(1)).containsExactly(1);
        assertThat(announce(0)).containsExactly(0);
    }

    @Test
    void oneThatIsHeldCountsThoughItIsNotNamed() {
        cutAllPower();
        for (SimNode moved : cluster.replicasOf(1)) {
            moved.host.kill();
            moved.host.disk().copyIn(moved.host.disk().copy());
        }
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(5);

        assertThat(announce(0)).containsExactly(0, 1);
    }

    @Test
    void theMetricsTellOfOneThatIsHeldThoughNoScrapeSawItsRestart() {
        cutAllPower();
        assertThat(isAvailable()).isTrue();
        for (SimNode moved : cluster.replicasOf(1)) {
            moved.host.kill();
            moved.host.disk().copyIn(moved.host.disk().copy());
        }
        cluster.nodes.forEach(SimNode::startIfDown);
        pass(30);

        assertThat(isAvailable()).isFalse();
    }

    private boolean isAvailable() {
        SimNode scraped = cluster.replicasOf(Catalog.SHARD).get(0);
        return world.await(CompletableFuture.completedFuture(scraped.node().monitor())
                        .thenComposeAsync(Monitor::metrics, scraped.host.loop()))
                .cluster()
                .available();
    }

    /** The third replica runs on, so the shard has no start of all its nodes. But it was cut off, and lacks the write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWithTwoRolledBackDisksCounts(boolean afterAnEarlierRestore) {
        if (afterAnEarlierRestore) {
            restore(backUp(), Duration.ZERO);
        }
        cluster.replicasOf(1).forEach(SimNode::restart);
        awaitHealth();
        SimNode behind = followerOf(0);
        List<SimNode> pair =
                cluster.replicasOf(0).stream().filter(node -> node != behind).toList();
        var snapshots = pair.stream().map(node -> node.host.disk().copy()).toList();
        network.isolate(behind.name());
        world.await(cluster.client(cluster.newHost("application")).writer().put("orders", keyIn(0), "lost"));
        long lost = SimCluster.shardOn(leaderOf(0), 0).logs().lastStamp();
        pair.forEach(node -> node.host.crash());
        pair.forEach(node -> node.host.disk().restore(snapshots.get(pair.indexOf(node))));
        pass(3);
        network.heal();
        pair.forEach(SimNode::restart);
        awaitHealth();
        assertThat(read(ReadOptions.feed("orders").untilNow())).isEmpty();

        assertThat(announce()).contains(0);
        assertThat(lastRecord().keptIn(0)).isLessThan(lost);
    }

    @Test
    void aShardThatDoesNotExistIsRefused() {
        assertRefused(ErrorCode.INVALID_ARGUMENT, () -> announce(2));
    }

    private void cutAllPower() {
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
    }

    private List<Integer> announce(Integer... shards) {
        world.await(cluster.operator.admin().recordRestore(List.of(shards)));
        awaitHealth();
        return IntStream.range(0, 2).filter(lastRecord()::concerns).boxed().toList();
    }

    private Recovery lastRecord() {
        List<Recovery> all = node(0).node().context().catalog().recoveries();
        return all.get(all.size() - 1);
    }
}
