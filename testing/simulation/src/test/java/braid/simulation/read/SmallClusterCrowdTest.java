package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes that all lead, and a crowd of readers. */
class SmallClusterCrowdTest extends Story {
    private SimReader[] crowd;

    @BeforeEach
    void openCrowd() {
        start(3, 6, 60, 6);
        crowd = Stream.generate(() -> team().open()).limit(96).toArray(SimReader[]::new);
        startLoad(i -> "key" + i);
        pass(5);
    }

    @Test
    void eachNodeMergesEveryChangeOnceForItsOwnReaders() {
        stopLoad();
        awaitCaughtUp(crowd);
        long[] before = merged();

        save(200, i -> "key" + i);
        awaitCaughtUp(crowd);

        for (SimNode node : cluster.nodes) {
            assertThat(merged()[node.id()] - before[node.id()]).isEqualTo(200);
        }
    }

    @Test
    void theCrowdHasEverythingWithinASecondOfANodesPause() {
        stopLoad();
        node(1).host.pause();

        long start = world.nowMicros();
        save(60, i -> "key" + i);
        awaitCaughtUp(crowd);

        assertThat(world.nowMicros() - start).isLessThan(1_000_000);
    }

    private long[] merged() {
        return cluster.nodes.stream()
                .mapToLong(node -> node.counter("merged_changes_total"))
                .toArray();
    }
}
