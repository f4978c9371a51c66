package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static braid.replication.Cluster.D;
import static braid.replication.Cluster.E;
import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.Members;
import braid.raft.RaftMessage.Append;
import braid.raft.Role;
import braid.testing.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A and B were once a shard's only two voters. B has left since, and is made anew to join again, just as A returns on a
 * disk from that time. The two must not take themselves for the whole shard.
 */
class RejoiningReplicaTest {
    private final Cluster cluster = Cluster.of(5, 3);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itElectsNoOldDiskThatIsTheOnlyOneToAnswer(boolean keepsTombstone) {
        cluster.moveTo(A, B);
        cluster.replicas(C).remove(0);

        leaveAndRejoin(keepsTombstone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itElectsNoOldDiskThoughAVoterAnswersThatHasBeenCutOffSinceThatDisksTime(boolean keepsTombstone) {
        cluster.isolate(C);
        cluster.await(() ->
                cluster.history(0).members().equals(new Members(List.of(A, B, C), List.of(), List.of(C), List.of())));

        leaveAndRejoin(keepsTombstone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itElectsNoOldDiskThoughItHasCopiedTheLogUpToThatDisksTime(boolean keepsTombstone) {
        cluster.moveTo(A, B);
        cluster.replicas(C).remove(0);
        cluster.writeMany(cluster.checkpointEvery * 2);
        SimDisk.Image oldDisk = leave(keepsTombstone);
        inviteAsFarAsTheCheckpoint(B, List.of(A, B, D));

        cutFromTheOthers();
        cluster.restartOn(A, oldDisk);
        cluster.crash(B);
        cluster.start(B);

        expectNoLoss();
    }

    @Test
    void aVoterOnADiskFromWhenItWasJoiningWaitsForNoFormerMember() {
        cluster.writeMany(cluster.checkpointEvery * 2);
        cluster.crash(C);
        inviteAsFarAsTheCheckpoint(D, List.of(A, B, D));
        SimDisk.Image oldDisk = cluster.host(D).disk().copy();
        cluster.wires.heal();
        cluster.moveTo(A, B, D);

        List.of(A, B).forEach(cluster::crash);
        cluster.restartOn(D, oldDisk);
        List.of(A, B).forEach(cluster::start);
        cluster.replicas(D).ensure(0, cluster.history(0).members(), false);

        cluster.write("afterwards");
        cluster.awaitAgreement();
    }

    private void inviteAsFarAsTheCheckpoint(int node, List<Integer> voters) {
        cluster.wires.sift(
                A,
                node,
                body -> body instanceof Append append && !append.entries().isEmpty());
        cluster.replicas(node).ensure(0, cluster.history(0).members(), false);
        cluster.replicas(A).changeMembers(0, voters);
        cluster.await(() -> cluster.ledger(node) != null && cluster.ledger(node).restores > 0);
        cluster.run(100);
    }

    private void leaveAndRejoin(boolean keepsTombstone) {
        SimDisk.Image oldDisk = leave(keepsTombstone);

        cutFromTheOthers();
        cluster.restartOn(A, oldDisk);
        cluster.replicas(B).ensure(0, cluster.history(0).members(), false);

        expectNoLoss();
    }

    /** Returns A's disk from before B left. */
    private SimDisk.Image leave(boolean keepsTombstone) {
        cluster.run(100);
        SimDisk.Image oldDisk = cluster.host(A).disk().copy();
        cluster.moveTo(A, D, E);
        cluster.replicas(B).remove(0);
        cluster.write("order");
        cluster.run(100);
        if (!keepsTombstone) {
            cluster.crash(B);
            cluster.host(B).disk().wipe();
            cluster.start(B);
        }
        return oldDisk;
    }

    private void cutFromTheOthers() {
        cluster.wires.heal();
        for (int node : List.of(A, B, C)) {
            cluster.wires.cut(node, D);
            cluster.wires.cut(node, E);
        }
    }

    private void expectNoLoss() {
        cluster.run(5_000);
        assertThat(cluster.status(A).role()).isNotEqualTo(Role.LEADER);
        cluster.wires.heal();
        cluster.moveTo(A, B, D);
        cluster.write("afterwards");
        cluster.awaitAgreement();
        assertThat(cluster.history(0).contains("order")).isTrue();
    }
}
