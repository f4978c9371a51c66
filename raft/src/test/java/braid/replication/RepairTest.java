package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static braid.replication.Cluster.D;
import static braid.replication.Cluster.E;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.host.Loop;
import braid.model.BraidException;
import braid.raft.Members;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Catching up, changing members, and the operator's override. */
class RepairTest {
    private final Cluster cluster = Cluster.of(5, 3);

    @Test
    void aShortAbsenceIsMadeUpFromTheLog() {
        cluster.kill(C);
        cluster.writeMany(60);
        cluster.start(C);
        cluster.awaitAgreement();

        assertThat(cluster.ledger(C).restores).isZero();
    }

    @Test
    void oneCheckpointIsEnoughUnderLoadEvenIfLargeAndSlowToFetch() {
        cluster.kill(C);
        cluster.writeMany(300);
        cluster.checkpointBytes = 3 << 20;
        cluster.writeMany(50);
        cluster.fetchMicros = 1_000_000; // The leader takes four more checkpoints meanwhile.
        cluster.keepWriting(100, 5_000);
        cluster.start(C);
        cluster.await(() -> cluster.ledger(C).serves());

        assertThat(cluster.ledger(C).restores).isOne();
    }

    @Test
    void aFailedFetchIsTriedAgain() {
        cluster.writeMany(300);
        cluster.fetchFailureChance = 1;
        cluster.restartEmpty(C, false);
        cluster.run(2_000);
        assertThat(cluster.status(C).trusted()).isFalse();

        cluster.fetchFailureChance = 0;
        cluster.awaitAgreement();
    }

    @Test
    void aLeaderBringsBackAWipedReplicaWithoutTheCatalog() {
        cluster.writeMany(300);
        cluster.crash(C);
        cluster.host(C).disk().wipe();
        cluster.start(C);

        cluster.awaitAgreement();
    }

    @Test
    void fullDisksCommitNothingThatTheyCannotKeep() {
        List<Integer> nodes = List.of(A, B, C);
        cluster.checkpointEvery = Integer.MAX_VALUE;
        nodes.forEach(node -> cluster.host(node).disk().fill(0));
        Loop.Timer load = cluster.keepWriting(1_000, 2_000);
        cluster.run(3_000);
        assertThat(nodes).allMatch(node -> cluster.replicas(node).isDiskFull());
        long committed = cluster.history(0).size();
        cluster.run(1_000);
        assertThat(cluster.history(0).size()).isEqualTo(committed);

        load.cancel();
        nodes.forEach(cluster::crash);
        nodes.forEach(cluster::start);
        cluster.run(1_000);
        nodes.forEach(node -> cluster.host(node).disk().makeRoom());
        cluster.write("afterwards");
        cluster.awaitAgreement();
    }

    @Test
    void aDeadVoterIsReplacedWithoutAnElection() {
        long term = cluster.status(A).term();
        cluster.writeMany(300);
        cluster.kill(C);
        cluster.moveTo(A, B, D);
        cluster.awaitAgreement();

        assertThat(cluster.status(A).term()).isEqualTo(term);
    }

    @Test
    void oneCallMovesAShardAwayFromItsLeader() {
        cluster.keepWriting(100, 5_000);
        cluster.replicas(A).changeMembers(0, List.of(E, D, C));
        cluster.await(() -> cluster.history(0).members().equals(Members.of(List.of(E, D, C))));
        cluster.run(100);

        assertThat(cluster.status(A).inTouch()).isFalse();
        assertThat(cluster.status(B).inTouch()).isFalse();
    }

    @Test
    void aMoveThatWaitsForOneNewcomerStillOutlivesADeathAndARestart() {
        cluster.host(E).disk().setStalled(true);
        cluster.replicas(A).changeMembers(0, List.of(E, D, C));
        cluster.await(() -> cluster.status(D) != null && cluster.status(D).trusted());
        cluster.run(1_000);

        cluster.kill(A);
        cluster.run(15_000);
        cluster.kill(B);
        cluster.start(B);

        cluster.write("afterwards");
    }

    @Test
    void statusSaysWhichNodeIsSafeToStopAndWhichAStuckShardWaitsFor() {
        assertThat(List.of(A, B, C)).allMatch(cluster.status(A)::survivesLossOf);
        cluster.kill(C);
        cluster.run(100);
        assertThat(List.of(A, B, C, D))
                .filteredOn(cluster.status(A)::survivesLossOf)
                .containsExactly(C, D);

        cluster.kill(B);
        cluster.start(B);
        cluster.run(3_000);

        assertThat(cluster.leader(0)).isNull();
        assertThat(cluster.status(B).waitingFor()).containsExactly(C);
        assertThat(cluster.status(A).waitingFor()).containsExactly(C);
    }

    @Test
    void aForcedRecoveryOverrulesVotersThatWentOnWithoutIt() {
        cluster.write("kept");
        cluster.awaitAgreement();
        cluster.isolate(C);
        cluster.writeMany(300);
        cluster.run(1_000);
        cluster.history(0).forgetAfter(cluster.status(C).lastIndex());

        cluster.replicas(C).forceRecover(0, List.of(C, A, B), 0);
        cluster.await(cluster.ledger(C)::leads);
        cluster.write("alone");
        long term = cluster.status(C).term();
        cluster.wires.heal();
        cluster.await(() -> cluster.history(0).members().equals(Members.of(List.of(C, A, B))));
        cluster.awaitAgreement();

        assertThat(cluster.history(0).contains("kept")).isTrue();
        assertThat(cluster.history(0).contains("alone")).isTrue();
        assertThat(cluster.status(C).term()).isEqualTo(term);
    }

    @Test
    void votersLeftOutOfAForcedRecoveryStopServingOnFirstContact() {
        cluster.isolate(C);
        cluster.run(1_000);
        cluster.replicas(C).forceRecover(0, List.of(C), 0);
        cluster.run(100);
        cluster.wires.heal();
        cluster.run(2_000);

        assertThat(cluster.ledger(A).serves()).isFalse();
        assertThat(cluster.ledger(B).serves()).isFalse();
        assertThat(cluster.ledger(C).leads()).isTrue();
    }

    @Test
    void badCommandsAreRefused() {
        assertThatThrownBy(() -> cluster.replicas(A).changeMembers(0, List.of(A, A)))
                .isInstanceOf(BraidException.class)
                .hasMessageContaining("each named once");
        assertThatThrownBy(() -> cluster.replicas(D).forceRecover(0, List.of(D), 0))
                .isInstanceOf(BraidException.class)
                .hasMessageContaining("no replica of shard 0");
    }
}
