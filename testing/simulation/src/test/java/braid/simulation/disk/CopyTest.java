package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.BraidException;
import braid.shard.Command.Trim;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Replicas get the history that they lack, or have lost, from each other. */
class CopyTest {
    private static final String COPIED = "history_copied_bytes_total";

    private final ReplicaSet replicaSet = new ReplicaSet(Duration.ofDays(1), 0);

    @Test
    void anEmptyDiskIsRefilled() {
        replicaSet.write(50);
        replicaSet.host(2).crash();
        replicaSet.host(2).disk().wipe();
        replicaSet.start(2);
        replicaSet.awaitTrusted(2);

        assertThat(replicaSet.retainedChanges()).isEqualTo(200);
    }

    @Test
    void aReplicaThatFellBehindTakesOnlyWhatItLacks() {
        replicaSet.write(200);
        replicaSet.runFor(1);
        long stored = replicaSet.counter(2, "history_stored_bytes");
        replicaSet.host(2).crash();
        replicaSet.write(50);
        replicaSet.start(2);
        replicaSet.awaitTrusted(2);

        assertThat(replicaSet.retainedChanges()).isEqualTo(1000);
        assertThat(replicaSet.counter(2, COPIED)).isBetween(stored / 8, stored / 3);
    }

    @Test
    void aCopyThatPowerCutsInterruptGoesOnWhereItStopped() {
        replicaSet.write(200);
        replicaSet.host(2).crash();
        replicaSet.host(2).disk().wipe();
        replicaSet.start(2);
        for (int files = 5; files <= 40; files += 5) {
            int wanted = files;
            replicaSet.world.runUntil(() -> replicaSet.files(2).size() >= wanted);
            replicaSet.host(2).crashAfterDiskOperations(files % 7);
            replicaSet.world.runUntil(() -> !replicaSet.host(2).isUp());
            replicaSet.start(2);
        }
        replicaSet.awaitTrusted(2);

        assertThat(replicaSet.retainedChanges()).isEqualTo(800);
        assertThat(replicaSet.counter(2, COPIED)).isLessThan(replicaSet.counter(2, "history_stored_bytes") / 3);
    }

    @Test
    void aCopyGetsThereThoughItsSenderTrimsMeanwhile() {
        replicaSet.write(200);
        replicaSet.host(2).crash();
        replicaSet.host(2).disk().wipe();
        replicaSet.start(2);
        replicaSet.world.runUntil(() -> replicaSet.files(2).size() >= 3);
        replicaSet.host(2).disk().setStalled(true);
        var leader = replicaSet.shard(replicaSet.leader());
        replicaSet.world.await(leader.submit(
                new Trim(leader.logs().history().endedFiles().get(39).end())));
        replicaSet.runFor(1);
        replicaSet.host(2).disk().setStalled(false);
        replicaSet.awaitTrusted(2);
        replicaSet.write(2);
        replicaSet.runFor(1);

        assertThat(replicaSet.retainedChanges()).isEqualTo(808 - 40 * 16);
        assertThat(replicaSet.files(2)).isEqualTo(replicaSet.files(0));
    }

    @Test
    void aReplicaWhoseDiskIsFullOfTrimmedHistoryMakesRoomForTheNew() {
        replicaSet.write(100);
        replicaSet.host(2).crash();
        replicaSet.host(2).disk().fill(20_000);
        long old = replicaSet.shard(2).logs().lastStamp();
        replicaSet.write(60);
        replicaSet.world.await(replicaSet.shard(replicaSet.leader()).submit(new Trim(old)));
        replicaSet.runFor(1);
        replicaSet.start(2);
        replicaSet.awaitTrusted(2);

        assertThat(replicaSet.retainedChanges()).isEqualTo(240);
    }

    @Test
    void aReadThatMeetsDamageIsRefusedUntilTheRepair() throws IOException {
        replicaSet.write(30);
        replicaSet.host(1).disk().flipBit(replicaSet.files(1).get(2), 5000);

        assertThatThrownBy(() -> replicaSet.retained(1))
                .isInstanceOfSatisfying(
                        BraidException.class,
                        refusal -> assertThat(refusal.isRetryable()).isTrue());
        replicaSet.runFor(2);
        assertThat(replicaSet.retainedChanges()).isEqualTo(120);
        assertThat(replicaSet.counter(1, COPIED)).as("one window").isBetween(2_000L, 5_000L);
    }

    @Test
    void replicasThatAreAllDamagedInDifferentPlacesMendEachOtherUnread() throws IOException {
        replicaSet.write(30);
        for (int node : ReplicaSet.NODES) {
            replicaSet.host(node).disk().flipBit(replicaSet.files(node).get(2), 2000 + 4500 * node);
        }
        replicaSet.runFor(180);

        assertThat(replicaSet.retainedChanges()).isEqualTo(120);
        assertThat(ReplicaSet.NODES).allMatch(node -> replicaSet.counter(node, "history_damaged_shards") == 0);
    }

    @Test
    void aNodeThatLostItsHistoryButNotItsJournalServesAndSealsAgain() throws IOException {
        replicaSet.write(30);
        replicaSet.runFor(1);
        replicaSet.host(1).crash();
        replicaSet.files(1).forEach(replicaSet.host(1).disk()::delete);
        replicaSet.host(1).disk().syncFolder();
        replicaSet.start(1);
        replicaSet.write(10);
        replicaSet.runFor(5);

        assertThat(replicaSet.files(1)).isEqualTo(replicaSet.files(0));
        assertThat(replicaSet.retainedChanges()).isEqualTo(160);
    }
}
