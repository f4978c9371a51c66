package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.history.Journaled;
import braid.history.Loans;
import braid.host.Disk;
import braid.link.Futures;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** History that points into the journal's kept segments, and lets go of them. */
class BorrowingTest {
    private static final long QUIET = PartitionIds.of(1, 0);

    private TestingShard shard;
    private int segment;
    private int oldestSegment;
    private CompletableFuture<Void> journalSaved;

    @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
    void nothingIsLostWhileSegmentsThatNoLoanNamesAreDeleted(@ForAll long seed) {
        start(seed, 3);
        var random = shard.world.random();
        for (int step = 0; step < 80; step++) {
            switch (random.nextInt(8)) {
                case 0 -> segment++;
                case 1 -> {
                    shard.host.crashAfterDiskOperations(random.nextInt(6));
                    shard.world.runFor(random.nextLong(5_000));
                    shard.restart();
                }
                case 2 -> {
                    if (oldestSegment < segment) {
                        Futures.whenDone(shard.host.loop(), giveBack(oldestSegment), done -> {}, later -> {});
                    }
                }
                case 3, 4 -> deleteUnneeded();
                default -> writeWindow(2);
            }
            shard.world.runFor(random.nextLong(3_000));
        }
        shard.settle();
        shard.restart();

        shard.assertServesAllAfter(Position.START);
        assertThat(shard.logs.history().damage()).isEmpty();
    }

    @Test
    void onlyIndexesAreWrittenUntilASegmentIsGivenBack() {
        start(1, 4);
        LongStream.range(0, 10).forEach(window -> writeWindow(10));
        shard.settle();
        long lent = loans().bytes();
        assertThat(lent).isGreaterThan(shard.storage.bytesStored() * 9 / 10);
        assertThat(shard.disk().bytesWritten()).as("the segment, and a little").isLessThan(lent * 11 / 10);

        shard.world.await(giveBack(segment++));
        deleteUnneeded();

        assertThat(shard.disk().list("blocks.")).isEmpty();
        shard.restart();
        shard.assertServesAllAfter(Position.START);
    }

    @Test
    void aSealWaitsForTheJournalAndHoldsItsSegmentMeanwhile() {
        start(1, 4);
        journalSaved = new CompletableFuture<>();
        writeWindow(2);
        shard.settle();

        assertThat(shard.checkpoint).isNull();
        assertThat(loans().first()).isEqualTo(segment);
        assertThatThrownBy(() -> shard.world.await(giveBack(segment))).hasMessageContaining("still to be written");

        journalSaved.complete(null);
        shard.settle();
        assertThat(shard.checkpoint).isNotNull();
    }

    @Test
    void loansAreUnknownAfterAStartUntilEveryFileIsSurveyedAndWhileOneIsUnreadable() throws IOException {
        start(1, 2);
        LongStream.range(0, 5).forEach(window -> writeWindow(2));
        shard.settle();
        Loans before = loans();

        shard.restart();
        assertThat(loans()).isNull();
        shard.settle();
        assertThat(loans()).isEqualTo(before);

        try (Disk.File file = shard.disk().open(shard.files().get(0))) {
            shard.disk().flipBit(shard.files().get(0), file.size() - 1);
        }
        shard.restart();
        shard.settle();
        assertThat(loans()).isNull();
    }

    @Test
    void aCopyNeedsNoSegmentAndMendsOneThatWasLost() {
        start(1, 2);
        writeWindow(2);
        writeWindow(2);
        shard.settle();
        TestingShard other = new TestingShard(shard.world, "other", 2);
        other.copyFile(shard, shard.logs.history().durable(), 0);
        other.logs.restore(shard.checkpoint);
        assertThat(other.logs.history().borrowing().from(1)).isEqualTo(Loans.NONE);

        shard.disk().delete("blocks." + segment);
        assertThatThrownBy(() -> shard.read(PartitionSet.ALL, Position.START)).hasMessageContaining("being repaired");
        shard.copyFile(other, shard.logs.history().durable(), 0);

        shard.assertServesAllAfter(Position.START);
    }

    @Test
    void aQuietTablesReaderLoadsNothingOfABusyTablesPieces() {
        start(1, 64);
        LongStream.range(0, 130).forEach(window -> writeWindow(40));
        shard.settle();
        shard.restart();

        assertThat(shard.read(PartitionSet.of(QUIET), Position.START)).hasSize(130);

        assertThat(shard.storage.bytesRead()).isLessThan(shard.storage.bytesStored() / 500);
    }

    private void start(long seed, int windowsPerFile) {
        shard = new TestingShard(seed, windowsPerFile);
        segment = 1;
        oldestSegment = 1;
        journalSaved = CompletableFuture.completedFuture(null);
        shard.journaled = new Journaled() {
            @Override
            public long addressOf(Piece piece) {
                try (Disk.File file = shard.disk().create("blocks." + segment)) {
                    long offset = file.size();
                    file.write(offset, piece.body());
                    file.sync();
                    shard.disk().syncFolder();
                    return ((long) segment << Integer.SIZE) + offset;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public CompletableFuture<Void> whenSaved() {
                return journalSaved;
            }
        };
    }

    /** Writes compressed entries of a busy table, then a small one of it and one of a quiet table. */
    private void writeWindow(int entries) {
        for (int entry = 0; entry < entries; entry++) {
            shard.stamp++;
            List<Run> runs = LongStream.range(0, 4)
                    .mapToObj(partition -> shard.run(partition, 1, 2_000, 1_000))
                    .toList();
            shard.append(runs, true);
        }
        shard.write(1, QUIET);
        shard.seal(false);
    }

    private Loans loans() {
        return shard.logs.history().borrowing().from(oldestSegment);
    }

    private CompletableFuture<Void> giveBack(int id) {
        return shard.logs.history().borrowing().giveBack(id);
    }

    private void deleteUnneeded() {
        Loans loans = loans();
        for (; loans != null && oldestSegment < Math.min(segment, loans.first()); oldestSegment++) {
            shard.disk().delete("blocks." + oldestSegment);
        }
    }
}
