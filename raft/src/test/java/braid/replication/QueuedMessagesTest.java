package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ordinary messages between all nodes queue for 2 s. */
class QueuedMessagesTest {
    private final Cluster cluster = Cluster.of(3, 3);
    private long term;

    @BeforeEach
    void jamAllLinks() {
        cluster.writeMany(10);
        cluster.run(1_000);
        term = cluster.status(A).term();
        for (int from : List.of(A, B, C)) {
            List.of(A, B, C).forEach(to -> cluster.wires.jam(from, to, 2_000_000));
        }
    }

    @Test
    void theLeaderIsNeverLost() {
        for (int i = 0; i < 50; i++) {
            cluster.run(100);
            assertThat(cluster.status(B).leader()).isEqualTo(A);
        }

        cluster.write("slowly");
        assertThat(cluster.status(A).term()).isEqualTo(term);
    }

    @Test
    void aDeadLeaderIsReplacedByOneElectionThatWaitsForNoQueue() {
        cluster.kill(A);

        cluster.run(1_200);
        assertThat(cluster.status(C).leader()).isEqualTo(B);

        cluster.write("slowly");
        assertThat(cluster.status(B).term()).isEqualTo(term + 1);
    }
}
