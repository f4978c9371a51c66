package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.RaftMessage.Ack;
import braid.raft.RaftMessage.Append;
import braid.wire.Bytes;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What follower B commits by itself. The leader A gets no acks, so it commits nothing. */
class FollowerCommitTest {
    @Test
    void itCommitsWhatItAndTheLeaderHaveSavedAndThatOutlastsTheLeadersDisk() {
        Cluster cluster = withoutAcks(3);

        long index = propose(cluster);

        assertThat(cluster.ledger(B).applied).isEqualTo(index);
        assertThat(cluster.ledger(A).applied).isLessThan(index);
        cluster.restartEmpty(A, false);
        cluster.wires.heal();
        cluster.write("next");
        cluster.awaitAgreement();
        assertThat(cluster.history(0).contains("order")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void itWaitsForBothDisks(int stalled) {
        Cluster cluster = withoutAcks(3);
        cluster.host(stalled).disk().setStalled(true);

        long index = propose(cluster);

        assertThat(cluster.ledger(B).applied).isLessThan(index);
        cluster.host(stalled).disk().setStalled(false);
        assertThat(cluster.millisUntil(() -> cluster.ledger(B).applied == index))
                .isLessThan(10);
    }

    @Test
    void twoOfFiveCommitNothing() {
        Cluster cluster = withoutAcks(5);

        assertThat(propose(cluster)).isGreaterThan(cluster.ledger(B).applied);
    }

    @Test
    void norDoesAnAbsentVoter() {
        Cluster cluster = Cluster.of(3, 3);
        cluster.ledger(B).replica.wantPromptCommits(true);
        cluster.isolate(B);
        cluster.run(7_000);
        assertThat(cluster.history(0).members().absent()).containsExactly(B);
        cluster.wires.heal();
        cluster.host(C).disk().setStalled(true);

        long index = propose(cluster);
        cluster.await(() -> cluster.status(B).lastIndex() >= index);
        cluster.run(40);

        assertThat(cluster.ledger(B).applied).isLessThan(index);
    }

    @Test
    void withASlowDiskItHearsAtOnceWhatTheOthersHaveCommitted() {
        Cluster cluster = Cluster.of(3, 3);
        cluster.ledger(C).replica.wantPromptCommits(true);
        cluster.run(100);
        cluster.host(C).disk().setStalled(true);

        long index = cluster.ledger(A).propose(Bytes.utf8("order"));

        assertThat(cluster.millisUntil(() -> cluster.ledger(C).applied == index))
                .isLessThan(10);
    }

    private static Cluster withoutAcks(int voters) {
        Cluster cluster = Cluster.of(voters, voters);
        cluster.ledger(B).replica.wantPromptCommits(true);
        cluster.run(100);
        cluster.wires.sift(B, A, Ack.class::isInstance);
        IntStream.range(C, voters).forEach(node -> cluster.wires.sift(A, node, Append.class::isInstance));
        return cluster;
    }

    private static long propose(Cluster cluster) {
        long index = cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.run(40);
        return index;
    }
}
