package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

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

    @Test
    void aCommitThatIsOnlyOnItsDiskIsWaitedFor() {
        cluster.isolate(B);
        cluster.write("on A and C");
        cluster.host(C).disk().setStalled(true);

        cluster.restartEmpty(A, false);
        cluster.wires.heal();
        cluster.run(10_000);
        assertThat(cluster.leader(0)).isNull();

        cluster.host(C).disk().setStalled(false);
        cluster.awaitAgreement();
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
}
