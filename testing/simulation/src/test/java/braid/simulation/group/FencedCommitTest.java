package braid.simulation.group;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.simulation.Story;
import braid.testing.SimHost;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker has been given a change, and is paused beyond its session. */
final class FencedCommitTest extends Story {
    private SimHost machine;
    private GroupWorker worker;

    @BeforeEach
    void takeAChange() {
        start(3, 2, 20, 1);
        save("key");
        machine = cluster.newHost("worker");
        worker = world.await(cluster.client(machine)
                .joinAsync(GroupOptions.of("team", "changes").startingAt(Start.earliest())));
        await(() -> {
            Batch batch = worker.poll();
            return batch != null && !batch.isEmpty();
        });
    }

    @Test
    void oneCommitFailsThoughAPollHasDroppedTheStream() {
        pauseAndPoll();

        assertRefused(ErrorCode.FENCED, () -> world.await(worker.commit()));
        world.await(worker.commit());
    }

    @Test
    void noneFailsIfAllWasCommittedBefore() {
        worker.poll();
        world.await(worker.commit());
        pauseAndPoll();

        world.await(worker.commit());
    }

    private void pauseAndPoll() {
        machine.pause();
        pass(60);
        machine.resume();
        pass(5);
        worker.poll();
    }
}
