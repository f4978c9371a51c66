package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.Sync;
import braid.simulation.group.Team.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final Rig rig = new Rig(1, 6);
    private final Team team = new Team(rig, "search", false);

    @Test
    void aNewGroupMustSayWhereItStartsAndAnOldOneIgnoresIt() {
        rig.writeRound();
        rig.assertRefused(
                ErrorCode.NOT_FOUND, "must say where", rig.client.joinAsync(GroupOptions.of("search", Rig.FEED)));
        team.hire(options -> options.startingAt(Start.latest())).leave();
        rig.written.clear();
        rig.writeRound();

        team.hire(options -> options.startingAt(Start.earliest()));
        rig.runFor(1000);
        assertThat(team.database.values()).isEqualTo(rig.written);
    }

    @Test
    void aGroupKeepsItsFeedAndItsKind() {
        team.hire();

        rig.assertRefused(
                ErrorCode.CONFLICT, "another feed", rig.client.joinAsync(GroupOptions.of("search", "orders")));
        rig.assertRefused(
                ErrorCode.CONFLICT,
                "checkpoints in the cluster",
                rig.client.joinAsync(GroupOptions.of("search", Rig.FEED).ownCursors((stream, epoch) -> null)));
        rig.assertRefused(ErrorCode.INVALID_ARGUMENT, "name", rig.client.joinAsync(GroupOptions.of(" ", Rig.FEED)));
        rig.assertRefused(
                ErrorCode.NOT_FOUND,
                "0 to 5",
                rig.client.joinAsync(GroupOptions.of("g", Rig.FEED).streams(6)));
    }

    @Test
    void aRollingDeployRepeatsNothingAndHardlyWaits() {
        List<Worker> workers = new ArrayList<>(List.of(team.hire(), team.hire(), team.hire()));
        rig.writeFor(4000);
        for (int i = 0; i < 3; i++) {
            rig.runFor(500);
            workers.remove(0).leave();
            rig.runFor(500);
            workers.add(team.hire());
        }
        rig.runFor(1000);

        team.assertGetsEverythingOnceInOrder();
        assertThat(workers).allMatch(worker -> worker.source.streams().size() == 2);
        assertThat(team.longestWaitMicros).isLessThan(200_000);
    }

    @Test
    void aCrashedWorkersStreamsResumeFromItsCheckpoints() {
        Worker first = team.hire();
        rig.writeRound();
        rig.runFor(6000);
        first.host.crash();
        rig.writeRound();
        team.hire();

        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aPausedWorkerThatWakesGetsNoStaleBatchAndCannotCommit() {
        Worker sleeper = team.hire(GroupOptions::manualProgress);
        rig.runFor(500);
        sleeper.stall();
        rig.writeRound();
        Batch inHand = nextChanges(sleeper.source);
        rig.runFor(500);
        sleeper.host.pause();
        Worker heir = team.hire();
        heir.stall();
        rig.runFor(12_000);

        sleeper.host.resume();
        assertThat(sleeper.source.poll()).isNull();
        sleeper.source.done(inHand.cursor());
        rig.assertRefused(ErrorCode.FENCED, "", sleeper.source.commit());
        assertThat(rig.lagOf(rig.show(team))).isEqualTo(rig.writtenAt.size());

        heir.resume();
        sleeper.resume();
        team.assertGetsEverythingOnceInOrder();
        assertThat(sleeper.source.streams()).hasSize(3);
    }

    @Test
    void aLaterChoiceTakesAStreamOnceItsHoldersSessionEndsAndThatCannotCommitIt() {
        Worker old = team.hireFor(0);
        rig.runFor(500);
        old.stall();
        rig.writeRound();
        Batch inHand = nextChanges(old.source);
        old.host.pause();
        Worker heir = team.hireFor(0);
        heir.stall();
        rig.runFor(7000);
        assertThat(rig.show(team).streams().get(0).worker()).isEqualTo(old.host.name());
        rig.runFor(4000);
        assertThat(rig.show(team).streams().get(0).worker()).isEqualTo(heir.host.name());

        old.source.done(inHand.cursor());
        CompletableFuture<Void> commit = old.source.commit();
        old.host.resume();
        rig.assertRefused(ErrorCode.FENCED, "no longer in group", commit);
        assertThat(rig.lagOf(rig.show(team))).isEqualTo(rig.writtenAt.size());
    }

    @Test
    void closingDoesNotCountTheBatchInHandAsDone() {
        Worker worker = team.hire();
        rig.runFor(500);
        worker.stall();
        rig.writeRound();
        nextChanges(worker.source);
        worker.leave();

        assertThat(rig.lagOf(rig.show(team))).isEqualTo(rig.writtenAt.size());
    }

    @Test
    void aCommitSurvivesAPowerCutOfEverything() {
        Worker worker = team.hire();
        rig.writeRound();
        rig.runFor(100);
        rig.world.await(worker.source.commit());
        worker.host.crash();
        List.of(0, 1, 2).forEach(node -> rig.host(node).crash());
        List.of(0, 1, 2).forEach(rig::start);
        team.hire();
        rig.writeRound();

        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aNewCoordinatorMovesNoStream() {
        List<Integer> lost = new ArrayList<>();
        team.hire(options -> options.onLost(lost::add));
        team.hire(options -> options.onLost(lost::add));
        rig.runFor(500);
        lost.clear();
        rig.writeFor(15_000);
        rig.host(rig.coordinatorOf(team)).kill();
        rig.runFor(15_000);

        team.assertGetsEverythingOnceInOrder();
        assertThat(lost).isEmpty();
    }

    @Test
    void aWorkerThatReadsUntilNowLeavesNothingBehind() {
        rig.writeRound();
        GroupWorker worker = rig.world.await(rig.client.joinAsync(
                GroupOptions.of("search", Rig.FEED).startingAt(Start.earliest()).untilNow()));
        List<String> keys = new ArrayList<>();
        rig.world.runUntil(() -> {
            Batch batch = worker.poll();
            if (batch != null) {
                batch.forEach(change -> keys.add(change.keyText()));
            }
            return worker.isFinished();
        });
        rig.world.await(worker.leave());

        assertThat(keys).containsExactlyInAnyOrderElementsOf(rig.written.keySet());
        assertThat(rig.lagOf(rig.show(team))).isZero();
    }

    @Test
    void aBusyWorkerSendsOneHeartbeatEveryFewSeconds() {
        team.hire();
        rig.runFor(1000);
        int[] syncs = {0};
        rig.world.network().intercept((from, to, envelope, forward) -> {
            syncs[0] += envelope.message() instanceof Sync ? 1 : 0;
            forward.accept(envelope, 0);
        });
        rig.writeFor(10_000);
        rig.runFor(10_000);

        assertThat(syncs[0]).isBetween(3, 5);
    }

    @Test
    void idleGroupsStopWritingCheckpoints() {
        team.hire();
        new Team(rig, "billing", true).hire();
        rig.writeRound();
        rig.runFor(20_000);
        long syncs = rig.host(0).disk().syncs();
        rig.runFor(20_000);

        assertThat(rig.host(0).disk().syncs()).isEqualTo(syncs);
    }

    private Batch nextChanges(GroupWorker worker) {
        Batch[] batch = {null};
        rig.world.runUntil(() -> (batch[0] != null && !batch[0].isEmpty())
                || ((batch[0] = worker.poll()) != null && !batch[0].isEmpty()));
        return batch[0];
    }
}
