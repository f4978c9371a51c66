package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;

import braid.history.History;
import braid.history.Manifest;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.model.TableStamps;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Holds the partition logs to a twin that visits every partition, through seals, trims, full disks and crashes. */
class PlainTwinTest {
    private static final int TABLES = 3;

    private TestingShard shard;
    private RandomGenerator random;
    private long[] partitions;
    private int windowsPerFile;

    /** The model of retention: the last stamp of each ended file, and of the last trimmed one. */
    private final List<Long> fileEnds = new ArrayList<>();

    private long trimmedEnd;
    private final long[] tableTrims = new long[TABLES];
    private long lastChange;
    private long lastSealed;
    private int openWindows;

    @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyAnswerIsTheTwinsAndNoVisitIsEmpty(@ForAll long seed) {
        run(seed, false);
    }

    @Property(tries = 400, seed = "2", shrinking = ShrinkingMode.OFF)
    void everyAnswerIsTheTwinsWhileTablesAreTrimmedOneByOneAndTheirFilesRewritten(@ForAll long seed) {
        run(seed, true);
    }

    private void run(long seed, boolean trimsTables) {
        start(seed);
        for (int step = 0; step < 300; step++) {
            int choice = random.nextInt(100);
            if (choice < 45) {
                write();
            } else if (choice < 62) {
                seal(random.nextInt(8) == 0);
            } else if (choice < 64) {
                trim(random.nextLong(shard.stamp + 10));
            } else if (choice < 66) {
                fault();
            } else if (choice < 72) {
                shard.world.runFor(random.nextLong(3_000));
            } else if (trimsTables && choice < 75) {
                trimTable();
            } else if (trimsTables && choice < 80) {
                rewrite();
            } else {
                ask();
            }
            assertThat(shard.storage.emptyPartitionReads()).isZero();
        }
        shard.disk().makeRoom();
        shard.settle();

        if (trimsTables) {
            rewrite();
            trim(shard.logs.history().sizes().extend(TableStamps.NONE).all()); // Files with nothing left go whole.
            shard.settle();
            rewrite();
            shard.settle();
            assertFilesHoldNoTrimmedTable();
        }
        long lastTrimmed = trimmed(PartitionSet.ALL, Position.START)
                .mapToLong(Run::stamp)
                .max()
                .orElse(0);
        shard.assertServesAllAfter(Position.endOf(lastTrimmed));
        assertThat(shard.world.await(shard.logs.earliest(PartitionSet.ALL))).isEqualTo(lastTrimmed);
        assertThat(readFromTheTrims())
                .isEqualTo(shard.twin.read(PartitionSet.ALL, Position.START, shard.stamp).stream()
                        .filter(run -> !isTrimmed(run))
                        .toList());
        assertThat(shard.logs.isBackedUp()).isFalse();
        assertThat(shard.storage.bytesStored()).isEqualTo(shard.disk().usedBytes());
        assertThat(shard.files())
                .hasSize((int) fileEnds.stream().filter(end -> end > trimmedEnd).count() + Math.min(1, openWindows));
        assertThat(shard.disk().openFiles()).isZero();
        assertEndPositionsAreTheLastSealedRuns();
    }

    private void assertEndPositionsAreTheLastSealedRuns() {
        Map<Long, Position> endPositions = new TreeMap<>();
        shard.twin
                .read(PartitionSet.ALL, Position.START, lastSealed)
                .forEach(run -> endPositions.put(run.partition(), run.end()));
        assertThat(shard.logs.history().durable().lastPositions())
                .isEqualTo(endPositions.values().stream().sorted().toList());
    }

    private void start(long seed) {
        windowsPerFile = new int[] {1, 2, 5, 64}[(int) (seed & 3)];
        shard = new TestingShard(seed, windowsPerFile);

        random = shard.world.random();
        partitions = LongStream.generate(() -> PartitionIds.of(random.nextInt(3), random.nextInt(40)))
                .limit(random.nextInt(1, 40))
                .distinct()
                .sorted()
                .toArray();
        fileEnds.clear();
        trimmedEnd = 0;
        Arrays.fill(tableTrims, 0);
        lastChange = 0;
        lastSealed = 0;
        openWindows = 0;
    }

    private void write() {
        shard.stamp += random.nextInt(1, 4);
        List<Run> runs = new ArrayList<>();
        for (int i = 0; i < partitions.length; i++) {
            while (random.nextInt(2 + i * i % 23) == 0) { // Some are busy, some rare; one may come twice.
                int bytes = random.nextInt(random.nextInt(50) == 0 ? 20_000 : 60);
                runs.add(shard.run(partitions[i], random.nextInt(1, 4), bytes, bytes / 4));
                lastChange = shard.stamp;
            }
            if (random.nextInt(4) == 0 || i == partitions.length - 1) {
                shard.append(runs, random.nextBoolean());
                runs.clear();
            }
        }
    }

    private void seal(boolean endFile) {
        shard.seal(endFile);
        modelSeal(endFile);
    }

    private void modelSeal(boolean endFile) {
        openWindows += lastChange > lastSealed ? 1 : 0;
        lastSealed = lastChange;
        if (openWindows > 0 && (endFile || openWindows == windowsPerFile)) {
            fileEnds.add(lastChange);
            openWindows = 0;
        }
    }

    private void trim(long through) {
        fileEnds.stream().filter(end -> end <= through).forEach(end -> trimmedEnd = Math.max(trimmedEnd, end));
        shard.trim(through);
        modelSeal(false);
    }

    private void trimTable() {
        if (!fileEnds.isEmpty()) {
            int table = random.nextInt(TABLES);
            long through = fileEnds.get(random.nextInt(fileEnds.size()));
            tableTrims[table] = Math.max(tableTrims[table], through);
            shard.apply(logs -> logs.trim(TableStamps.of(0, Map.of(table, through))));
            seal(false);
        }
    }

    private void rewrite() {
        History history = shard.logs.history();
        shard.world.await(history.sizes().measure());
        history.rewriter().rewriteDue(table -> true, true);
    }

    /** Reads the files as a replica would that knows of no table's trim. It must be refused exactly where a change has gone. */
    private void assertFilesHoldNoTrimmedTable() {
        Manifest now = shard.logs.history().durable();
        Manifest unaware = new Manifest(
                now.version(),
                now.through(),
                now.openStart(),
                now.openWindows(),
                now.openFirstStamp(),
                TableStamps.ofAll(now.trimmedThrough()),
                now.endPositions());
        SimHost other = shard.world.host("behind");
        other.disk().restore(shard.disk().copy());
        PartitionLogs behind = new Storage(other, windowsPerFile).open(TestingShard.ID, unaware.encode());
        for (Run run : shard.twin.read(PartitionSet.ALL, Position.endOf(trimmedEnd), now.through())) {
            CompletableFuture<Slice> read =
                    behind.read(PartitionSet.of(run.partition()), Position.endOf(run.stamp() - 1), run.stamp(), 1);
            assertThat(shard.world.<String>await(read.handle((slice, error) -> error == null
                            ? slice.pieces().isEmpty() ? "gap" : "kept"
                            : ((BraidException) Futures.cause(error)).code().name())))
                    .isEqualTo(isTrimmed(run) ? "UNAVAILABLE" : "kept");
        }
    }

    private List<Run> readFromTheTrims() {
        List<Run> runs = new ArrayList<>();
        for (Position at = Position.START; at.completeStamp() < shard.stamp; ) {
            Slice slice = shard.world.await(shard.logs.readFrom(
                    TableStamps.of(trimmedEnd, Map.of(0, tableTrims[0], 1, tableTrims[1], 2, tableTrims[2])),
                    PartitionSet.ALL,
                    at,
                    shard.stamp,
                    1000));
            runs.addAll(Piece.runsOf(slice.pieces()));
            at = Position.endOf(slice.through());
        }
        return runs;
    }

    private Stream<Run> trimmed(PartitionSet wanted, Position after) {
        return shard.twin.read(wanted, after, shard.stamp).stream().filter(this::isTrimmed);
    }

    private boolean isTrimmed(Run run) {
        return run.stamp() <= Math.max(trimmedEnd, tableTrims[PartitionIds.table(run.partition())]);
    }

    private void fault() {
        switch (random.nextInt(5)) {
            case 0 -> shard.disk().fill(random.nextInt(2000));
            case 1 -> shard.disk().makeRoom();
            case 2 -> {
                shard.host.kill();
                shard.restart();
            }
            default -> {
                shard.host.crashAfterDiskOperations(random.nextInt(6));
                shard.world.runFor(random.nextLong(20_000));
                shard.restart();
            }
        }
    }

    private void ask() {
        PartitionSet wanted = random.nextInt(3) == 0
                ? PartitionSet.ALL
                : PartitionSet.of(random.ints(random.nextInt(1, 6), 0, partitions.length)
                        .mapToLong(i -> partitions[i])
                        .toArray());
        if (random.nextInt(4) == 0) {
            long stamp = random.nextLong(shard.stamp + 1);
            Long count = answer(wanted, Position.endOf(stamp), () -> shard.logs.countThrough(wanted, stamp));
            assertThat(count).isIn(null, shard.twin.countThrough(wanted, stamp));
            if (count != null) {
                long cut = partitions[(int) (stamp % partitions.length)];
                long[] sums = answer(
                        wanted, Position.endOf(stamp), () -> shard.logs.countThrough(wanted, stamp, new long[] {cut}));
                PartitionSet below = PartitionSet.of(Arrays.stream(partitions)
                        .filter(id -> id < cut && wanted.contains(id))
                        .toArray());
                long expected = shard.twin.countThrough(below, stamp);
                assertThat(sums).isIn(null, new long[] {expected, count - expected});
            }
            return;
        }
        Position after = position();
        long through = random.nextBoolean() ? shard.stamp : random.nextLong(shard.stamp + 1);
        int maxBytes = random.nextInt(1 << random.nextInt(1, 16));
        for (int page = 0; page < 4 && after.completeStamp() < through; page++) {
            Position at = after;
            Slice slice = answer(wanted, at, () -> shard.logs.read(wanted, at, through, maxBytes));
            if (slice == null) {
                return;
            }
            assertThat(slice.through()).isBetween(at.completeStamp() + 1, through);
            assertThat(Piece.runsOf(slice.pieces())).isEqualTo(shard.twin.read(wanted, at, slice.through()));
            assertThat(bytesBeforeLastStamp(Piece.runsOf(slice.pieces()))).isLessThanOrEqualTo(maxBytes);
            after = Position.endOf(slice.through());
        }
    }

    private Position position() {
        List<Run> runs = shard.twin.read(PartitionSet.ALL, Position.START, shard.stamp);
        if (runs.isEmpty() || random.nextInt(3) == 0) {
            return Position.endOf(random.nextLong(shard.stamp + 1));
        }
        Run run = runs.get(random.nextInt(runs.size()));
        return new Position(run.stamp(), run.partition(), run.firstSequence() + random.nextInt(run.count()));
    }

    /** Returns an answer, or null for a cursor that has expired, having checked that it had reason to. */
    private <T> T answer(PartitionSet wanted, Position after, Supplier<CompletableFuture<T>> question) {
        Manifest durable = shard.logs.history().durable();
        boolean lostSome = trimmed(wanted, after).findAny().isPresent();
        try {
            T answer = shard.world.await(Futures.retrying(shard.host.loop(), 2_000_000, question));
            // Until the trimmed files have all been sealed, memory may still serve them.
            assertThat(lostSome
                            && durable.openStart() >= Arrays.stream(tableTrims).reduce(trimmedEnd, Math::max))
                    .as("has expired")
                    .isFalse();
            return answer;
        } catch (BraidException refusal) {
            assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
            assertThat(lostSome).as("a change after the position was trimmed").isTrue();
            return null;
        }
    }

    private static int bytesBeforeLastStamp(List<Run> runs) {
        return runs.stream()
                .filter(run -> run.stamp() < runs.get(runs.size() - 1).stamp())
                .mapToInt(run -> run.changes().length())
                .sum();
    }
}
