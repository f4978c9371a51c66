package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.AdminProtocol.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Status counts only the copies that could take a write. */
class SafeToStopTest extends Story {
    @BeforeEach
    void startThree() {
        start(3, 3, 30, 1);
    }

    @Test
    void aNeededNodeIsStillNeededWhileItStalls() {
        node(2).host.kill();
        pass(1);
        node(1).host.pause();
        pass(1);

        assertThat(status().nodes().get(1).up()).isFalse();
        assertThat(status().nodes().get(1).neededBy()).containsExactly(-1, 0, 1, 2);
    }

    @Test
    void aDeadNodeIsNotNeededWhileTheOthersServe() {
        node(2).host.kill();
        pass(2);

        assertThat(status().nodes().get(2).neededBy()).isEmpty();
    }

    @Test
    void withOneFullDiskBothOtherNodesAreNeeded() {
        fill(List.of(2));

        assertThat(status().available()).isTrue();
        assertThat(status().nodes()).map(node -> node.neededBy().isEmpty()).containsExactly(false, false, true);
    }

    @Test
    void withTwoFullDisksTheClusterIsNotAvailable() {
        fill(List.of(1, 2));

        assertThat(status().available()).isFalse();
    }

    private void fill(List<Integer> nodes) {
        nodes.forEach(node -> node(node).host.disk().fill(1));
        await(() -> nodes.stream()
                .allMatch(node -> node(node).node().shards().replicas().isDiskFull()));
        pass(5);
    }

    private ClusterStatus status() {
        return world.await(node(0).node().control().status());
    }
}
