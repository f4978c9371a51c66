package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster.Plan;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that has filled with history gets its room back with no help by hand. */
class FreeingRoomTest extends Story {
    private static final Tuning LONG_FILES = tuning(4_096, 64, 1_024, 64 << 10);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retentionFreesASingleFullDisk(boolean copiesOnWrite) {
        start(new Plan(3, 3, keeping(Duration.ofSeconds(40)), LONG_FILES), 30, 1);
        if (copiesOnWrite) {
            node(2).host.disk().copyOnWrite();
        }
        fillWithHistory(node(2));
        List<String> expiring = historyFilesOf(node(2));

        for (int second = 0; second < 60; second++) {
            save(10, i -> "key" + i);
            pass(1);
        }

        assertThat(historyFilesOf(node(2))).doesNotContainAnyElementsOf(expiring);
        await(() -> isReady(node(2)));
    }

    @Test
    void aNodeWhoseFullDiskCopiesOnWriteStartsAndIsFreed() {
        start(new Plan(3, 3, keeping(Duration.ofSeconds(40)), LONG_FILES), 30, 1);
        node(2).host.disk().copyOnWrite();
        fillWithHistory(node(2));

        for (int start = 0; start < 3; start++) {
            node(2).host.kill();
            node(2).host.disk().fill(-100_000); // Others take what its spare files free.
            node(2).restart();
            pass(2);
            assertThat(node(2).isRunning()).isTrue();
        }
        assertThat(isReady(node(2))).isFalse();

        await(() -> isReady(node(2)));
    }

    @Test
    void aDrainFreesAFullDisk() {
        start(new Plan(3, 3, Policy.DEFAULT, LONG_FILES), 30, 1);
        fillWithHistory(node(2));
        cluster.addNode();
        await(() -> node(0).node().context().catalog().nodes() == 4);

        world.await(cluster.operator.admin().drain(2));

        await(() -> node(2).node().shards().all().isEmpty());
        await(() -> historyFilesOf(node(2)).isEmpty());
    }

    @Test
    void aRebuildLeavesASuccessorThatItHasFilled() {
        start(new Plan(3, 4, new Policy(Policy.DEFAULT.retention(), 0, Duration.ofSeconds(5)), LONG_FILES), 40, 1);
        writeMegabytes(4);
        node(2).destroy();
        pass(7);

        SimNode small = cluster.addNode();
        SimNode large = cluster.addNode();
        pass(1);
        small.host.disk().fill(500_000);

        await(() -> IntStream.range(0, 4)
                .allMatch(shard ->
                        node(0).node().context().catalog().replicasOf(shard).contains(large.id())));
        await(() -> historyFilesOf(small).isEmpty());
        long copied = small.counter("history_copied_bytes_total");
        pass(30);
        assertThat(small.counter("history_copied_bytes_total")).isEqualTo(copied);
    }

    private void fillWithHistory(SimNode node) {
        node.host.disk().fill(1_000_000);
        writeMegabytes(4);
        pass(2);
        assertThat(node.node().shards().replicas().isDiskFull()).isTrue();
    }

    private void writeMegabytes(int count) {
        for (int round = 0; round < count * 50; round++) {
            for (int i = 0; i < 20; i++) {
                writer.write(orders, "key" + (20 * round + i), world.noise(1_000));
            }
            world.runUntil(writer::isDone);
        }
    }

    private boolean isReady(SimNode node) {
        return world.await(node.node().monitor().readiness()).reasons().isEmpty();
    }

    private static List<String> historyFilesOf(SimNode node) {
        return node.host.disk().list("history.");
    }
}
