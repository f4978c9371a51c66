package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.Shape;
import braid.simulation.Story;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A copy keeps its own cursors, and goes on under a new group, which starts later than they are. */
class OwnCursorsTest extends Story {
    private final Map<Integer, Cursor> saved = new HashMap<>();

    @Test
    void aCopyIsRefusedIfNewStreamsWouldBeginPastTheirHandOff() {
        stopAndResizeTo(4);

        assertRefused(ErrorCode.CONFLICT, () -> copy("second", Start.latest()));
        assertThat(copy("third", Start.earliest())).isEqualTo(100);
    }

    @Test
    void aCopyGoesOnIfTheFeedHasShrunk() {
        stopAndResizeTo(1);

        assertThat(copy("second", Start.latest())).isEqualTo(100);
    }

    @Test
    void aCopyGoesOnIfTheFeedHasOnlyGrownBack() {
        stopAndResizeTo(1, 2);

        assertThat(copy("second", Start.latest())).isEqualTo(100);
    }

    @Test
    void aCopyIsRefusedIfOnlyItsOldStreamsHavePassedTheResize() {
        start(3, 2, 20, 2);
        copy("first", Start.latest());
        world.await(cluster.operator.admin().reshape("changes", new Shape.Resize(4)));
        copy("first", Start.latest());
        saved.remove(3); // It had only empty batches, which need not be saved.
        save(100, i -> "key" + i);

        assertRefused(ErrorCode.CONFLICT, () -> copy("second", Start.latest()));
        assertThat(copy("third", Start.earliest())).isEqualTo(100);
    }

    @Test
    void aCopyIsRefusedIfAnIdleStreamHasSavedNoCursor() {
        stopAndResizeTo();
        saved.remove(1);

        assertRefused(ErrorCode.CONFLICT, () -> copy("second", Start.latest()));
        assertThat(copy("third", Start.earliest())).isEqualTo(100);
    }

    private void stopAndResizeTo(int... sizes) {
        start(3, 2, 20, 2);
        copy("first", Start.latest());
        for (int streams : sizes) {
            world.await(cluster.operator.admin().reshape("changes", new Shape.Resize(streams)));
        }
        save(100, i -> "key" + i);
    }

    private int copy(String group, Start start) {
        GroupWorker worker = world.await(cluster.operator.joinAsync(
                GroupOptions.of(group, "changes").startingAt(start).ownCursors((stream, epoch) -> saved.get(stream))));
        int changes = 0;
        try {
            for (int second = 0; second < 10; second++) {
                for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                    changes += batch.changes().size();
                    saved.put(batch.stream(), batch.cursor());
                    worker.done(batch.cursor());
                }
                pass(1);
            }
        } finally {
            world.await(worker.leave());
        }
        return changes;
    }
}
