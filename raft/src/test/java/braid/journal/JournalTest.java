package braid.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.host.Disk;
import braid.model.BraidException;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.StoredVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JournalTest {
    static final int MARK_BYTES = 20;
    private static final int SEGMENT = 2048;

    private final World world = new World(1);
    private final SimHost host = world.host("node");
    private final SimDisk disk = host.disk();
    private final List<String> replayed = new ArrayList<>();
    private Journal journal;

    @BeforeEach
    void restart() throws IOException {
        host.restart();
        replayed.clear();
        journal = Journal.open(host, SEGMENT, (record, segment) -> replayed.add(record.text()));
        world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void syncedRecordsOfAnySizeSurvive() throws IOException {
        List<String> records = List.of("first", "", "x".repeat(10 * SEGMENT), "last");
        records.forEach(this::save);
        restart();
        assertThat(replayed).isEqualTo(records);
    }

    @Test
    void anOperatorsFileWithALikeNameIsLeftAlone() throws IOException {
        try (var file = disk.create("journal-0.bak")) {
            file.write(0, Bytes.utf8("a copy"));
            file.sync();
        }
        disk.syncFolder();
        restart();
        assertThat(SegmentFile.open(disk, "journal-0.bak").readAll().text()).isEqualTo("a copy");
    }

    @Test
    void oneSyncOfRecordsAndOneOfTheMarkServeAllWhoAskInOneTurn() {
        long before = disk.syncs();
        var waiters = IntStream.range(0, 20)
                .mapToObj(i -> {
                    journal.append(List.of(Bytes.utf8("record")));
                    return journal.sync();
                })
                .toList();
        waiters.forEach(world::await);
        assertThat(disk.syncs() - before).isEqualTo(2);
    }

    @Test
    void filesAreReusedAndTheirOldRecordsStayDead() throws IOException {
        for (int i = 0; i < 3_000; i++) {
            save("record %5d".formatted(i));
            journal.releaseBefore(journal.releaseWanted());
        }
        assertThat(disk.usedBytes()).isLessThanOrEqualTo(8 * SEGMENT + MARK_BYTES);
        restart();
        assertThat(replayed).isSorted().doesNotHaveDuplicates().endsWith("record  2999");
    }

    @Test
    void recordsBehindADamagedOneNeverComeBack() throws IOException {
        List.of("aaaa", "bbbb", "cccc").forEach(this::save);
        disk.flipBit("journal-0", SegmentHeader.BYTES + 2 * Frame.OVERHEAD + 5);
        restart();
        assertThat(replayed).containsExactly("aaaa");
        save("dddd");
        restart();
        assertThat(replayed).containsExactly("aaaa", "dddd");
    }

    @Test
    void aDamagedLastRecordLeavesTheEndInDoubtUntilTheNextSync() throws IOException {
        save("aaaa");
        restart();
        assertThat(journal.endedInDoubt()).isFalse();

        disk.flipBit("journal-0", SegmentHeader.BYTES + Frame.OVERHEAD);
        for (int start = 0; start < 2; start++) {
            restart();
            assertThat(journal.endedInDoubt()).isTrue();
        }

        save("bbbb");
        restart();
        assertThat(journal.endedInDoubt()).isFalse();
    }

    @Test
    void aRecordThatAStartHasFoundIsMarkedThoughItsCommitWasNotFinished() throws IOException {
        journal.describeMarks(() -> false, () -> true);
        save("aaaa");
        EndMark earlier = EndMark.load(disk);
        save("bbbb");
        earlier.save(disk); // The power went between the two syncs.
        restart();
        assertThat(replayed).containsExactly("aaaa", "bbbb");

        host.crash();
        disk.flipBit("journal-0", SegmentHeader.BYTES + 2 * Frame.OVERHEAD + 5);
        restart();

        assertThat(journal.wasCutBeforeItsMark()).isTrue();
    }

    @Test
    void aMarkThatBecomesUnreadableIsReplaced() throws IOException {
        save("aaaa");
        disk.makeUnreadable("journal.end", 0);
        save("bbbb");
        host.crash();
        disk.flipBit("journal-0", SegmentHeader.BYTES + 2 * Frame.OVERHEAD + 5);
        restart();

        assertThat(journal.wasCutBeforeItsMark()).isTrue();
    }

    @Test
    void aWriteThatFoundNoRoomLeavesNoDoubt() throws IOException {
        disk.copyOnWrite();
        save("first");
        disk.fill(20);
        journal.append(List.of(Bytes.utf8("x".repeat(100))));
        var unused = journal.sync();
        world.runUntil(journal::isWaitingForRoom);
        host.kill();
        disk.makeRoom();

        restart();

        assertThat(replayed).containsExactly("first");
        assertThat(journal.endedInDoubt()).isFalse();
    }

    @Test
    void aCommitThatOnlyEndsASegmentLeavesNoDoubt() throws IOException {
        save("first");
        journal.purge();
        world.await(journal.sync());

        restart();

        assertThat(journal.endedInDoubt()).isFalse();
    }

    @Test
    void aPurgeIsDoneOnceItsOwnFilesAreBlankThoughAnotherHasBegun() throws IOException {
        save("secret");
        BooleanSupplier isDone = journal.purgeAll();
        world.runUntil(() -> journal.releaseWanted() > 1);
        assertThat(SegmentFile.open(disk, "journal-0").readAll().text()).contains("secret");
        assertThat(isDone.getAsBoolean()).isFalse();
        journal.releaseBefore(journal.releaseWanted());
        world.runFor(Duration.ofSeconds(1));

        journal.purge();

        assertThat(isDone.getAsBoolean()).isTrue();
        assertThat(SegmentFile.open(disk, "journal-0").readAll().text()).doesNotContain("secret");
    }

    @Test
    void aPurgeAwaitsTheDeletionOfItsOwnKeptSegmentsAndOfNoLaterOnes() {
        journal.kept().allow(SEGMENT, 0);
        for (int i = 0; i < 3; i++) {
            leaveAllSegments();
        }
        BooleanSupplier isDone = journal.purgeAll();
        leaveAllSegments();
        journal.kept().deleteBefore(KeptSegments.NONE);
        assertThat(isDone.getAsBoolean()).isFalse();

        leaveAllSegments();
        assertThat(journal.kept().oldestRetired()).isNotEqualTo(KeptSegments.NONE);
        journal.kept().deleteBefore(KeptSegments.NONE);

        assertThat(isDone.getAsBoolean()).isTrue();
    }

    private void leaveAllSegments() {
        save("record");
        journal.purge();
        world.runFor(Duration.ofSeconds(1));
        journal.releaseBefore(journal.releaseWanted());
        world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void aFullDiskDelaysASyncUntilThereIsRoom() throws IOException {
        disk.fill(0);
        String large = "x".repeat(5 * SEGMENT);
        journal.append(List.of(Bytes.utf8(large)));
        var durable = journal.sync();
        world.runFor(Duration.ofSeconds(5));
        assertThat(durable).isNotDone();
        assertThat(journal.isFull()).isTrue();
        disk.makeRoom();
        world.await(durable);
        assertThat(journal.isFull()).isFalse();
        restart();
        assertThat(replayed).containsExactly(large);
    }

    @Test
    void aFullDiskThatCopiesOnWriteGivesUpSpareFilesAndStillStarts() throws IOException {
        disk.copyOnWrite();
        save("first");
        disk.fill(0);
        save("second");

        disk.fill(-100 * SEGMENT); // Others take whatever room it frees.
        for (int start = 0; start < 2; start++) {
            restart();
            assertThat(replayed).containsExactly("first", "second");
        }
        var durable = journal.sync();
        world.runFor(Duration.ofSeconds(1));
        assertThat(journal.isWaitingForRoom()).isTrue();
        assertThat(durable).isNotDone();

        disk.makeRoom();
        save("third");
        restart();
        assertThat(replayed).containsExactly("first", "second", "third");
    }

    @Test
    void aFullDiskIsReportedWhileThereIsStillRoomToRelease() {
        disk.fill(0);
        boolean reported = false;
        for (int i = 0; i < 1_000; i++) {
            save("x".repeat(100));
            reported |= journal.isFull();
            journal.releaseBefore(journal.releaseWanted());
        }
        assertThat(reported).isTrue();
    }

    @Test
    void aFailedSyncStopsTheNode() {
        disk.failNextSync();
        assertThatThrownBy(() -> save("record")).hasCauseInstanceOf(SimDisk.SyncFailure.class);
    }

    @Test
    void aLaterFormatIsRefusedAndLeftAlone() throws IOException {
        save("record");
        ByteWriter header = new ByteWriter();
        header.writeRaw(new SegmentHeader(1, 1, 0).encode());
        header.setFixed(4, StoredVersion.CURRENT + 1, 4);
        header.setFixed(28, header.view().slice(0, 28).checksum(), 4);
        try (Disk.File file = disk.open("journal-0")) {
            file.write(0, header.view());
            file.sync();
        }
        long written = disk.bytesWritten();
        assertThatThrownBy(this::restart)
                .isInstanceOf(BraidException.class)
                .hasMessageContaining("version " + (StoredVersion.CURRENT + 1));
        assertThat(disk.bytesWritten()).isEqualTo(written);
    }

    @Test
    void aStartRaisesTheVersionOfAnEarlierReleasesSegment() throws IOException {
        save("old");
        Bytes present = firstHeader();
        ByteWriter earlier = new ByteWriter();
        earlier.writeRaw(present);
        earlier.setFixed(4, 1, 4);
        earlier.setFixed(28, earlier.view().slice(0, 28).checksum(), 4);
        try (Disk.File file = disk.open("journal-0")) {
            file.write(0, earlier.view());
            file.write(
                    SegmentHeader.BYTES + Frame.OVERHEAD + "old".length(),
                    Bytes.of(new byte[Frame.OVERHEAD])); // It wrote no tail.
            file.sync();
        }

        restart();
        assertThat(journal.endedInDoubt()).isFalse();
        host.crash();

        assertThat(firstHeader()).isEqualTo(present);
        restart();
        assertThat(replayed).containsExactly("old");
        assertThat(journal.endedInDoubt()).isFalse();
    }

    private Bytes firstHeader() throws IOException {
        byte[] header = new byte[SegmentHeader.BYTES];
        try (Disk.File file = disk.open("journal-0")) {
            file.read(0, header, 0, header.length);
        }
        return Bytes.of(header);
    }

    private void save(String record) {
        journal.append(List.of(Bytes.utf8(record)));
        world.await(journal.sync());
    }
}
