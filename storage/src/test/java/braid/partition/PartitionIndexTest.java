package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.history.IndexRepair;
import braid.index.BranchCache;
import braid.index.IndexLayer;
import braid.index.IndexTotals;
import braid.index.IndexVersion;
import braid.index.PartitionEnd;
import braid.index.PartitionIndex;
import braid.index.UnsavedLayer;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartitionIndexTest {
    private static final int WINDOW = 2_000;

    private final TestingShard shard = new TestingShard(1, 4);

    PartitionIndexTest() {
        shard.flushFrom = WINDOW;
    }

    @Test
    void idlePartitionsLeaveMemoryAndCheckpointsAndGoOnWhereTheyEnded() {
        fill(shard, 30);

        assertThat(shard.logs.activityAfter(0).partitions()).hasSize(WINDOW);
        assertThat(shard.checkpoint.length()).isLessThan(100);
        shard.restart();
        assertThat(shard.logs.activityAfter(0).partitions()).isEmpty();
        shard.write(0, 1, 3, 90_000, 179_997, 500_000);
        assertCountsAreTheTwins(shard);
    }

    @Test
    void aReaderOfIdlePartitionsReadsOneSummaryHoweverOldItIs() {
        fill(shard, 32);

        long before = shard.storage.partitionsExamined();
        assertThat(shard.read(PartitionSet.of(3), Position.endOf(1))).isEmpty();
        assertThat(shard.storage.partitionsExamined() - before).isLessThan(5 * WINDOW);
    }

    @Test
    void onlyThePresentVersionOutlivesHistory() {
        fill(shard, 32);
        shard.trim(shard.stamp);
        shard.settle();

        assertThat(shard.disk().list("index.")).hasSizeBetween(1, 3);
        assertThat(shard.disk().usedBytes()).isLessThan(32 * WINDOW * 4);
        assertThat(shard.world.await(shard.logs.earliest(PartitionSet.of(3 * WINDOW))))
                .isEqualTo(3);
    }

    @Test
    void aCarriedLayerIsKeptForAFileAboveItThatIsNotListedYet() {
        PartitionIndex before = newIndex();
        IndexTotals totals = IndexTotals.EMPTY;

        for (long stamp = 1; stamp <= 2; stamp++) {
            List<PartitionEnd> moved = List.of(new PartitionEnd(stamp, stamp, 1, 1));
            IndexVersion from = totals.version();
            totals = totals.plus(moved).at(stamp);
            if (stamp == 1) {
                shard.disk().fill(0);
            }
            before.flush(new IndexLayer(from, totals.version()), 1, moved::stream);
            shard.world.runFor(100_000);
            shard.disk().makeRoom();
        }
        List<UnsavedLayer> carried = before.unsavedThrough(totals.version());
        assertThat(carried).hasSize(1);
        shard.restart();

        PartitionIndex after = newIndex();
        after.restore(totals.version(), carried);
        after.sweepThrough(1);

        assertThat(shard.world.<List<Position>>await(
                        after.ask(shard.host.worker("reader"), reader -> reader.find(new long[] {1}))))
                .containsExactly(new Position(1, 1, 1));
    }

    @Test
    void theEndsThatAnEarlierReleaseLeftStayOutOfMemoryAndAllReplicasFlushThemAlike() {
        TestingShard running = new TestingShard(shard.world, "other", 4);
        for (TestingShard each : List.of(shard, running)) {
            each.flushFrom = Integer.MAX_VALUE;
            fill(each, 90);
            each.flushFrom = WINDOW;
        }

        shard.restart();
        assertThat(shard.logs.activityAfter(0).partitions()).isEmpty();
        for (TestingShard each : List.of(shard, running)) {
            each.write(3, 4, 300_000);
            assertThat(each.world.await(each.logs.countThrough(PartitionSet.range(0, 300), each.stamp)))
                    .isEqualTo(102);
            each.seal(false);
            each.settle();
        }

        assertThat(shard.checkpoint.length()).isLessThan(100);
        assertThat(shard.checkpoint).isEqualTo(running.checkpoint);
        assertThat(shard.disk().list("index.")).isEqualTo(running.disk().list("index."));
        assertThat(allEnds(shard)).isEqualTo(allEnds(running));
    }

    @Test
    void aLostIndexIsWorkedOutFromHistory() throws IOException {
        fill(shard, 10);
        for (String name : shard.disk().list("index.")) {
            shard.disk().delete(name);
        }
        shard.disk().syncFolder();
        shard.restart();
        shard.settle();
        assertThat(shard.logs.history().isWhole()).isFalse();
        assertThatThrownBy(() -> shard.lookUp(3)).hasMessageContaining("being repaired");

        shard.world.await(shard.logs.history().indexRepair().repair(List.of()));

        assertThat(shard.logs.history().isWhole()).isTrue();
        shard.write(3, 4, 30_000);
        assertCountsAreTheTwins(shard);
    }

    @Test
    void damageIsRefusedUntilAnotherReplicaHasMendedIt() {
        TestingShard other = new TestingShard(shard.world, "other", 4);
        other.flushFrom = WINDOW;
        for (TestingShard each : List.of(shard, other)) {
            fill(each, 8);
            each.trim(each.stamp);
            each.settle();
        }
        shard.disk().flipRandomBit("index.");
        assertThatThrownBy(() -> allEnds(shard)).hasMessageContaining("being repaired");
        IndexRepair repair = shard.logs.history().indexRepair();
        assertThatThrownBy(() -> shard.world.await(repair.repair(List.of()))).hasMessageContaining("No replica");

        shard.world.await(repair.repair(List.of(other.asSource())));
        shard.restart();

        assertThat(allEnds(shard)).hasSize(8 * WINDOW).isEqualTo(allEnds(other));
    }

    @Test
    void aSuccessorTakesMostEndsAheadAndThenOnlyThoseThatHaveMoved() {
        fill(shard, 10);
        TestingShard successor = new TestingShard(shard.world, "successor", 4);
        long began = shard.stamp;
        for (long from = 0; from < 30 * WINDOW - 3; ) {
            List<Position> page =
                    shard.world.await(shard.logs.endsAfter(0, PartitionSet.range(from, PartitionIds.END), 7_000));
            successor.logs.inheritAhead(page);
            from = page.get(page.size() - 1).partition() + 1;
            shard.write(3, 4, from + 2);
        }
        List<Position> moved = shard.world.await(shard.logs.endsAfter(began, PartitionSet.ALL, 7_000));
        assertThat(moved).hasSize(5);
        successor.lookUp(moved.stream().mapToLong(Position::partition).toArray());
        successor.logs.inherit(moved.stream().sorted().toList());
        successor.stamp = shard.stamp;
        successor.seal(false);
        successor.settle();
        successor.restart();

        assertThat(allEnds(successor)).isEqualTo(allEnds(shard));
        assertThat(shard.world.await(successor.logs.countThrough(PartitionSet.ALL, shard.stamp)))
                .isEqualTo(10 * WINDOW + 9);
        assertThat(shard.world.await(successor.logs.earliest(PartitionSet.of(6))))
                .isEqualTo(1);
    }

    private PartitionIndex newIndex() {
        return new PartitionIndex(shard.host, 7, shard.host.worker("writer"), new BranchCache(0), stamp -> false);
    }

    /** Writes once to every third partition. */
    private static void fill(TestingShard shard, int windows) {
        for (long window = 0; window < windows; window++) {
            shard.stamp++;
            shard.append(
                    LongStream.range(window * WINDOW, (window + 1) * WINDOW)
                            .mapToObj(each -> shard.run(3 * each, 1, 4, 4))
                            .toList(),
                    false);
            shard.seal(false);
            shard.settle();
        }
    }

    private static List<Position> allEnds(TestingShard shard) {
        return shard.world.await(shard.logs.endsAfter(0, PartitionSet.ALL, Integer.MAX_VALUE));
    }

    private static void assertCountsAreTheTwins(TestingShard shard) {
        for (long stamp = shard.stamp; stamp >= 0; stamp -= 7) {
            for (PartitionSet some :
                    List.of(PartitionSet.ALL, PartitionSet.range(1_000, 120_001), PartitionSet.of(3))) {
                assertThat(shard.world.await(shard.logs.countThrough(some, stamp)))
                        .isEqualTo(shard.twin.countThrough(some, stamp));
            }
        }
    }
}
