package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import braid.wire.Bytes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A and C do not reach each other, and B reaches both. */
class BadLinkTest {
    private final Cluster cluster = Cluster.of(3, 3);

    @BeforeEach
    void cutTheLink() {
        cluster.wires.cut(A, C);
        cluster.run(8_000);
        cluster.writeMany(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theMiddleRestartsWhileOnlyTheLeaderHasAnEntry(boolean onAnEmptyDisk) {
        cluster.kill(B);
        cluster.ledger(A).propose(Bytes.utf8("only on A"));
        cluster.run(1_000);

        if (onAnEmptyDisk) {
            cluster.restartEmpty(B, false);
        } else {
            cluster.start(B);
        }

        cluster.write("afterwards");
        assertThat(cluster.status(B).trusted()).isTrue();
    }

    @Test
    void allThreeRestart() {
        cluster.kill(B);
        cluster.ledger(A).propose(Bytes.utf8("only on A"));
        cluster.run(1_000);
        cluster.kill(A);
        cluster.kill(C);

        cluster.start(A);
        cluster.start(B);
        cluster.start(C);

        cluster.write("afterwards");
        assertThat(cluster.leader(0)).isSameAs(cluster.ledger(A));
    }

    @Test
    void theFarEndDisturbsNoWorkingLeader() {
        long term = cluster.status(A).term();

        cluster.kill(C);
        cluster.start(C);
        cluster.run(10_000);

        assertThat(cluster.ledger(A).leads()).isTrue();
        assertThat(cluster.status(A).term()).isEqualTo(term);
    }
}
