package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.Role;
import braid.wire.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk of C saves nothing, though its node answers. The other two must not come to depend on it. */
class StuckVoterTest {
    private final Cluster cluster = Cluster.of(3, 3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serviceReturnsWithTheOtherFollowerAfterALongPause(boolean stallHasShown) {
        cluster.host(C).disk().setStalled(true);
        if (stallHasShown) {
            cluster.writeMany(5);
        }

        cluster.host(B).pause();
        cluster.run(8_000);
        cluster.host(B).resume();

        cluster.write("afterwards");
        assertThat(cluster.status(A).members().absent()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serviceReturnsWithALeaderThatHasCrashed(boolean onAnEmptyDisk) {
        cluster.host(C).disk().setStalled(true);
        cluster.writeMany(5);

        cluster.kill(A);
        cluster.run(3_000);
        if (onAnEmptyDisk) {
            cluster.restartEmpty(A, false);
        } else {
            cluster.start(A);
        }

        cluster.write("afterwards");
        assertThat(cluster.status(A).trusted()).isTrue();
    }

    @Test
    void anEntryThatIsOnlyInItsMemoryStopsNoElection() {
        cluster.host(C).disk().setStalled(true);
        cluster.writeMany(5);
        cluster.host(A).disk().setStalled(true);
        cluster.wires.cut(A, B);
        cluster.ledger(A).propose(Bytes.utf8("never saved"));
        cluster.await(() -> cluster.status(C).lastIndex() > cluster.status(B).lastIndex());

        cluster.crash(A);
        cluster.host(A).disk().setStalled(false);
        cluster.wires.heal();
        cluster.start(A);

        cluster.write("afterwards");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitThatIsOnlyOnItsDiskReachesTheOthers(boolean stallHasShown) {
        leaveACommitOnlyOnTheStuckDisk(stallHasShown);

        cluster.write("afterwards");
        cluster.await(() ->
                cluster.status(A).role() == Role.LEADER || cluster.status(B).role() == Role.LEADER);
        cluster.write("under another leader");

        cluster.host(C).disk().setStalled(false);
        cluster.awaitAgreement();
    }

    @Test
    void itDoesNotLeadAgainInATermThatItHasForgotten() {
        leaveACommitOnlyOnTheStuckDisk(true);
        cluster.await(() -> cluster.status(C).role() == Role.LEADER);
        long forgotten = cluster.status(C).term();

        cluster.crash(C);
        cluster.host(C).disk().setStalled(false);
        cluster.start(C);

        cluster.write("afterwards");
        cluster.awaitAgreement();
        assertThat(cluster.status(C).term()).isGreaterThan(forgotten);
    }

    @Test
    void itsOwnUnsavedVoteMakesNoMajority() {
        cluster.isolate(B);
        cluster.write("on A and C");
        cluster.host(C).disk().setStalled(true);

        cluster.kill(A);
        cluster.wires.heal();
        cluster.run(10_000);
        assertThat(cluster.replicas(C).electionsWon()).isZero();

        cluster.host(C).disk().setStalled(false);
        cluster.write("afterwards");
    }

    @Test
    void itsUnsavedVoteMakesNoMajority() {
        cluster.host(C).disk().setStalled(true);
        cluster.writeMany(5);

        cluster.kill(A);
        cluster.run(10_000);

        assertThat(cluster.replicas(B).electionsWon()).isZero();
    }

    @Test
    void aLeaderThatHasHandedOverIsTrustedAgainAfterItsRestart() {
        cluster.host(C).disk().setStalled(true);
        cluster.writeMany(5);
        cluster.lead(B);

        cluster.kill(A);
        cluster.start(A);

        cluster.write("afterwards");
        assertThat(cluster.status(A).trusted()).isTrue();
    }

    private void leaveACommitOnlyOnTheStuckDisk(boolean stallHasShown) {
        cluster.isolate(B);
        cluster.write("on A and C");
        cluster.host(C).disk().setStalled(true);
        if (stallHasShown) {
            cluster.ledger(A).propose(Bytes.utf8("never saved by C"));
            cluster.run(2_000);
        }
        cluster.restartEmpty(A, false);
        cluster.wires.heal();
    }
}
