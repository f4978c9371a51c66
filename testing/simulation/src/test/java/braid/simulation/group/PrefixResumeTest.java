package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrefixResumeTest {
    private final Rig rig = new Rig(1, 1);

    /** A worker that marks each change as done would wait for ever for the change of such a batch. */
    @Test
    void aBatchIsEmptyIfItsRunHasOnlyOtherPrefixesAfterTheCursor() {
        rig.world.await(rig.client.admin().createTable("shops", 4, "/", 1));
        rig.world.await(rig.client.admin().createFeed("stock", List.of("shops"), List.of("wh7/stock"), 1));
        rig.world.await(rig.client.writer().put("shops", "other", "")); // The next two then share a batch and a stamp.
        rig.runFor(1000);
        var unused = rig.client.writer().put("shops", "wh7/stock1", "");
        rig.world.await(rig.client.writer().put("shops", "wh7/staff1", ""));
        Change only = read(Start.earliest()).stream()
                .flatMap(batch -> batch.changes().stream())
                .findFirst()
                .orElseThrow();
        rig.runFor(10_000); // The first reader's pages go.

        assertThat(read(Start.after(only.cursor())))
                .isNotEmpty()
                .allMatch(batch -> batch.changes().isEmpty() && batch.isEmpty());
    }

    private List<Batch> read(Start start) {
        List<Batch> batches = new ArrayList<>();
        try (Reader reader = rig.world.await(
                rig.client.openReader(ReadOptions.feed("stock").from(start).untilNow()))) {
            rig.world.runUntil(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    batches.add(batch);
                }
                return reader.isFinished();
            });
        }
        return batches;
    }
}
