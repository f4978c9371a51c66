package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.simulation.group.Team.Worker;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** However a worker or a reader ends, its callers get an answer, and nothing else is held up or left out. */
class EndingTest {
    private final Rig rig = new Rig(1, 1);
    private final Team team = new Team(rig, "search", false);
    private final GroupOptions options = GroupOptions.of("search", Rig.FEED).startingAt(Start.earliest());

    @Test
    void aCommitDuringALeaveHasAnOutcome() {
        Worker worker = team.hire();
        for (int micros = 0; micros < 3000; micros += 100) {
            rig.writeRound();
            rig.runFor(500);
            CompletableFuture<Void> left = worker.source.leave();
            rig.world.runFor(micros);
            CompletableFuture<Void> committed = worker.source.commit();
            rig.world.await(left);
            rig.runFor(1000);

            assertThat(committed).isCompleted();
            worker = team.hire();
        }
        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aJoinThatItsCallerHasGivenUpLeavesNoMember() {
        rig.writeRound();
        rig.client.joinAsync(options).cancel(true);
        rig.runFor(1000);

        team.hire();
        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aWorkerUntilNowWaitsForTheStreamsOfOneThatHadDied() {
        Worker dead = team.hire();
        rig.runFor(1000);
        dead.host.kill();
        rig.writeRound();

        Worker job = team.hire(GroupOptions::untilNow);
        rig.world.runUntil(job.source::isFinished);
        assertThat(team.database.values()).isEqualTo(rig.written);
    }

    @Test
    void aWorkerUntilNowFinishesBesideOneThatLives() {
        team.hire();
        rig.runFor(1000);

        Worker job = team.hire(GroupOptions::untilNow);
        assertThat(rig.world.tryRunUntil(job.source::isFinished, 6_000_000)).isTrue();
    }

    @Test
    void aFailureThatACallbackLetsOutEndsOnlyItsReader() {
        Reader reader = rig.world.await(rig.client.openReader(ReadOptions.feed(Rig.FEED)));
        reader.onReady(() -> {
            while (reader.poll() != null) {}
        });
        rig.world.await(rig.client.admin().dropFeed(Rig.FEED));
        rig.runFor(2000);

        assertThatThrownBy(reader::poll).hasMessageContaining("dropped");
        rig.writeRound();
    }

    @Test
    void aCallbackThatLetsOutMoreThanARuntimeExceptionLeavesTheClientRunning() {
        rig.writeRound();
        GroupWorker failing = rig.world.await(rig.client.joinAsync(options));
        failing.onReady(() -> {
            throw new AssertionError("As a checked exception of another language.");
        });
        rig.runFor(1000);

        assertThatThrownBy(failing::poll).hasMessageContaining("has left its group");
        rig.writeRound();
    }

    @Test
    void aWorkerWhoseCallbackThrowsLeavesItsBatchToAnother() {
        rig.writeRound();
        GroupWorker failing = rig.world.await(rig.client.joinAsync(options));
        failing.onReady(() -> {
            for (var batch = failing.poll(); batch != null; batch = failing.poll()) {
                if (!batch.isEmpty()) {
                    throw new IllegalStateException("The handler has failed.");
                }
            }
        });
        rig.runFor(1000);

        team.hire();
        team.assertGetsEverythingOnceInOrder();
    }
}
