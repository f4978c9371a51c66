package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that stays hung or full under tiny changes in many partitions, whose index takes many times their size. */
class HungDiskTest extends Story {
    private static final long HEAP = 16 << 20;

    private int written;
    private int received;

    @BeforeEach
    void startSmall() {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 40_000, 1);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.host.setHeapBytes(HEAP);
            node.restart();
        }
        awaitHealth();
    }

    @Test
    void aNodeWhoseDiskStaysHungKeepsWithinItsHeapAndCatchesUp() {
        SimNode hung = followerOf(0);
        hung.host.disk().setStalled(true);

        for (int second = 0; second < 200; second++) {
            write(2_000);
            pass(1);
        }

        assertThat(SimCluster.shardOn(hung, 0).logs().waitingIndexBytes()).isLessThan(HEAP / 3);
        assertThat(SimCluster.shardOn(hung, 0).replica().isInTouch())
                .as("whether it would keep readers, though it applies nothing")
                .isFalse();
        long last = SimCluster.shardOn(leaderOf(0), 0).closedStamp();
        hung.host.disk().setStalled(false);
        await(() -> SimCluster.shardOn(hung, 0).closedStamp() >= last);
        awaitHealth();
    }

    @Test
    void aNodeWhoseDiskStaysFullKeepsWithinItsHeapAndCatchesUp() {
        SimNode full = followerOf(0);
        full.host.disk().fill(0);

        for (int round = 0; round < 80; round++) {
            write(2_000);
        }
        pass(30);

        assertThat(SimCluster.shardOn(full, 0).logs().waitingIndexBytes()).isLessThan(HEAP / 3);
        long last = SimCluster.shardOn(leaderOf(0), 0).closedStamp();
        full.host.disk().makeRoom();
        await(() -> SimCluster.shardOn(full, 0).closedStamp() >= last);
        awaitHealth();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void readersGoOnWhicheverDiskHangs(int hung) {
        ReadOptions all = ReadOptions.feed("changes").from(Start.earliest());
        try (Reader reader = world.await(cluster.operator.openReader(all))) {
            write(1);
            await(() -> hasAll(reader));
            node(hung).host.disk().setStalled(true);

            for (int round = 0; round < 50; round++) {
                write(2_000);
            }

            assertThat(await(() -> hasAll(reader))).isLessThan(Duration.ofSeconds(10));
        }
    }

    private void write(int changes) {
        for (int i = 0; i < changes; i++) {
            var unused = cluster.operator.writer().put("orders", Integer.toString(written++, 36), "");
        }
        world.await(cluster.operator.writer().flush());
    }

    private boolean hasAll(Reader reader) {
        for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
            received += batch.changes().size();
        }
        return received == written;
    }
}
