package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.MonitorProtocol.Readiness;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose log is whole is still no copy of its shard while it lacks history. */
class MissingHistoryTest extends Story {
    @ParameterizedTest
    @ValueSource(strings = {"history.", "blocks."})
    void aRollingChangeThatHeedsAnyOneCheckLosesNothing(String lostFiles) throws IOException {
        start(new Plan(3, 1, Policy.DEFAULT, tuning(16_384, 8, 1_024, 64 << 10).keepingFrom(0)), 20, 1);
        for (int i = 0; i < 400; i++) {
            writer.write(orders, keyIn(0), world.noise(8_000));
            world.runUntil(writer::isDone);
        }

        restartWithout(node(0), lostFiles);
        await(() -> status().healthy());
        assertWhole(node(0));
        restartWithout(node(1), lostFiles);
        await(() -> status().nodes().get(2).neededBy().isEmpty());
        assertWhole(node(1));
        restartWithout(node(2), lostFiles);
        await(() -> isReady(node(2)));
        assertWhole(node(2));

        assertThat(readToEnd(reader(0)).changes).hasSize(400);
    }

    private void restartWithout(SimNode node, String prefix) throws IOException {
        node.host.crash();
        SimDisk disk = node.host.disk();
        assertThat(disk.list(prefix)).isNotEmpty();
        disk.list(prefix).forEach(disk::delete);
        disk.syncFolder();
        node.restart();
        await(node::isRunning);
    }

    private void assertWhole(SimNode node) {
        assertThat(node.counter("history_repairs_total")).isPositive();
        assertThat(node.counter("history_damaged_shards")).isZero();
    }

    private ClusterStatus status() {
        return world.await(cluster.operator.admin().status());
    }

    private boolean isReady(SimNode node) {
        CompletableFuture<Readiness> readiness = CompletableFuture.completedFuture(node)
                .thenComposeAsync(same -> node.node().monitor().readiness(), node.host.loop());
        return world.await(readiness).reasons().isEmpty();
    }
}
