package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.SkipOptions;
import braid.client.Start;
import braid.simulation.Story;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A skip holds for as long as its change is there. */
final class SkipsAcrossLossesTest extends Story {
    @Test
    void aSkipInTheBackupHoldsAfterTheRestore() {
        start(3, 2, 20, 1);
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.earliest()));
        save("good");
        save("bad");
        Change bad = read(ReadOptions.feed("changes").untilNow()).get(1);
        world.await(cluster.operator.groups().skip("search", SkipOptions.change(bad.cursor())));

        restore(backUp(), Duration.ZERO);
        world.await(cluster.operator.groups().resume("search"));

        assertThat(world.await(cluster.operator.groups().show("search")).pendingSkips())
                .hasSize(1);
        GroupWorker worker = world.await(
                cluster.operator.joinAsync(GroupOptions.of("search", "changes").untilNow()));
        List<String> keys = new ArrayList<>();
        await(() -> {
            Batch batch = worker.poll();
            if (batch != null) {
                batch.forEach(change -> keys.add(change.keyText()));
            }
            return worker.isFinished();
        });
        assertThat(keys).containsExactly("good");
    }
}
