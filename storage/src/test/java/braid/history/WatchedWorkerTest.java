package braid.history;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Disk;
import braid.testing.SimHost;
import braid.testing.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WatchedWorkerTest {
    @Test
    void aLongJobIsHungOnlyOnceItMakesNoMoreCalls() {
        World world = new World(1);
        World clock = new World(2);
        SimHost host = world.host("node");
        Disk disk = WatchedWorker.watching(host.disk());
        WatchedWorker worker = new WatchedWorker(clock.host("node").loop(), host.worker("history"));
        List<Boolean> verdicts = new ArrayList<>();

        world.await(worker.submit(() -> {
            for (int seconds : List.of(3, 3, 3, 6)) {
                disk.freeBytes();
                verdicts.add(worker.isHung());
                clock.runFor(seconds * 1_000_000L);
            }
            return verdicts.add(worker.isHung());
        }));

        assertThat(verdicts).containsExactly(false, false, false, false, true);
        assertThat(worker.isHung()).isFalse();
    }
}
