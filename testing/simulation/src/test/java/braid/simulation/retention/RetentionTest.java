package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.history.StoredFile;
import braid.retention.SizeLimit;
import braid.retention.SizeLimit.Retained;
import braid.simulation.disk.ReplicaSet;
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
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.world.await(replicaSet.client.writer().put("orders", "lone", "change"));
        replicaSet.runFor(80);
        assertThat(replicaSet.retainedChanges()).isEqualTo(1);

        replicaSet.runFor(15);
        assertThat(replicaSet.retainedChanges()).isZero();
        assertThat(ReplicaSet.NODES).allMatch(node -> replicaSet.files(node).isEmpty());

        long lastEntry = replicaSet.shard(0).replica().lastStamp();
        replicaSet.runFor(200);
        assertThat(replicaSet.shard(0).replica().lastStamp()).isEqualTo(lastEntry);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneClockThatLeapsAheadDeletesNothing(int node) {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.write(20);
        replicaSet.host(node).setClockOffset(Duration.ofDays(365));
        replicaSet.runFor(70);

        assertThat(replicaSet.retainedChanges()).isEqualTo(80);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allClocksThatLeapAheadTogetherDeleteNothing(boolean restarting) {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.write(20);
        replicaSet.runFor(15);
        ReplicaSet.NODES.forEach(node -> replicaSet.host(node).setClockOffset(Duration.ofDays(365)));
        if (restarting) {
            restartAll(replicaSet);
        }
        replicaSet.runFor(55);
        assertThat(replicaSet.retainedChanges()).isEqualTo(80);

        replicaSet.runFor(30);
        assertThat(replicaSet.retainedChanges()).isZero();
    }

    @Test
    void clocksThatLeapAheadDeleteNothingOnNodesThatHaveNoSavedRunningTime() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.write(20);
        replicaSet.runFor(15);
        for (int node : ReplicaSet.NODES) {
            replicaSet.host(node).kill();
            replicaSet.host(node).disk().delete("clock");
            replicaSet.host(node).setClockOffset(Duration.ofDays(365));
            replicaSet.start(node);
        }
        replicaSet.runFor(55);
        assertThat(replicaSet.retainedChanges()).isEqualTo(80);

        replicaSet.runFor(30);
        assertThat(replicaSet.retainedChanges()).isZero();
    }

    /** Its file would otherwise end far beyond that reading, and a kill just then would keep it for the idle time too. */
    @Test
    void theFirstWriteInALongTimeSavesTheClock() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.write(1);
        replicaSet.runFor(400);
        replicaSet.write(1);
        long written = replicaSet.shard(0).logs().history().clock().millis();
        replicaSet.runFor(2);
        assertThat(replicaSet.shard(0).logs().history().hasEndedFiles()).isFalse();
        restartAll(replicaSet);
        replicaSet.runFor(1);

        assertThat(replicaSet.shard(0).logs().history().clock().millis()).isGreaterThan(written);
    }

    @Test
    void filesThatEndedBeforeTheClockWasSavedAgeFromTheRestart() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.write(1);
        replicaSet.runFor(400);
        replicaSet.write(8);
        replicaSet.world.runUntil(() -> ReplicaSet.NODES.stream()
                .allMatch(node -> replicaSet.shard(node).logs().history().hasEndedFiles()));
        long ended = replicaSet.shard(0).logs().history().clock().millis();
        restartAll(replicaSet);
        replicaSet.runFor(75);
        assertThat(replicaSet.shard(0).logs().history().clock().millis()).isLessThan(ended);
        assertThat(replicaSet.retainedChanges()).isEqualTo(32);

        replicaSet.runFor(25);
        assertThat(replicaSet.retainedChanges()).isZero();
    }

    @Test
    void filesAgeOnNodesThatNeverRunForAWholeRetention() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.write(20);
        for (int run = 0; run < 6; run++) {
            restartAll(replicaSet);
            replicaSet.runFor(20);
        }

        assertThat(replicaSet.retainedChanges()).isZero();
    }

    @Test
    void changesThatASlowLeaderStampedAreNotOld() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.runFor(200);
        replicaSet.host(replicaSet.leader()).setClockOffset(Duration.ofSeconds(-190));
        replicaSet.write(20);
        replicaSet.runFor(70);

        assertThat(replicaSet.retainedChanges()).isEqualTo(80);
    }

    @Test
    void aSlowClockDoesNotSpreadWithItsFiles() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        int slow = replicaSet.leader();
        int emptied = (slow + 1) % 3;
        replicaSet.host(slow).setClockOffset(Duration.ofHours(-1));
        replicaSet.write(50);
        replicaSet.host(slow).setClockOffset(Duration.ZERO);
        replicaSet.host(emptied).crash();
        replicaSet.host(emptied).disk().wipe();
        replicaSet.start(emptied);
        replicaSet.runFor(60);

        assertThat(replicaSet.retainedChanges()).isEqualTo(200);
    }

    @Test
    void stampsFarAheadDoNotKeepChangesForEver() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.host(replicaSet.leader()).setClockOffset(Duration.ofDays(365));
        replicaSet.write(1);
        replicaSet.host(replicaSet.leader()).setClockOffset(Duration.ZERO);
        replicaSet.write(9);
        replicaSet.runFor(95);

        assertThat(replicaSet.retainedChanges()).isZero();
    }

    @Test
    void twoReplicasTrimWhileTheThirdIsDown() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.write(10);
        replicaSet.host(replicaSet.leader()).crash();
        replicaSet.runFor(100);

        assertThat(replicaSet.retainedChanges()).isZero();
    }

    @Test
    void aNodeStaysWithinItsSizeAndKeepsTheNewest() {
        ReplicaSet replicaSet = new ReplicaSet(Duration.ofDays(1), 200_000);
        replicaSet.write(200);
        replicaSet.runFor(3);

        assertThat(ReplicaSet.NODES)
                .allSatisfy(node -> assertThat(replicaSet.counter(node, "history_stored_bytes"))
                        .isBetween(170_000L, 200_000L));
        assertThat(replicaSet.retainedChanges()).isBetween(150, 200);
    }

    @Test
    void retentionFreesDisksThatAreAllFull() {
        ReplicaSet replicaSet = new ReplicaSet(RETENTION, 0);
        replicaSet.write(42);
        replicaSet.runFor(1);
        ReplicaSet.NODES.forEach(node -> replicaSet.host(node).disk().fill(0));
        replicaSet.write(1);
        replicaSet.runFor(1);
        assertThat(ReplicaSet.NODES)
                .allMatch(node -> replicaSet.shard(node).logs().isBackedUp());

        replicaSet.runFor(95);
        replicaSet.write(5);
        replicaSet.runFor(1);
        assertThat(replicaSet.retainedChanges()).isEqualTo(20);
    }

    @Test
    void theSizeLimitTakesFromTheShardThatHoldsMost() {
        List<Retained> shards = List.of(holding(2), holding(10), holding(7));

        assertThat(SizeLimit.excessThrough(shards, 1900)).containsExactly(0, 0, 0);
        assertThat(SizeLimit.excessThrough(shards, 1200)).containsExactly(0, 5, 2);
    }

    @Test
    void theSizeLimitTakesOneUnsavedFileAtATime() {
        Retained unsaved = new Retained(holding(3).endedFiles(), 0, 1);

        assertThat(SizeLimit.excessThrough(List.of(unsaved, unsaved, holding(3)), 300))
                .containsExactly(2, 1, 2);
    }

    private static void restartAll(ReplicaSet replicaSet) {
        ReplicaSet.NODES.forEach(node -> replicaSet.host(node).crash());
        ReplicaSet.NODES.forEach(replicaSet::start);
    }

    /** Returns a shard with files of 100 bytes, which end at stamps 1, 2 and so on. */
    private static Retained holding(int files) {
        return new Retained(
                LongStream.range(0, files)
                        .mapToObj(i -> new StoredFile(i, i + 1, 100, 0))
                        .toList(),
                0,
                files);
    }
}
