package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import java.time.Duration;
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

    @Test
    void aWorkerThatStopsPollingLosesItsStreamsAfterItsPollTimeoutAndRejoins() {
        start(3, 2, 20, 1);
        var options =
                GroupOptions.of("team", "changes").startingAt(Start.earliest()).pollTimeout(Duration.ofSeconds(30));
        GroupWorker stuck = world.await(cluster.client(cluster.newHost("stuck")).joinAsync(options));
        save("before");
        await(() -> stuck.poll() != null);
        GroupWorker spare = world.await(cluster.operator.joinAsync(options));
        save("after");

        work(spare, 29);
        assertThat(applied).isEmpty();
        work(spare, 21);
        assertThat(applied).isNotEmpty();

        world.await(spare.leave());
        await(() -> stuck.poll() != null);
    }

    @Test
    void aWorkerThatOnlyWaitsForABatchKeepsItsStreamsPastItsPollTimeout() {
        start(3, 2, 20, 1);
        List<Integer> lost = new ArrayList<>();
        var options = GroupOptions.of("team", "changes")
                .startingAt(Start.earliest())
                .pollTimeout(Duration.ofSeconds(1))
                .onLost(lost::add);
        GroupWorker idle = world.await(cluster.operator.joinAsync(options));
        idle.onReady(() -> {
            for (Batch batch = idle.poll(); batch != null; batch = idle.poll()) {
                apply(batch);
            }
        });
        pass(60);
        save("late");
        pass(1);

        assertThat(applied).hasSize(1);
        assertThat(lost).isEmpty();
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
