package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimReader;
import braid.simulation.Story;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Whoever starts at the earliest change has a head start on retention, which is trimming all the while. */
class EarliestTest extends Story {
    private static final Duration RETENTION = Duration.ofMinutes(50);

    @Test
    void aReaderThatIsSlowToBeginIsNotOvertakenByTheSizeLimit() {
        startAtTheSizeLimit();
        for (int round = 0; round < 3; round++) {
            SimReader reader = reader(0);
            reader.options.bufferBytes(2);
            reader.setStalled(true);
            reader.untilNow().open();
            pass(3);
            reader.setStalled(false);
            await(reader::isClosed);
            assertThat(reader.failure()).isNull();
        }
        stopLoad();
    }

    @Test
    void aReaderWhoseShardsChangeTheirLeadersIsNotOvertakenByTheSizeLimit() {
        startAtTheSizeLimit();
        GroupOptions options = GroupOptions.of("search", "changes");
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.earliest()));

        leaderOf(0).stop();
        pass(4);

        assertEveryStreamGetsAChange(join(options));
        stopLoad();
    }

    @Test
    void readersThatKeepStartingThereDoNotMakeANodeOutgrowItsSize() {
        startAtTheSizeLimit(200_000);
        long before = node(0).counter("history_stored_bytes");
        pass(10);
        long bytesASecond = (node(0).counter("history_stored_bytes") - before) / 10;
        long most = 0;

        for (int i = 0; i < 4 * 200_000 / bytesASecond; i++) {
            SimReader reader = reader(0).limit(1).open();
            world.runFor(Duration.ofMillis(500));
            assertThat(reader.failure()).isNull();
            most = Math.max(most, node(0).counter("history_stored_bytes"));
        }

        assertThat(most).isBetween(200_000 - 5 * bytesASecond, 200_000 + 3 * bytesASecond);
        stopLoad();
    }

    @Test
    void aNewGroupIsNotOvertakenByTheSizeLimit() {
        startAtTheSizeLimit();
        GroupWorker worker = join(GroupOptions.of("search", "changes").startingAt(Start.earliest()));
        pass(4);

        assertEveryStreamGetsAChange(worker);
        stopLoad();
    }

    @Test
    void aWorkerThatComesLateToANewGroupHasAHundredthOfTheRetention() {
        startAtTheRetention();
        GroupOptions options = GroupOptions.of("search", "changes").startingAt(Start.earliest());
        assertEveryStreamGetsAChange(join(options.share(0, 2)));
        leaderOf(1).stop();
        pass(25);

        assertEveryStreamGetsAChange(join(GroupOptions.of("search", "changes").share(1, 2)));
    }

    @Test
    void theWorkersOfAGroupThatWasMovedToEarliestHaveAHundredthOfTheRetention() {
        startAtTheRetention();
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.latest()));
        world.await(cluster.operator.groups().seek("search", Start.earliest()));
        pass(25);

        assertEveryStreamGetsAChange(join(GroupOptions.of("search", "changes")));
    }

    private void startAtTheSizeLimit() {
        startAtTheSizeLimit(20_000);
    }

    private void startAtTheSizeLimit(long bytes) {
        Policy policy = new Policy(Policy.DEFAULT.retention(), bytes, Policy.DEFAULT.replaceAfter());
        start(new Plan(3, 2, policy, SMALL), 40, 2);
        startLoad(i -> "key" + i);
        pass(20);
    }

    /** Ends a file every few seconds for a minute and a half, and waits until a third of those are past retention. */
    private void startAtTheRetention() {
        start(new Plan(3, 2, keeping(RETENTION), SMALL), 40, 2);
        for (int second = 0; second < 90; second++) {
            save(400, i -> "key" + i);
            pass(1);
        }
        world.runFor(RETENTION.minusSeconds(60));
        pass(3);
    }

    private GroupWorker join(GroupOptions options) {
        return world.await(cluster.operator.joinAsync(options));
    }

    /** A poll throws if a start has expired. */
    private void assertEveryStreamGetsAChange(GroupWorker worker) {
        Set<Integer> served = new HashSet<>();
        await(() -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                if (!batch.isEmpty()) {
                    served.add(batch.stream());
                }
            }
            return !served.isEmpty() && served.containsAll(worker.streams());
        });
    }
}
