package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.shard.Registers.Put;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullJournalTest {
    /** An update that expects it takes room in the log, and none in later checkpoints. */
    private static final long WRONG_STAMP = 1;

    private final ReplicaSet replicaSet = new ReplicaSet(Duration.ofSeconds(80), 0);

    @Test
    void retentionMakesRoomThoughNoJournalHasRoomForItsEntry() {
        replicaSet.write(200);
        replicaSet.runFor(1);
        ReplicaSet.NODES.forEach(node -> replicaSet.host(node).disk().fill(0));
        var tooLarge = replicaSet
                .shard(replicaSet.leader())
                .update(List.of(new Put("key", WRONG_STAMP, Bytes.of(new byte[200_000]))));
        replicaSet.runFor(70);
        assertThat(tooLarge).isNotDone();
        assertThat(replicaSet.retainedChanges()).isEqualTo(800);

        replicaSet.runFor(25);
        replicaSet.write(5);
        replicaSet.runFor(1);

        assertThat(tooLarge).isDone();
        assertThat(replicaSet.retainedChanges()).isEqualTo(20);
    }
}
