package braid.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import braid.history.StoredFile;
import braid.upkeep.SizeLimit.Retained;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
    private static final Duration RETENTION = Duration.ofSeconds(80);

    @Test
    void aQuietShardIsTrimmedInTimeAndThenFallsSilent() {
        Cell cell = new Cell(RETENTION, 0);
        cell.world.await(cell.client.writer().put("orders", "lone", "change"));
        cell.runFor(80);
        assertThat(cell.retainedChanges()).isEqualTo(1);

        cell.runFor(15);
        assertThat(cell.retainedChanges()).isZero();
        assertThat(Cell.NODES).allMatch(node -> cell.files(node).isEmpty());

        long lastEntry = cell.shard(0).replica().lastStamp();
        cell.runFor(200);
        assertThat(cell.shard(0).replica().lastStamp()).isEqualTo(lastEntry);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneClockThatLeapsAheadDeletesNothing(int node) {
        Cell cell = new Cell(RETENTION, 0);
        cell.write(20);
        cell.host(node).setClockOffset(Duration.ofDays(365));
        cell.runFor(70);

        assertThat(cell.retainedChanges()).isEqualTo(80);
    }

    @Test
    void changesThatASlowLeaderStampedAreNotOld() {
        Cell cell = new Cell(RETENTION, 0);
        cell.runFor(200);
        cell.host(cell.leader()).setClockOffset(Duration.ofSeconds(-190));
        cell.write(20);
        cell.runFor(70);

        assertThat(cell.retainedChanges()).isEqualTo(80);
    }

    @Test
    void aSlowClockDoesNotSpreadWithItsFiles() {
        Cell cell = new Cell(RETENTION, 0);
        int slow = cell.leader();
        int emptied = (slow + 1) % 3;
        cell.host(slow).setClockOffset(Duration.ofHours(-1));
        cell.write(50);
        cell.host(slow).setClockOffset(Duration.ZERO);
        cell.host(emptied).crash();
        cell.host(emptied).disk().wipe();
        cell.start(emptied);
        cell.runFor(60);

        assertThat(cell.retainedChanges()).isEqualTo(200);
    }

    @Test
    void stampsFarAheadDoNotKeepChangesForEver() {
        Cell cell = new Cell(RETENTION, 0);
        cell.host(cell.leader()).setClockOffset(Duration.ofDays(365));
        cell.write(1);
        cell.host(cell.leader()).setClockOffset(Duration.ZERO);
        cell.write(9);
        cell.runFor(95);

        assertThat(cell.retainedChanges()).isZero();
    }

    @Test
    void twoReplicasTrimWhileTheThirdIsDown() {
        Cell cell = new Cell(RETENTION, 0);
        cell.write(10);
        cell.host(cell.leader()).crash();
        cell.runFor(100);

        assertThat(cell.retainedChanges()).isZero();
    }

    @Test
    void aNodeStaysWithinItsSizeAndKeepsTheNewest() {
        Cell cell = new Cell(Duration.ofDays(1), 200_000);
        cell.write(200);
        cell.runFor(3);

        assertThat(Cell.NODES)
                .allSatisfy(node ->
                        assertThat(cell.counter(node, "history_stored_bytes")).isBetween(170_000L, 200_000L));
        assertThat(cell.retainedChanges()).isBetween(150, 200);
    }

    @Test
    void retentionFreesDisksThatAreAllFull() {
        Cell cell = new Cell(RETENTION, 0);
        cell.write(42);
        cell.runFor(1);
        Cell.NODES.forEach(node -> cell.host(node).disk().fill(0));
        cell.write(1);
        cell.runFor(1);
        assertThat(Cell.NODES).allMatch(node -> cell.shard(node).logs().isBackedUp());

        cell.runFor(95);
        cell.write(5);
        cell.runFor(1);
        assertThat(cell.retainedChanges()).isEqualTo(20);
    }

    @Test
    void theSizeLimitTakesFromTheShardThatHoldsMost() {
        List<Retained> shards = List.of(holding(2), holding(10), holding(7));

        assertThat(SizeLimit.excessThrough(shards, 1900)).containsExactly(0, 0, 0);
        assertThat(SizeLimit.excessThrough(shards, 1200)).containsExactly(0, 5, 2);
    }

    /** Returns a shard with files of 100 bytes, which end at stamps 1, 2 and so on. */
    private static Retained holding(int files) {
        return new Retained(
                LongStream.range(0, files)
                        .mapToObj(i -> new StoredFile(i, i + 1, 100, 0))
                        .toList(),
                0);
    }
}
