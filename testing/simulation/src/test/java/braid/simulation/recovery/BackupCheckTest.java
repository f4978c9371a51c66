package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.loss.BackupCheck;
import braid.simulation.ForcedRecovery;
import braid.simulation.Restorer;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator puts the backup in place on node 0 only, and then names all three folders. */
final class BackupCheckTest extends Story {
    @Test
    void twoNewerFoldersBesideOneSnapshotBringNothingBack() throws IOException {
        start(3, 2, 20, 1);
        pass(1);
        SimDisk.Image snapshot = node(0).host.disk().copy();
        Instant taken = now();
        put("given up");

        assertOnlyTheBackupIsRestored(snapshot, taken);
    }

    @Test
    void twoNewerFoldersBesideTheBackupOfANodeThatTheyRecordAsAbsentBringNothingBack() throws IOException {
        start(3, 2, 20, 1);
        pass(1);
        SimDisk.Image backup = backUp().get(0);
        Instant taken = now();
        put("given up");
        node(0).host.kill();
        pass(15);

        assertOnlyTheBackupIsRestored(backup, taken);
    }

    @Test
    void aBackupFromAfterAllClocksWentBackIsDatedByTheClocks() throws IOException {
        start(3, 2, 20, 1);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofDays(2)));
        put("ahead");
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ZERO));
        pass(60);
        put("in the backup");
        List<SimDisk.Image> backup = backUp();

        assertThat(refusedAmong(backup, now())).isEmpty();
        assertThat(refusedAmong(backup, now().minusSeconds(40))).containsExactly(0, 1, 2);
    }

    @Test
    void aSnapshotAmidWritesIsAcceptedWithItsExactTime() throws IOException {
        start(3, 2, 20, 1);
        var writer = cluster.client(cluster.newHost("application")).writer();
        for (int i = 0; i < 300; i++) {
            if (i % 37 == 0) {
                var unused = writer.put("orders", keyIn(0), "in the backup");
            }
            world.runFor(Duration.ofMillis(1));
            List<SimDisk.Image> snapshot = List.of(leaderOf(0).host.disk().copy());

            assertThat(refusedAmong(snapshot, now())).isEmpty();
        }
    }

    /** The operator gives the refused nodes empty folders, and recovers from the one backup. */
    private void assertOnlyTheBackupIsRestored(SimDisk.Image backup, Instant taken) throws IOException {
        cluster.nodes.forEach(node -> node.host.kill());
        List<SimDisk.Image> folders =
                List.of(backup, node(1).host.disk().copy(), node(2).host.disk().copy());

        assertThat(refusedAmong(folders, taken)).containsExactly(1, 2);

        node(0).host.disk().copyIn(Restorer.named(world, folders).get(0));
        List.of(1, 2).forEach(node -> node(node).host.disk().wipe());
        cluster.nodes.forEach(SimNode::restart);
        pass(5);
        world.await(
                ForcedRecovery.ofAll(cluster.client(cluster.newHost("admin")).admin()));
        awaitHealth();
        assertThat(read(ReadOptions.feed("orders").from(Start.earliest()).untilNow()))
                .isEmpty();
    }

    private List<Integer> refusedAmong(List<SimDisk.Image> folders, Instant taken) throws IOException {
        SimDisk disk = cluster.newHost("restorer").disk();
        List<Integer> refused = new ArrayList<>();
        for (int node = 0; node < folders.size(); node++) {
            disk.restore(folders.get(node));
            try {
                BackupCheck.requireTakenBy(disk, taken);
            } catch (BraidException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.CONFLICT);
                refused.add(node);
            }
        }
        return refused;
    }

    private void put(String value) {
        world.await(cluster.client(cluster.newHost("application")).writer().put("orders", keyIn(0), value));
        pass(1);
    }

    private Instant now() {
        return Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000);
    }
}
