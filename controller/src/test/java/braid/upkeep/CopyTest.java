package braid.upkeep;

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

    private final Cell cell = new Cell(Duration.ofDays(1), 0);

    @Test
    void anEmptyDiskIsRefilled() {
        cell.write(50);
        cell.host(2).crash();
        cell.host(2).disk().wipe();
        cell.start(2);
        cell.awaitTrusted(2);

        assertThat(cell.retainedChanges()).isEqualTo(200);
    }

    @Test
    void aReplicaThatFellBehindTakesOnlyWhatItLacks() {
        cell.write(200);
        cell.runFor(1);
        long stored = cell.counter(2, "history_stored_bytes");
        cell.host(2).crash();
        cell.write(50);
        cell.start(2);
        cell.awaitTrusted(2);

        assertThat(cell.retainedChanges()).isEqualTo(1000);
        assertThat(cell.counter(2, COPIED)).isBetween(stored / 8, stored / 3);
    }

    @Test
    void aCopyThatPowerCutsInterruptGoesOnWhereItStopped() {
        cell.write(200);
        cell.host(2).crash();
        cell.host(2).disk().wipe();
        cell.start(2);
        for (int files = 5; files <= 40; files += 5) {
            int wanted = files;
            cell.world.runUntil(() -> cell.files(2).size() >= wanted);
            cell.host(2).crashAfterDiskOperations(files % 7);
            cell.world.runUntil(() -> !cell.host(2).isUp());
            cell.start(2);
        }
        cell.awaitTrusted(2);

        assertThat(cell.retainedChanges()).isEqualTo(800);
        assertThat(cell.counter(2, COPIED)).isLessThan(cell.counter(2, "history_stored_bytes") / 3);
    }

    @Test
    void aCopyGetsThereThoughItsSenderTrimsMeanwhile() {
        cell.write(200);
        cell.host(2).crash();
        cell.host(2).disk().wipe();
        cell.start(2);
        cell.world.runUntil(() -> cell.files(2).size() >= 3);
        cell.host(2).disk().setStalled(true);
        var leader = cell.shard(cell.leader());
        cell.world.await(leader.submit(
                new Trim(leader.logs().history().endedFiles().get(39).end())));
        cell.runFor(1);
        cell.host(2).disk().setStalled(false);
        cell.awaitTrusted(2);
        cell.write(2);
        cell.runFor(1);

        assertThat(cell.retainedChanges()).isEqualTo(808 - 40 * 16);
        assertThat(cell.files(2)).isEqualTo(cell.files(0));
    }

    @Test
    void aReplicaWhoseDiskIsFullOfTrimmedHistoryMakesRoomForTheNew() {
        cell.write(100);
        cell.host(2).crash();
        cell.host(2).disk().fill(20_000);
        long old = cell.shard(2).logs().lastStamp();
        cell.write(60);
        cell.world.await(cell.shard(cell.leader()).submit(new Trim(old)));
        cell.runFor(1);
        cell.start(2);
        cell.awaitTrusted(2);

        assertThat(cell.retainedChanges()).isEqualTo(240);
    }

    @Test
    void aReadThatMeetsDamageIsRefusedUntilTheRepair() throws IOException {
        cell.write(30);
        cell.host(1).disk().flipBit(cell.files(1).get(2), 5000);

        assertThatThrownBy(() -> cell.retained(1))
                .isInstanceOfSatisfying(
                        BraidException.class,
                        refusal -> assertThat(refusal.isRetryable()).isTrue());
        cell.runFor(2);
        assertThat(cell.retainedChanges()).isEqualTo(120);
        assertThat(cell.counter(1, COPIED)).as("one window").isBetween(2_000L, 5_000L);
    }

    @Test
    void replicasThatAreAllDamagedInDifferentPlacesMendEachOtherUnread() throws IOException {
        cell.write(30);
        for (int node : Cell.NODES) {
            cell.host(node).disk().flipBit(cell.files(node).get(2), 2000 + 4500 * node);
        }
        cell.runFor(180);

        assertThat(cell.retainedChanges()).isEqualTo(120);
        assertThat(Cell.NODES).allMatch(node -> cell.counter(node, "history_damaged_shards") == 0);
    }

    @Test
    void aNodeThatLostItsHistoryButNotItsJournalServesAndSealsAgain() throws IOException {
        cell.write(30);
        cell.runFor(1);
        cell.host(1).crash();
        cell.files(1).forEach(cell.host(1).disk()::delete);
        cell.host(1).disk().syncFolder();
        cell.start(1);
        cell.write(10);
        cell.runFor(5);

        assertThat(cell.files(1)).isEqualTo(cell.files(0));
        assertThat(cell.retainedChanges()).isEqualTo(160);
    }
}
