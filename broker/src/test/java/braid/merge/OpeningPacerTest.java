package braid.merge;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.testing.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class OpeningPacerTest {
    private final World world = new World(1);
    private final Loop loop = world.host("node").loop();
    private final OpeningPacer openings = new OpeningPacer(loop);
    private final List<String> opened = new ArrayList<>();

    @Test
    void aFewOpenAtOnceAndAFloodAtThePaceOfItsCost() {
        loop.execute(() -> addFlows(1_000, 1_000));
        world.runFor(10);
        assertThat(opened).hasSize(4);
        world.runFor(500_000);
        assertThat(opened).hasSizeBetween(490, 510);
        world.runFor(600_000);
        assertThat(opened).hasSize(1_000);
    }

    @Test
    void aMergerDoesNotWaitBehindAFloodOfFlows() {
        loop.execute(() -> {
            addFlows(1_000, 1_000);
            openings.addMerger(job("merger", 1_000));
        });
        world.runFor(5_000);
        assertThat(opened).contains("merger");
    }

    @Test
    void thoseThatAreNoLongerWantedHoldNobodyUp() {
        loop.execute(() -> addFlows(1_000, 0));
        world.runFor(10);
        assertThat(opened).hasSize(1_000);
    }

    private void addFlows(int count, int micros) {
        for (int i = 0; i < count; i++) {
            openings.addFlow(job("flow", micros));
        }
    }

    private IntSupplier job(String name, int micros) {
        return () -> {
            opened.add(name);
            return micros;
        };
    }
}
