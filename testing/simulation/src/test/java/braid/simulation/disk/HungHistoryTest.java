package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's history files hang, while its journal works. */
final class HungHistoryTest extends Story {
    @BeforeEach
    void startWithOneShard() {
        start(3, 1, 100, 1);
    }

    @Test
    void aLeaderThatCannotWriteThemHandsOverAndIsNamed() {
        SimNode hung = leaderOf(0);
        hung.host.disk().stallWorkers("history-write");
        SimReader reader = reader(0).via(hung).open();

        saveManyWindows();

        awaitCaughtUp(reader);
        assertThat(leaderOf(0)).isNotSameAs(hung);
        assertThat(world.await(cluster.operator.admin().status())
                        .nodes()
                        .get(hung.id())
                        .diskHung())
                .isTrue();
        hung.host.disk().setStalled(false);
        awaitHealth();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void readersLeaveANodeThatCannotReadThem(int hung) {
        saveManyWindows();
        pass(2);
        node(hung).host.disk().stallWorkers("history-read");

        awaitCaughtUp(
                cluster.nodes.stream().map(via -> reader(0).via(via).open()).toArray(SimReader[]::new));
    }

    private void saveManyWindows() {
        for (int round = 0; round < 60; round++) {
            save(200, i -> "key" + i);
        }
    }
}
