package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of three nodes is dead, and the other two restart. They hold the catalog too. */
class DeadNeighbourTest extends Story {
    @ParameterizedTest
    @CsvSource({"0, own", "1, old", "0, empty", "2, empty"})
    void theOthersRestartInTurnAndServiceReturnsWithNoOperator(int deadNode, String disk) {
        start(3, 4, 20, 2);
        List<SimDisk.Image> oldDisks =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        SimReader live = team().open();
        startLoad(i -> "key" + i % 50);
        pass(1);
        SimNode dead = node(deadNode);
        dead.host.crash();
        pass(10);

        for (SimNode node : cluster.nodes.stream().filter(node -> node != dead).toList()) {
            node.stop();
            await(() -> !node.isRunning());
            if (disk.equals("old")) {
                node.host.disk().restore(oldDisks.get(node.id()));
            } else if (disk.equals("empty")) {
                node.host.disk().wipe();
            }
            node.restart();
            Write next = writer.write(orders, "after" + node.id(), "value");
            assertThat(await(() -> live.changes.contains(next))).isLessThan(Duration.ofSeconds(5));
            await(() -> SimCluster.shardOn(node, Catalog.SHARD).replica().isTrusted());
            cluster.createTable("after" + node.id(), 1, "");
            pass(1);
        }

        ClusterStatus status = world.await(cluster.operator.admin().status());
        assertThat(status.available()).isTrue();
        assertThat(status.shards()).allMatch(shard -> shard.waitingFor().equals(List.of(deadNode)));
        dead.restart();
        await(() -> world.await(cluster.operator.admin().status()).healthy());
        stopLoad();
        awaitCaughtUp(live);
        assertThat(cluster.history.writes()).allMatch(Write::isAcknowledged).hasSameSizeAs(live.changes);
    }
}
