package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A worker that waits long for its database looks like one that has stopped polling for good. */
final class SlowWorkerTest extends Story {
    private final List<String> applied = new ArrayList<>();
    private @Nullable Batch inHand;

    @Test
    void aBatchThatTakesTenMinutesIsNotOvertaken() {
        start(3, 2, 20, 1);
        cluster.createTable("notes", 1, "");
        var options = GroupOptions.of("team", "notes").startingAt(Start.earliest());
        GroupWorker slow = world.await(cluster.client(cluster.newHost("slow")).joinAsync(options));
        world.await(cluster.operator.writer().put("notes", "key", "paid"));
        await(() -> {
            inHand = slow.poll();
            return inHand != null && !inHand.changes().isEmpty();
        });
        GroupWorker spare = world.await(cluster.operator.joinAsync(options));
        world.await(cluster.operator.writer().put("notes", "key", "shipped"));

        work(spare, 600);
        apply(inHand);
        work(slow, 5);

        assertThat(applied).containsExactly("paid", "shipped");
    }

    private void work(GroupWorker worker, int seconds) {
        for (int second = 0; second < seconds; second++) {
            pass(1);
            apply(worker.poll());
        }
    }

    private void apply(@Nullable Batch batch) {
        if (batch != null) {
            batch.forEach(change -> applied.add(change.valueText()));
        }
    }
}
