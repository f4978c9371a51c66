package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.RaftMessage.Ack;
import braid.raft.RaftMessage.EraBegan;
import braid.raft.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a forced recovery does to the replicas that it was not made from. */
class OtherSurvivorTest {
    private final Cluster cluster = Cluster.of(3, 3);

    @Test
    void oneWhoseLogWasKeptIsNotCopiedAgain() {
        cluster.writeMany(200);
        cluster.wires.cut(A, B);
        cluster.write("order");
        List.of(A, B, C).forEach(cluster::crash);
        cluster.wires.heal();
        List.of(A, B).forEach(cluster::start);
        cluster.run(1_000);
        Ledger before = cluster.ledger(B);

        cluster.replicas(A).forceRecover(0, List.of(A, B), 0);
        cluster.await(() -> cluster.history(0).members().all().equals(List.of(A, B)));
        cluster.awaitAgreement();

        assertThat(cluster.ledger(B)).isSameAs(before);
        assertThat(before.restores).isZero();
        assertThat(cluster.history(0).contains("order")).isTrue();
    }

    @Test
    void oneThatHasMoreIsDiscarded() {
        cluster.write("order");
        cluster.run(200);
        long kept = cluster.history(0).size();
        cluster.isolate(C);
        cluster.write("given up");
        cluster.crash(A);
        cluster.crash(B);
        cluster.wires.heal();
        cluster.start(B);
        cluster.run(1_000);
        Ledger before = cluster.ledger(B);

        cluster.history(0).forgetAfter(kept);
        cluster.replicas(C).forceRecover(0, List.of(C, B), 0);
        cluster.await(() -> cluster.history(0).members().all().equals(List.of(C, B)));
        cluster.awaitAgreement();

        assertThat(before.removed).isTrue();
        assertThat(cluster.history(0).contains("given up")).isFalse();
    }

    @Test
    void twoThatWereKeptElectNobodyWithoutTheSurvivor() {
        // C has the whole log, but is absent in it, so the other two do not need its vote.
        cluster.crash(C);
        cluster.run(10_000);
        cluster.start(C);
        cluster.wires.sift(C, A, body -> body instanceof Ack ack && ack.trusted());
        cluster.await(() -> cluster.status(C).lastIndex() == cluster.status(A).lastIndex());
        assertThat(cluster.status(C).members().absent()).containsExactly(C);

        List.of(A, B).forEach(node -> cluster.wires.sift(C, node, body -> !(body instanceof EraBegan)));
        cluster.replicas(C).forceRecover(0, List.of(C), 0);
        cluster.run(5_000);

        assertThat(List.of(A, B)).allSatisfy(node -> {
            assertThat(cluster.status(node).lastIndex()).isPositive();
            assertThat(cluster.status(node).role()).isNotEqualTo(Role.LEADER);
        });
    }
}
