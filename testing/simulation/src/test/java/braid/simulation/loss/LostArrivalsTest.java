package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.TwoStreamWorker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a group with its own cursors, stream 1 gives everything to stream 0. It arrives before a recovery, and stream 0 after. */
final class LostArrivalsTest extends Story {
    private final TwoStreamWorker shards = new TwoStreamWorker(this);
    private final List<String> processed = new ArrayList<>();

    @Test
    void theTakerWaitsIfTheGiverArrivedInALostHistory() {
        start(6, 2, 20, 2);
        GroupWorker giver = join(1);
        GroupWorker taker = join(0);
        SimNode survivor = shards.writeWhatWillBeLost();
        arrive(giver);
        recoverAndWrite(survivor, taker);

        pass(10);
        assertThat(processed).containsExactly("lost");
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> poll(giver));
    }

    @Test
    void itPassesIfTheArrivalSurvivedThoughTheGiverHasNotPolledSince() {
        start(6, 2, 20, 2);
        GroupWorker giver = join(1);
        GroupWorker taker = join(0);
        shards.put(1, "kept");
        arrive(giver);
        shards.put(1, "also kept");
        pass(2);
        recoverAndWrite(followerOf(1), taker);

        await(() -> processed.contains("newer"));
        assertThat(processed).containsExactly("kept", "also kept", "newer");
    }

    private void arrive(GroupWorker giver) {
        world.await(cluster.operator.admin().resize("changes", 1));
        for (int second = 0; second < 3; second++) {
            poll(giver);
            pass(1);
        }
    }

    private void recoverAndWrite(SimNode survivor, GroupWorker taker) {
        shards.loseAllBut(survivor);
        shards.recover();
        shards.put(1, "newer");
        taker.onReady(() -> poll(taker));
        poll(taker);
    }

    private GroupWorker join(int stream) {
        return world.await(cluster.client(cluster.newHost("worker"))
                .joinAsync(GroupOptions.of(shards.group, "changes")
                        .startingAt(Start.earliest())
                        .streams(stream)
                        .ownCursors((gained, epoch) -> null)));
    }

    private void poll(GroupWorker worker) {
        for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
            batch.forEach(change -> processed.add(change.valueText()));
            worker.done(batch.cursor());
        }
    }
}
