package braid.link;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.testing.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long TICK = 1_000;

    private final World world = new World(1);
    private final Loop loop = world.host("writer").loop();
    private final List<Long> requested = new ArrayList<>();
    private final List<Long> flushed = new ArrayList<>();
    private final Pacer pacer = new Pacer(loop, loop::nowMicros, () -> flushed.add(loop.nowMicros()), 20_000);

    @Test
    void aLightSenderKeepsToAShortTick() {
        requestEvery(4_321);

        assertThat(flushed.subList(2, 10)).allMatch(at -> at % TICK == 0);
    }

    @Test
    void aQuietSenderWaitsForNoTick() {
        requestEvery(24_321);

        assertThat(flushed).hasSize(10).isEqualTo(requested);
    }

    private void requestEvery(long micros) {
        pacer.setTick(TICK, 0);
        for (int i = 0; i < 10; i++) {
            loop.execute(() -> {
                requested.add(loop.nowMicros());
                pacer.request();
            });
            world.runFor(micros);
        }
    }
}
