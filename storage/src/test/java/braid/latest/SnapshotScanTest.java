package braid.latest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.ChangeFormat;
import braid.model.ErasedKeys;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.testing.SimDisk;
import braid.testing.World;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rewrites random logs in random ways, and compares every reserved snapshot with a plain map. */
final class SnapshotScanTest {
    private record Put(
            long stamp,
            long partition,
            long sequence,
            String key,
            @Nullable String value) {}

    private final SimDisk disk = new World(1).host("node").disk();
    private final List<Put> log = new ArrayList<>();
    private final List<ValueFile> files = new ArrayList<>();
    private final Map<Long, Long> sequences = new HashMap<>();
    private SnapshotPoints points = SnapshotPoints.NONE;
    private KeyTable keys = new KeyTable(1 << 16, 7);
    private int flushed;
    private long stamp;

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReservedSnapshotEqualsAPlainMapFromAnyRowOn(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        keys = new KeyTable(1 << random.nextInt(3, 12), seed);
        int partitions = 1 << random.nextInt(6);
        int keyCount = 1 << random.nextInt(2, 10);
        TreeSet<Long> reserved = new TreeSet<>();
        for (int step = 0; step < 40; step++) {
            stamp++;
            for (int i = random.nextInt(60); i > 0; i--) {
                int key = random.nextInt(keyCount);
                write(
                        key % partitions,
                        "key-" + key,
                        random.nextInt(4) == 0 ? null : stamp + "x".repeat(random.nextInt(900)));
            }
            if (random.nextBoolean()) {
                reserved.add(stamp);
                points = points.with(stamp, stamp + random.nextInt(2));
            }
            if (random.nextInt(12) == 0) {
                long oldest = stamp - random.nextInt(10);
                reserved.headSet(oldest).clear();
                points = points.from(oldest);
            }
            if (random.nextInt(3) == 0) {
                flush();
            }
            if (random.nextInt(6) == 0 && !files.isEmpty()) {
                merge(random.nextInt(files.size()));
            }
        }
        flush();
        reserved.add(stamp);
        for (long point : reserved) {
            List<Put> expected = modelAt(point);
            int skipped = random.nextInt(expected.size() + 1);
            Put last = skipped == 0 ? new Put(point, 0, 0, "", null) : expected.get(skipped - 1);
            assertThat(read(new Position(point, 0, 0), 1 << random.nextInt(18))).isEqualTo(expected);
            assertThat(read(new Position(point, last.partition, last.sequence), 1 << 16))
                    .isEqualTo(expected.subList(skipped, expected.size()));
            SnapshotScan paging = new SnapshotScan(disk, keys, () -> 1 << 20);
            for (int had = 1; had <= expected.size(); had += 1 + random.nextInt(expected.size() / 3 + 1)) {
                Put row = expected.get(had - 1);
                assertThat(read(paging, new Position(point, row.partition, row.sequence), 1 << 16))
                        .isEqualTo(expected.subList(had, expected.size()));
            }
        }
    }

    @Test
    void aDeletedKeyLeavesNoRowOnceNoSnapshotNeedsIt() throws IOException {
        stamp = 1;
        write(0, "ada", "secret");
        points = points.with(1, 1);
        flush();
        stamp = 2;
        write(0, "ada", null);
        flush();
        merge(0);
        assertThat(files)
                .singleElement()
                .extracting(ValueFile::rows, ValueFile::firstDelete)
                .containsExactly(2L, 2L);

        points = points.from(2);
        merge(0);
        assertThat(files).isEmpty();
    }

    @Test
    void aFileWithMoreBlocksThanItsIndexHoldsIsReadFromAnyRow() throws IOException {
        String value = "v".repeat(64 << 10);
        stamp = 1;
        for (int key = 0; key < 2_200; key++) {
            write(0, "key-" + key, value);
            if (key % 200 == 199) {
                flush();
            }
        }
        merge(0);
        SnapshotScan scan = new SnapshotScan(disk, keys, () -> 0);
        for (int sequence = 0; sequence < 2_199; sequence += 7) {
            SnapshotScan.Query query = new SnapshotScan.Query(files, new Position(1, 0, sequence), 1, List.of());
            assertThat(scan.read(query, 1, Integer.MAX_VALUE, ErasedKeys.NONE).reached())
                    .isEqualTo(new Position(1, 0, sequence + 1));
        }
    }

    @Test
    void aPageOfALargePartitionCostsFarLessThanThePartition() throws IOException {
        Random random = new Random(1);
        keys = new KeyTable(1 << 12, 7);
        for (stamp = 1; stamp <= 2; stamp++) {
            for (int key = 0; key < 20_000; key++) {
                write(0, "key-" + (stamp * 10_000 + key), new BigInteger(2_000, random).toString(36));
            }
            flush();
        }
        SnapshotScan scan = new SnapshotScan(disk, keys, () -> 1 << 20);
        scan.read(
                new SnapshotScan.Query(files, new Position(2, 0, 1), 1, List.of()),
                1,
                Integer.MAX_VALUE,
                ErasedKeys.NONE);
        long before = disk.bytesRead();

        scan.read(
                new SnapshotScan.Query(files, new Position(2, 0, 1_000), 1, List.of()),
                1,
                Integer.MAX_VALUE,
                ErasedKeys.NONE);

        assertThat(disk.bytesRead() - before).isLessThan(files.get(1).bytes() / 4);
    }

    @Test
    void aMergeHoldsNoLargeValueOfTheFilesThatItHasLeft() throws IOException {
        Random random = new Random(1);
        byte[] noise = new byte[700_000];
        for (stamp = 1; stamp <= 8; stamp++) {
            for (int partition = 0; partition < 2; partition++) {
                random.nextBytes(noise);
                write(partition, "key-" + stamp, Base64.getEncoder().encodeToString(noise));
            }
            flush();
        }

        ResolvedRows rows = new ResolvedRows(FileRows.of(disk, files), keys, 0, 0, PartitionIds.END);
        for (; rows.hasRow(); rows.next()) {
            rows.row().writeSections(new ByteWriter());
            assertThat(rows.heldBytes()).isLessThan(4L * noise.length);
        }
    }

    @Test
    void aFlippedBitIsNeverServed() throws IOException {
        stamp = 1;
        write(0, "ada", "1");
        write(1, "bob", "2");
        flush();
        ValueFile sound = files.get(0);
        for (long offset = 0; offset < sound.bytes(); offset++) {
            files.set(0, sound);
            merge(0);
            disk.flipBit(files.get(0).name().finished(), offset);
            assertThatThrownBy(() -> read(new Position(1, 0, 0), 100)).isInstanceOf(DamagedValuesException.class);
        }
    }

    private void write(long partition, String key, @Nullable String value) {
        log.add(new Put(stamp, partition, sequences.merge(partition, 1L, Long::sum), key, value));
    }

    private void flush() throws IOException {
        List<Run> runs = new ArrayList<>();
        for (Put put : log.subList(flushed, log.size())) {
            ByteWriter out = new ByteWriter();
            ChangeFormat.write(out, Bytes.utf8(put.key), put.value == null ? null : Bytes.utf8(put.value), List.of());
            runs.add(new Run(put.stamp, put.partition, put.sequence, 1, out.view()));
        }
        runs.sort(Run.STREAM_ORDER);
        flushed = log.size();
        finish(Rewrite.ofLog(Piece.of(runs), target(), keys, keyless -> {}));
    }

    private void merge(int first) throws IOException {
        List<ValueFile> inputs = List.copyOf(files.subList(first, files.size()));
        files.removeAll(inputs);
        finish(Rewrite.ofFiles(inputs, target(), keys));
    }

    private Rewrite.Target target() {
        return new Rewrite.Target(disk, new ValueFile.Name(0, 0, disk.list("").size(), 5), points, files.isEmpty());
    }

    private void finish(Rewrite rewrite) throws IOException {
        while (rewrite.step()) {
            // The steps do the work.
        }
        Optional.ofNullable(rewrite.finish()).ifPresent(files::add);
    }

    private List<Put> modelAt(long point) {
        Map<String, Put> latest = new HashMap<>();
        log.stream().filter(put -> put.stamp <= point).forEach(put -> latest.put(put.key, put));
        return latest.values().stream()
                .filter(put -> put.value != null)
                .map(put -> new Put(point, put.partition, put.sequence, put.key, put.value))
                .sorted(Comparator.comparingLong(Put::partition).thenComparingLong(Put::sequence))
                .toList();
    }

    private List<Put> read(Position after, int bytesARead) {
        return read(new SnapshotScan(disk, keys, () -> 1 << 20), after, bytesARead);
    }

    private List<Put> read(SnapshotScan scan, Position after, int bytesARead) {
        List<Put> rows = new ArrayList<>();
        ChangeFormat change = new ChangeFormat();
        for (Position at = after; at != null; ) {
            SnapshotScan.Found found = scan.read(
                    new SnapshotScan.Query(files, at, PartitionIds.END, List.of()),
                    bytesARead,
                    Integer.MAX_VALUE,
                    ErasedKeys.NONE);
            for (Run run : Piece.runsOf(found.pieces())) {
                change.read(run.changes().reader());
                rows.add(new Put(
                        run.stamp(),
                        run.partition(),
                        run.firstSequence(),
                        change.key().text(),
                        requireNonNull(change.value()).text()));
            }
            at = found.reached();
        }
        return rows;
    }
}
