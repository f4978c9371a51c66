package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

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
