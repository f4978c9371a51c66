package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.raft.Budgets;
import braid.raft.RaftLog;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk that takes nothing must not fill the heap of its node, nor of its leaders'. */
class LogMemoryTest {
    private final Cluster cluster = new Cluster(1, 3);

    @Test
    void aFollowerWhoseCheckpointsDoNotGetDoneStopsTakingEntriesUntilTheyDo() {
        int heapBytes = 400_000;
        cluster.host(C).setHeapBytes(heapBytes);
        cluster.checkpointEvery = Integer.MAX_VALUE;
        cluster.found(3);

        writeFor(1_000, 5_000);
        assertThat(cluster.status(A).commitIndex()).isGreaterThan(900);
        assertThat(cluster.status(C).lastIndex() * 1_000).isLessThan(heapBytes / 4);

        // Another replica's checkpoint takes the place of its log.
        cluster.checkpointEvery = 50;
        writeFor(1_000, 1_000);
        cluster.awaitAgreement();
    }

    @ParameterizedTest
    @CsvSource({"40000, false", "4000000, true"})
    void aLeaderKeepsLogForAStuckFollowerOnlyAsFarAsItsHeapAllows(long heapBytes, boolean kept) {
        cluster.host(A).setHeapBytes(heapBytes);
        cluster.found(3);

        cluster.host(C).disk().setStalled(true);
        writeFor(100, 1_250);
        cluster.host(C).disk().setStalled(false);
        cluster.awaitAgreement();

        assertThat(cluster.ledger(C).restores == 0).as("caught up from the log").isEqualTo(kept);
    }

    @Test
    void theLogThatIsKeptJustInCaseFitsTheHeapToo() {
        int heapBytes = 400_000;
        cluster.budgets = new Budgets(2 << 10, 1 << 20);
        IntStream.range(0, 3).forEach(node -> cluster.host(node).setHeapBytes(heapBytes));
        cluster.found(3);

        writeFor(1_000, 5_000);
        cluster.awaitAgreement();
        cluster.run(1_000);

        for (int node = 0; node < 3; node++) {
            RaftLog log = ((HostedReplica) cluster.ledger(node).replica).raft().log();
            assertThat(log.bytesBeforeCheckpoint()).isBetween(heapBytes / 10L, heapBytes / 4L);
            assertThat(cluster.ledger(node).restores).isZero();
        }
    }

    private void writeFor(int entryBytes, long millis) {
        Loop.Timer load = cluster.keepWriting(entryBytes, 5_000);
        cluster.run(millis);
        load.cancel();
    }
}
