package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.SkipOptions;
import braid.client.Start;
import braid.simulation.Story;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that waits long for its database looks like one that has stopped polling for good. */
final class SlowWorkerTest extends Story {
    private final List<String> applied = new ArrayList<>();
    private @Nullable Batch inHand;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBatchThatTakesTenMinutesIsNotOvertaken(boolean spareChoosesTheStream) {
        start(3, 2, 20, 1);
        cluster.createTable("notes", 1, "");
        var options = GroupOptions.of("team", "notes").startingAt(Start.earliest());
        GroupWorker slow = world.await(cluster.client(cluster.newHost("slow")).joinAsync(options));
        world.await(cluster.operator.writer().put("notes", "key", "paid"));
        nextChanges(slow);
        GroupWorker spare =
                world.await(cluster.operator.joinAsync(spareChoosesTheStream ? options.share(0, 1) : options));
        world.await(cluster.operator.writer().put("notes", "key", "shipped"));

        work(spare, 600);
        apply(inHand);
        work(slow, 5);
        work(spare, 5);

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

    @Test
    void commitsOfAnotherThreadNeitherKeepTheStreamsOfAWorkerThatHasStoppedPollingNorWinThemBack() {
        start(3, 2, 20, 2);
        var options =
                GroupOptions.of("team", "changes").startingAt(Start.earliest()).pollTimeout(Duration.ofSeconds(2));
        GroupWorker stuck = world.await(cluster.client(cluster.newHost("stuck")).joinAsync(options));
        save("before");
        Batch last = nextChanges(stuck);
        GroupWorker spare = world.await(cluster.operator.joinAsync(options));

        for (int second = 0; second < 60; second++) {
            if (second == 30) {
                stuck.done(last.cursor());
            }
            var unused = stuck.commit();
            work(spare, 1);
            if (second >= 20) {
                assertThat(spare.streams()).hasSize(2);
            }
        }

        await(() -> {
            apply(stuck.poll());
            apply(spare.poll());
            return stuck.streams().size() == 1 && spare.streams().size() == 1;
        });
    }

    @Test
    void aSlowWorkerCanCommitItsBatchPastItsPollTimeout() {
        start(3, 2, 20, 1);
        var options =
                GroupOptions.of("team", "changes").startingAt(Start.earliest()).pollTimeout(Duration.ofSeconds(1));
        GroupWorker slow = world.await(cluster.operator.joinAsync(options));
        save("key");
        Batch batch = nextChanges(slow);
        pass(5);

        slow.done(batch.cursor());
        world.await(slow.commit());
        world.await(slow.commit());

        assertThat(world.await(cluster.operator.groups().checkpoints("team", "changes", Start.earliest())))
                .containsExactly(batch.cursor());
    }

    @Test
    void aSkipFreesAWorkerThatIsPastItsPollTimeoutThoughAnotherHasPassedTheChange() {
        start(3, 2, 20, 1);
        var options =
                GroupOptions.of("team", "changes").startingAt(Start.earliest()).pollTimeout(Duration.ofSeconds(2));
        SimHost host = cluster.newHost("stuck");
        GroupWorker stuck = world.await(cluster.client(host).joinAsync(options));
        save("bad");
        Batch batch = nextChanges(stuck);
        pass(35);

        host.pause();
        world.await(cluster.operator
                .groups()
                .skip("team", SkipOptions.change(batch.changes().get(0).cursor())));
        work(world.await(cluster.operator.joinAsync(options)), 15);
        host.resume();
        pass(4);

        assertThat(batch.changes()).isEmpty();
    }

    private Batch nextChanges(GroupWorker worker) {
        await(() -> {
            inHand = worker.poll();
            return inHand != null && !inHand.changes().isEmpty();
        });
        return inHand;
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
