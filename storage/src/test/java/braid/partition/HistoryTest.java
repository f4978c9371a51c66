package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.history.EndPositions;
import braid.history.Manifest;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.model.TableStamps;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What history costs, and when it expires. */
class HistoryTest {
    private static final long[] BUSY = LongStream.range(0, 100).toArray();
    private static final long QUIET = PartitionIds.of(1, 0);

    private final TestingShard shard = new TestingShard(1, 4);

    @Test
    void aLiveReaderNeverTouchesTheDisk() {
        for (int window = 0; window < 20; window++) {
            Position after = Position.endOf(shard.stamp);
            shard.writeWindows(1, BUSY);
            assertThat(shard.logs.read(PartitionSet.ALL, after, shard.stamp, 1 << 20))
                    .isCompletedWithValueMatching(
                            slice -> Piece.runsOf(slice.pieces()).size() == BUSY.length);
        }
        assertThat(shard.storage.bytesRead()).isZero();
    }

    @Test
    void aLiveReaderWhosePartitionWasQuietForManyWindowsNeverTouchesTheDisk() {
        Position after = Position.endOf(shard.write(QUIET));
        shard.writeWindows(10, BUSY);
        shard.write(QUIET);

        assertThat(shard.logs.read(PartitionSet.of(QUIET), after, shard.stamp, 1000))
                .isCompletedWithValueMatching(
                        slice -> Piece.runsOf(slice.pieces()).size() == 1);
    }

    @Test
    void aQuietTablesReaderDoesNotPayForItsBusyNeighbours() {
        TestingShard shard = new TestingShard(1, 64);
        for (int window = 0; window < 130; window++) {
            for (int entry = 0; entry < 20; entry++) {
                shard.write(BUSY);
            }
            shard.write(QUIET);
            shard.seal(false);
        }
        shard.settle();

        assertThat(shard.read(PartitionSet.of(QUIET), Position.START)).hasSize(130);
        assertThat(shard.storage.bytesRead()).isLessThan(shard.storage.bytesStored() / 100);
    }

    @Test
    void aSparseReaderSkipsWholeFilesByTheirSummaries() {
        TestingShard shard = new TestingShard(1, 64);
        shard.writeWindows(1, QUIET);
        shard.writeWindows(638, BUSY);
        shard.writeWindows(1, QUIET);
        shard.restart();

        assertThat(shard.read(PartitionSet.of(QUIET), Position.START)).hasSize(2);
        assertThat(shard.storage.partitionReads()).isEqualTo(2);
        assertThat(shard.storage.bytesRead())
                .as("ten summaries and two windows")
                .isLessThan(12_000);
    }

    @Test
    void smallReadsOfALargeWindowReadItOnce() {
        for (int entry = 0; entry < 400; entry++) {
            shard.write(BUSY);
            if (entry % 100 == 99) {
                shard.seal(false);
            }
        }
        shard.settle();
        shard.restart();

        assertThat(shard.read(PartitionSet.ALL, Position.START, 10_000)).hasSize(40_000);
        assertThat(shard.storage.bytesRead()).isLessThanOrEqualTo(shard.storage.bytesStored());
    }

    @Test
    void smallReadsOfAFileWithTooManyPartitionsToCacheReadItsSummaryOnce() {
        for (int entry = 0; entry < 150; entry++) {
            shard.stamp++;
            LongStream.range(entry * 1000L, (entry + 1) * 1000L).forEach(partition -> shard.append(partition, 1, 4));
            if (entry % 50 == 49) {
                shard.seal(entry == 149);
            }
        }
        shard.settle();
        shard.restart();

        assertThat(shard.read(PartitionSet.ALL, Position.START, 1000)).hasSize(150_000);
        assertThat(shard.storage.bytesRead()).isLessThanOrEqualTo(shard.storage.bytesStored());
    }

    @Test
    void moreReadersThanTheCacheHoldsEachKeepAShare() {
        int readers = 40;
        for (int entry = 0; entry < readers * 64; entry++) {
            shard.stamp++;
            shard.append(entry % 7, 1, 16 << 10);
            if (entry % 64 == 63) {
                shard.seal(false);
            }
        }
        shard.settle();
        shard.restart();

        List<Position> positions = new ArrayList<>();
        LongStream.range(0, readers).forEach(reader -> positions.add(Position.endOf(reader * 65)));
        for (int round = 0; round < 16; round++) {
            positions.replaceAll(at -> Position.endOf(shard.world
                    .await(shard.logs.read(PartitionSet.ALL, at, at.stamp() + 4, 64 << 10))
                    .through()));
        }

        // Evicting each other in turn, they would read every window 16 times.
        assertThat(shard.storage.bytesRead()).isLessThan(6 * shard.storage.bytesStored());
    }

    @Test
    void theStateAndTheFirstReadAfterARestartDoNotGrowWithHistory() {
        shard.writeWindows(202, BUSY);
        int shortState = shard.checkpoint.length();
        long shortStart = bytesReadUntilServing();
        shard.writeWindows(2000, BUSY);
        shard.world.runUntil(() -> shard.logs.history().durable().through() == shard.logs.lastStamp());

        assertThat(shard.checkpoint.length()).isLessThan(shortState + 10);
        assertThat(bytesReadUntilServing()).isLessThan(shortStart * 3 / 2);
    }

    @Test
    void aCursorExpiresExactlyIfAChangeAfterItWasTrimmed() {
        long stamp = shard.write(1, 2, 3);
        shard.seal(true);
        shard.write(1, 2, 3);
        shard.trim(stamp);
        shard.settle();

        assertExpired(PartitionSet.ALL, new Position(stamp, 2, 1));
        assertExpired(PartitionSet.of(3), Position.START);
        assertThat(shard.read(PartitionSet.ALL, new Position(stamp, 3, 1))).hasSize(3);
        assertThat(shard.read(PartitionSet.of(1, 2), new Position(stamp, 2, 1))).hasSize(2);
    }

    @Test
    void anIdleCursorOutlivesAllTheData() {
        long idleSince = shard.write(QUIET);
        long last = shard.write(BUSY);
        shard.seal(true);
        shard.trim(Long.MAX_VALUE);
        shard.settle();
        shard.restart();
        assertThat(shard.files()).isEmpty();

        assertExpired(PartitionSet.of(QUIET), Position.START);
        assertThat(shard.world.await(shard.logs.earliest(PartitionSet.of(QUIET))))
                .isEqualTo(idleSince);
        assertThat(shard.world.await(shard.logs.earliest(PartitionSet.ALL))).isEqualTo(last);
        shard.writeWindows(3, QUIET);
        assertThat(shard.read(PartitionSet.of(QUIET), Position.endOf(idleSince)))
                .extracting(Run::firstSequence)
                .containsExactly(2L, 3L, 4L);
    }

    @Test
    void aTrimThatOvertakesAReadExpiresItAndSkipsNothing() {
        shard.writeWindows(12, BUSY);
        for (int i = 0; i < 500; i++) { // Keeps the reader's worker busy while the files go.
            var unused = shard.logs.countThrough(PartitionSet.ALL, 20);
        }
        CompletableFuture<Slice> overtaken = shard.logs.read(PartitionSet.ALL, Position.START, shard.stamp, 1000);
        shard.trim(16);
        shard.world.runUntil(() -> shard.files().size() == 1);
        assertThat(overtaken).isNotDone();

        assertThatThrownBy(() -> shard.world.await(overtaken))
                .isInstanceOfSatisfying(
                        BraidException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
        assertThat(shard.logs.history().damage()).isEmpty();
    }

    @Test
    void aFullDiskBacksSealsUpUntilATrimMakesRoom() {
        shard.writeWindows(8, BUSY);
        long old = shard.logs.lastStamp();
        shard.disk().fill(0);
        shard.writeWindows(2, BUSY);
        assertThat(shard.logs.isBackedUp()).isTrue();
        shard.assertServesAllAfter(Position.START);

        shard.trim(old);
        shard.settle();

        assertThat(shard.logs.isBackedUp()).isFalse();
        shard.restart();
        shard.assertServesAllAfter(Position.endOf(old));
    }

    @Test
    void aFileThatHasNoRoomToEndCanStillBeTrimmed() {
        shard.writeWindows(2, BUSY);
        shard.disk().fill(0);
        shard.seal(true);
        shard.settle();
        assertThat(shard.logs.history().endedFiles()).hasSize(1);

        shard.trim(shard.stamp);
        shard.settle();

        assertThat(shard.files()).isEmpty();
        assertThat(shard.logs.isBackedUp()).isFalse();
    }

    @Test
    void sealsThatQueueUpShareASync() {
        TestingShard shard = new TestingShard(1, 64);
        shard.writeWindows(1, BUSY);
        long before = shard.disk().syncs();

        shard.writeWindows(10, BUSY);

        assertThat(shard.disk().syncs() - before).isEqualTo(1);
        shard.restart();
        shard.assertServesAllAfter(Position.START);
    }

    @Test
    void aStalledDiskBacksSealsUp() {
        shard.disk().setStalled(true);
        shard.writeWindows(20, BUSY);
        assertThat(shard.logs.isBackedUp()).isTrue();
        shard.assertServesAllAfter(Position.START);

        shard.disk().setStalled(false);
        shard.settle();
        assertThat(shard.logs.isBackedUp()).isFalse();
    }

    @Test
    void aFailedSyncStopsTheNodeAndTheSealNeverCompletes() {
        List<Throwable> failures = new ArrayList<>();
        shard.host.onFailure(failures::add);
        shard.disk().failNextSync();
        shard.writeWindows(1, BUSY);

        assertThat(failures).singleElement().asString().contains("Could not sync");
        assertThat(shard.checkpoint).isNull();
    }

    @Test
    void aRemovedShardLeavesNoFiles() {
        shard.writeWindows(6, BUSY);
        shard.write(BUSY);
        shard.seal(false);
        shard.world.runFor(1);
        shard.logs.delete();
        shard.settle();

        assertThat(shard.files()).isEmpty();
        assertThat(shard.storage.bytesStored()).isZero();
    }

    @Test
    void aLaterFormatIsRefusedByName() {
        Bytes state = new Manifest(4, 0, 0, 0, 0, TableStamps.NONE, new EndPositions(Bytes.EMPTY)).encode();

        assertThatThrownBy(() -> shard.storage.open(1, state)).hasMessageContaining("format 4");
    }

    private long bytesReadUntilServing() {
        long before = shard.disk().bytesRead();
        shard.restart();
        shard.world.await(shard.logs.read(PartitionSet.ALL, Position.endOf(shard.stamp - 2), shard.stamp, 1000));
        return shard.disk().bytesRead() - before;
    }

    private void assertExpired(PartitionSet partitions, Position after) {
        assertThatThrownBy(() -> shard.read(partitions, after))
                .isInstanceOfSatisfying(
                        BraidException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    }
}
