package braid.replication;

import static braid.replication.Cluster.A;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages take longer than a replica waits between two trials. */
class LongWayElectionTest {
    /** It takes a round trip each to meet again, for the trial, for the vote and for the first commit, and three for a split vote. */
    @ParameterizedTest
    @ValueSource(ints = {100, 160, 220, 280})
    void threeVotersThatHaveLostEachOtherElectALeaderInAFewRoundTrips(int oneWayMillis) {
        for (int seed = 0; seed < 20; seed++) {
            Cluster cluster = new Cluster(seed, 3).found(3);
            cluster.wires.delayMicros = oneWayMillis * 1_000L;
            cluster.run(2_000);
            cluster.nodesUp()
                    .forEach(one -> cluster.nodesUp().stream()
                            .filter(other -> !other.equals(one))
                            .forEach(other -> cluster.reportLost(one, other)));
            cluster.await(() -> !cluster.ledger(A).leads());

            assertThat(cluster.millisUntil(() -> cluster.leader(0) != null))
                    .as("seed %d", seed)
                    .isLessThan(7 * 2L * oneWayMillis + 300);
        }
    }
}
