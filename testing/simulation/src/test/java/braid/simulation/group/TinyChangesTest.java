package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.partition.PartitionLogs;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes of a few bytes in many partitions, whose index takes many times their size, on nodes with small heaps. */
class TinyChangesTest {
    private static final int HEAP = 16 << 20;
    private static final int ROUND = 2000;

    private final Rig rig = new Rig(1, 1);
    private int written;

    @BeforeEach
    void startSmall() {
        rig.world.await(rig.client.admin().createTable("tiny", 40_000));
        for (int node = 0; node < 3; node++) {
            rig.host(node).kill();
            rig.host(node).setHeapBytes(HEAP + node * (1L << 20));
        }
        IntStream.range(0, 3).forEach(rig::start);
        rig.world.await(rig.client.admin().awaitReady());
    }

    @Test
    void windowsEndByTheirIndexAndAtTheSameEntriesOnEveryReplica() {
        for (int round = 0; round < 50; round++) {
            writeRound();
            assertThat(rig.logsOn(0).stream()
                            .mapToLong(PartitionLogs::openIndexBytes)
                            .sum())
                    .isLessThan(HEAP / 8);
        }
        rig.host(1).kill();
        rig.host(1).setHeapBytes(1L << 30);
        rig.start(1);

        assertAllHaveTheSameWindows();
    }

    @Test
    void aReplicaWhoseDiskIsStalledDoesNotFillItsHeapAndCatchesUp() {
        rig.host(2).disk().setStalled(true);
        for (int round = 0; round < 100; round++) {
            writeRound();
            assertThat(rig.logsOn(2).stream()
                            .mapToLong(logs -> logs.waitingIndexBytes() + logs.openIndexBytes())
                            .sum())
                    .isLessThan(HEAP / 3);
        }
        rig.host(2).disk().setStalled(false);

        assertAllHaveTheSameWindows();
    }

    private void writeRound() {
        for (int i = 0; i < ROUND; i++) {
            var unused = rig.client.writer().put("tiny", Integer.toString(written++, 36), "");
        }
        rig.world.await(rig.client.writer().flush());
    }

    private void assertAllHaveTheSameWindows() {
        rig.runFor(20_000);
        assertThat(windowsOn(1)).isEqualTo(windowsOn(0)).isEqualTo(windowsOn(2));
        int[] read = {0};
        try (Reader reader = rig.world.await(rig.client.openReader(
                ReadOptions.feed("tiny").from(Start.earliest()).untilNow()))) {
            rig.world.runUntil(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    read[0] += batch.changes().size();
                }
                return reader.isFinished();
            });
        }
        assertThat(read[0]).isEqualTo(written);
    }

    private List<String> windowsOn(int node) {
        return rig.logsOn(node).stream()
                .map(logs -> logs.history().durable())
                .map(manifest -> manifest.openWindows() + " through " + manifest.through())
                .toList();
    }
}
