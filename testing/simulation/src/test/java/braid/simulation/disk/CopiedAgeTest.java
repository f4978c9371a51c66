package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopiedAgeTest {
    private final ReplicaSet replicaSet = new ReplicaSet(Duration.ofSeconds(80), 0);

    @Test
    void rebuildingEveryReplicaDoesNotMakeHistoryLastLonger() {
        replicaSet.write(50);
        replicaSet.runFor(50);
        ReplicaSet.NODES.forEach(this::rebuild);
        assertThat(replicaSet.retainedChanges()).isEqualTo(200);

        replicaSet.runFor(45);

        assertThat(ReplicaSet.NODES).allMatch(node -> replicaSet.files(node).isEmpty());
    }

    @Test
    void rebuildingOneReplicaWhileAnotherIsDownDoesNotMakeHistoryLastLonger() {
        replicaSet.write(50);
        replicaSet.runFor(50);
        int leader = replicaSet.leader();
        int emptied = (leader + 1) % 3;
        replicaSet.host((leader + 2) % 3).crash();
        replicaSet.runFor(12);

        rebuild(emptied);
        replicaSet.runFor(35);

        assertThat(replicaSet.files(leader)).isEmpty();
        assertThat(replicaSet.files(emptied)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneClockThatLeapsAheadDoesNotAgeTheCopies(int wrong) {
        replicaSet.write(50);
        replicaSet.runFor(15);
        replicaSet.host(wrong).setClockOffset(Duration.ofDays(365));
        ReplicaSet.NODES.stream().filter(node -> node != wrong).forEach(this::rebuild);

        replicaSet.runFor(20);

        assertThat(replicaSet.retainedChanges()).isEqualTo(200);
    }

    private void rebuild(int node) {
        replicaSet.host(node).crash();
        replicaSet.host(node).disk().wipe();
        replicaSet.runFor(2);
        replicaSet.start(node);
        replicaSet.runFor(2);
        replicaSet.awaitTrusted(node);
    }
}
