package braid.simulation.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.Times;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All clocks go back after a snapshot. The disks are rolled back without a word, and the clocks go back further. */
final class RolledBackShiftTest extends Story {
    @Test
    void aKeptChangeKeepsItsTimeAndOneThatIsSavedAgainIsAnotherChange() {
        start(3, 2, 20, 1);
        Change kept = putAndReadAll("kept").get(0);
        var snapshot = backUp();
        setClocksBack(100);
        Change lost = putAndReadAll("again").get(1);
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(node -> node.host.disk().restore(snapshot.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        setClocksBack(300);

        List<Change> now = putAndReadAll("again");

        assertThat(now).hasSize(2);
        assertThat(now.get(0).time()).isEqualTo(kept.time());
        assertThat(now.get(1).time()).isBefore(lost.time().minusSeconds(100));
        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> read(ReadOptions.feed("orders")
                        .from(Start.after(lost.cursor()))
                        .untilNow()));
    }

    @Test
    void theCheckerAllowsOnlyTheTimeThatALostShiftGave() {
        start(3, 2, 20, 1);
        var write = save("key");
        Times times = new Times(cluster.nodes);
        long below = Stamps.ofMillis(500_000);
        long above = Stamps.ofMillis(700_000);
        times.onShown(write, below, 500_000);
        times.onShown(write, above, 600_000);

        times.onShiftsLost(List.of(new Dates.Shift(Stamps.ofMillis(600_000), 100_000)));

        times.onShown(write, above, 400_000);
        times.onShown(write, above, 600_000);
        assertThatThrownBy(() -> times.onShown(write, above, 700_000)).hasMessageContaining("two times");
        assertThatThrownBy(() -> times.onShown(write, below, 400_000)).hasMessageContaining("two times");
    }

    private void setClocksBack(int seconds) {
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofSeconds(-seconds)));
        pass(10);
    }

    private List<Change> putAndReadAll(String value) {
        world.await(cluster.client(cluster.newHost("application")).writer().put("orders", "key", value));
        return read(ReadOptions.feed("orders").from(Start.earliest()).untilNow());
    }
}
