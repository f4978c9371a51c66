package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Disk;
import braid.testing.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that gets in the way of its own repair. */
class MendingTest {
    /** The last file is open, and has three windows. */
    private static final int WINDOWS = 31;

    private final ReplicaSet replicaSet = new ReplicaSet(Duration.ofDays(1), 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicasThatCannotFollowTheirOpenFileToItsEndMendEachOther(boolean thirdIsEmpty) throws IOException {
        writeAndStop();
        String open = lastFile();
        disk(0).flipBit(open, 3); // The header.
        cutShort(1, open, 100);
        if (thirdIsEmpty) {
            disk(2).wipe();
        } else {
            cutShort(2, open, 6_000);
        }
        ReplicaSet.NODES.forEach(replicaSet::start);
        replicaSet.runFor(20);

        assertThat(replicaSet.retainedChanges()).isEqualTo(4 * WINDOWS);
    }

    @Test
    void replicasThatHaveAllLostAFilesEndingMendEachOther() throws IOException {
        writeAndStop();
        for (int node : ReplicaSet.NODES) {
            cutShort(node, replicaSet.files(node).get(2), 10);
        }
        ReplicaSet.NODES.forEach(replicaSet::start);
        replicaSet.runFor(20);

        assertThat(replicaSet.retainedChanges()).isEqualTo(4 * WINDOWS);
    }

    @Test
    void damageThatWasFoundOutlastsAPowerCut() throws IOException {
        replicaSet.write(WINDOWS);
        replicaSet.runFor(1);
        replicaSet.world.network().isolate("n1");
        disk(1).flipBit(replicaSet.files(1).get(2), 5_000);
        replicaSet.runFor(50);
        assertThat(replicaSet.counter(1, "history_damaged_shards")).isOne();

        replicaSet.host(1).crash();
        replicaSet.start(1);
        replicaSet.runFor(3);
        assertThat(replicaSet.shard(1).logs().history().isWhole()).isFalse();

        replicaSet.world.network().heal();
        replicaSet.runFor(10);
        assertThat(replicaSet.retainedChanges()).isEqualTo(4 * WINDOWS);
        assertThat(disk(1).list("repairing.")).isEmpty();
    }

    @Test
    void aRepairWhoseSyncFailedIsMadeAgain() throws IOException {
        replicaSet.write(WINDOWS);
        replicaSet.runFor(1);
        disk(1).flipBit(replicaSet.files(1).get(2), 5_000);
        replicaSet.host(1).onFailure(stopped -> {});
        replicaSet.world.runUntil(() -> replicaSet.counter(1, "history_copied_bytes_total") > 0);
        disk(1).failNextSync();
        replicaSet.world.runUntil(() -> !replicaSet.host(1).isUp());
        replicaSet.start(1);
        replicaSet.runFor(5);

        replicaSet.host(1).crash();
        replicaSet.start(1);
        replicaSet.awaitTrusted(1);
        assertThat(replicaSet.retainedChanges()).isEqualTo(4 * WINDOWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal-", "history.", "catalog", "clock"})
    void aNodeWithUnreadablePagesStartsAndIsRepaired(String prefix) throws IOException {
        writeAndStop();
        List<String> names = disk(1).list(prefix);
        assertThat(names).isNotEmpty();
        for (String name : names) {
            disk(1).makeUnreadable(name, 0);
        }
        ReplicaSet.NODES.forEach(replicaSet::start);
        replicaSet.runFor(60);
        replicaSet.write(5);
        replicaSet.awaitTrusted(1);
        replicaSet.runFor(60);

        assertThat(replicaSet.retainedChanges()).isEqualTo(4 * (WINDOWS + 5));
    }

    private void writeAndStop() {
        replicaSet.write(WINDOWS);
        replicaSet.runFor(3);
        ReplicaSet.NODES.forEach(node -> replicaSet.host(node).crash());
    }

    private String lastFile() {
        List<String> files = replicaSet.files(0);
        return files.get(files.size() - 1);
    }

    private void cutShort(int node, String name, int bytes) throws IOException {
        try (Disk.File file = disk(node).open(name)) {
            file.truncate(file.size() - bytes);
            file.sync();
        }
    }

    private SimDisk disk(int node) {
        return replicaSet.host(node).disk();
    }
}
