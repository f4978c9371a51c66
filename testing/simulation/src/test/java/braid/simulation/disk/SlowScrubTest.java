package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Damage to history that nobody reads is found within half the retention. */
final class SlowScrubTest extends Story {
    private static final int RETENTION_SECONDS = 200;
    private static final int DUE_SECONDS = RETENTION_SECONDS / 2 + 10;

    @Test
    void onAnIdleDisk() throws IOException {
        assertThat(secondsUntilARepair(false)).isLessThan(DUE_SECONDS);
    }

    @Test
    void onADiskThatIsBusyForHalfOfEachSecond() throws IOException {
        assertThat(secondsUntilARepair(true)).isLessThan(DUE_SECONDS);
    }

    private int secondsUntilARepair(boolean isBusy) throws IOException {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(RETENTION_SECONDS)), SMALL), 1, 1);
        cluster.createTable("notes", 1, "");
        for (int window = 0; window < 600; window++) {
            world.await(cluster.operator.writer().put("notes", "key", world.noise(4_096)));
        }
        pass(3);
        SimNode node = followerOf(0);
        SimDisk disk = node.host.disk();
        node.host.crash();
        List<String> files = disk.list("history.0.");
        disk.flipBit(files.get(files.size() - 5), 5_000);
        node.restart();
        pass(1);

        int seconds = 1;
        for (; !hasRepaired(node); seconds++) {
            assertThat(seconds).isLessThan(RETENTION_SECONDS);
            disk.setStalled(isBusy);
            world.runFor(500_000);
            disk.setStalled(false);
            world.runFor(500_000);
        }
        return seconds;
    }

    private static boolean hasRepaired(SimNode node) {
        return node.node().context().counters().read().stream()
                .anyMatch(counter -> counter.name().equals("history_repairs_total") && counter.value() > 0);
    }
}
