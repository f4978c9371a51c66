package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;

import braid.history.Archive;
import braid.history.Journaled;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.readiness.PlainLogs;
import braid.testing.World;
import braid.wire.Bytes;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdlePartitionsTest {
    private static final Bytes CHANGE = Bytes.utf8("change");

    /** Work is counted as the bytes allocated. The simulated workers run on this thread, so theirs count too. */
    @Test
    void sealingAWindowTakesNoWorkForIdlePartitions() {
        long withFew = bytesAllocatedToSeal(1_000);

        assertThat(bytesAllocatedToSeal(100_000)).isLessThan(2 * withFew);
    }

    @Test
    void aQuietTablePaysNothingForTheIdlePartitionsOfOthersInAFilesHeader() {
        World world = new World(1);
        Storage storage = new Storage(world.host("node"), Archive.MAX_WINDOWS_PER_FILE);
        PartitionLogs logs = storage.open(0, null);
        for (int partition = 0; partition < 50_000; partition++) {
            logs.append(1, PlainLogs.unnumbered(partition, 1, CHANGE));
        }
        for (long stamp = 2; stamp <= 5; stamp++) {
            for (int stream = 0; stream < 100; stream++) {
                logs.append(stamp, PlainLogs.unnumbered(PartitionIds.of(1, stream), 1, CHANGE));
            }
            world.await(logs.seal(stamp, Journaled.NOWHERE, true));
        }
        logs.trim(2);
        world.await(logs.seal(6, Journaled.NOWHERE, false));
        long before = storage.partitionsExamined();

        for (int stream = 0; stream < 100; stream++) {
            PartitionSet own = PartitionSet.of(PartitionIds.of(1, stream));
            assertThat(world.await(logs.earliest(own))).isEqualTo(2);
            assertThat(world.await(logs.countThrough(own, 3))).isEqualTo(2);
        }

        assertThat(storage.bytesRead()).isLessThan(storage.bytesStored());
        assertThat(storage.partitionsExamined() - before)
                .as("two headers, once each")
                .isLessThan(3 * 50_000);
    }

    @Test
    void rangesOfDenseAndSparseTablesGetTheTwinsAnswersFromMemoryAndFiles() {
        World world = new World(1);
        RandomGenerator random = world.random();
        Storage storage = new Storage(world.host("node"), 3);
        PartitionLogs logs = storage.open(0, null);
        PlainLogs twin = new PlainLogs();
        LongSupplier anyId = () -> PartitionIds.of(random.nextInt(3) * 15, random.nextInt(1 << random.nextInt(4, 25)));
        IntFunction<long[]> rising = count ->
                LongStream.generate(anyId).distinct().limit(count).sorted().toArray();
        for (long stamp = 1; stamp <= 100; stamp++) {
            for (long partition : rising.apply(60)) {
                logs.append(stamp, PlainLogs.unnumbered(partition, 2, CHANGE));
                twin.append(stamp, partition, 2, CHANGE);
            }
            if (stamp % 10 == 0) {
                world.await(logs.seal(stamp, Journaled.NOWHERE, false));
            }
            for (int question = 0; question < 5; question++) {
                PartitionSet wanted = new PartitionSet(rising.apply(2 * random.nextInt(1, 4)));
                long at = random.nextLong(stamp + 1);
                long cut = anyId.getAsLong();
                assertThat(world.await(logs.countThrough(wanted, at, new long[] {cut})))
                        .containsExactly(
                                twin.countThrough(wanted.within(0, cut), at),
                                twin.countThrough(wanted.within(cut, PartitionIds.END), at));
                Slice slice = world.await(logs.read(wanted, Position.endOf(at), stamp, 1 << 20));
                assertThat(Piece.runsOf(slice.pieces()))
                        .isEqualTo(twin.read(wanted, Position.endOf(at), slice.through()));
            }
        }
        assertThat(storage.emptyPartitionReads()).isZero();
    }

    private static long bytesAllocatedToSeal(int idlePartitions) {
        World world = new World(1);
        PartitionLogs logs = new Storage(world.host("node"), Archive.MAX_WINDOWS_PER_FILE).open(0, null);
        for (int partition = 0; partition < idlePartitions; partition++) {
            logs.append(1, PlainLogs.unnumbered(partition, 1, CHANGE));
        }
        world.await(logs.seal(1, Journaled.NOWHERE, true));
        sealWindows(world, logs, 2);

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        sealWindows(world, logs, 50);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static void sealWindows(World world, PartitionLogs logs, int count) {
        for (int window = 0; window < count; window++) {
            long stamp = logs.lastStamp() + 1;
            logs.append(stamp, PlainLogs.unnumbered(7, 1, CHANGE));
            world.await(logs.seal(stamp, Journaled.NOWHERE, false));
        }
    }
}
