package braid.partition;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import braid.history.Copies;
import braid.history.IndexRepair;
import braid.history.Journaled;
import braid.history.Manifest;
import braid.history.Outline;
import braid.index.IndexFolder;
import braid.index.IndexLayer;
import braid.link.Futures;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.readiness.PlainLogs;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One replica's partition logs on a simulated machine, with a log to replay after a crash and a plain twin. */
final class TestingShard {
    static final int ID = 3;

    final World world;
    final SimHost host;
    final PlainLogs twin = new PlainLogs();
    Storage storage;
    PartitionLogs logs;
    long stamp;
    Bytes checkpoint;
    Journaled journaled = Journaled.NOWHERE;

    /** How many ends must have moved for a flush. Memory keeps none that it can evict. */
    int flushFrom = Integer.MAX_VALUE;

    private final int windowsPerFile;
    private final List<Consumer<PartitionLogs>> log = new ArrayList<>();
    private int checkpointed;

    TestingShard(long seed, int windowsPerFile) {
        this(new World(seed), "node", windowsPerFile);
    }

    TestingShard(World world, String name, int windowsPerFile) {
        this.world = world;
        this.host = world.host(name);
        this.windowsPerFile = windowsPerFile;
        open();
    }

    SimDisk disk() {
        return host.disk();
    }

    List<String> files() {
        return disk().list("history.");
    }

    /** Appends one entry, with a run of 100 bytes for each of these rising partitions. Returns its stamp. */
    long write(long... partitions) {
        stamp++;
        for (long partition : partitions) {
            append(partition, 1, 100);
        }
        return stamp;
    }

    /** Appends a run at the present stamp. Its bytes do not compress. */
    void append(long partition, int count, int bytes) {
        append(List.of(run(partition, count, bytes, bytes)), false);
    }

    /** Makes a run at the present stamp, of which only so many bytes are random. */
    Run run(long partition, int count, int bytes, int randomBytes) {
        byte[] changes = new byte[randomBytes];
        new SplittableRandom(stamp * 31 + partition).nextBytes(changes);
        Bytes all = Bytes.of(Arrays.copyOf(changes, bytes));
        return new Run(stamp, partition, twin.append(stamp, partition, count, all), count, all);
    }

    /** Appends runs of the present stamp, in a piece for each table. */
    void append(List<Run> runs, boolean compress) {
        long at = stamp;
        long[] partitions = runs.stream().mapToLong(Run::partition).toArray();
        for (Piece piece : Piece.of(runs)) {
            Piece logged = compress ? piece.compressed() : piece;
            apply(logs -> {
                lookUp(partitions);
                assertThat(logs.append(at, logged)).isEqualTo(logged);
            });
        }
    }

    void seal(boolean endFile) {
        long at = ++stamp;
        int index = log.size() + 1;
        apply(logs -> Futures.whenDone(
                host.loop(),
                logs.seal(at, journaled, endFile, flushFrom),
                manifest -> {
                    assertThat(index).as("seals complete in order").isGreaterThan(checkpointed);
                    checkpoint = manifest.encode();
                    checkpointed = index;
                    logs.onCheckpointed(manifest);
                },
                abandoned -> {}));
    }

    /** Writes windows of one entry each, and waits until they are durable. */
    void writeWindows(int count, long... partitions) {
        for (int i = 0; i < count; i++) {
            write(partitions);
            seal(false);
        }
        settle();
    }

    void trim(long throughStamp) {
        apply(logs -> logs.trim(throughStamp));
        seal(false);
    }

    void settle() {
        world.runFor(Duration.ofSeconds(5));
    }

    /** Restarts from the last checkpoint, after a power cut if the machine is up, and replays the log from there. */
    void restart() {
        host.restart();
        open();
        List.copyOf(log.subList(checkpointed, log.size())).forEach(entry -> entry.accept(logs));
    }

    /** Reads up to the present in small slices. */
    List<Run> read(PartitionSet partitions, Position after) {
        return read(partitions, after, 1000);
    }

    List<Run> read(PartitionSet partitions, Position after, int maxBytes) {
        List<Run> runs = new ArrayList<>();
        for (Position at = after; at.completeStamp() < stamp; ) {
            Slice slice = world.await(logs.read(partitions, at, stamp, maxBytes));
            assertThat(slice.through()).isGreaterThan(at.completeStamp());
            runs.addAll(Piece.runsOf(slice.pieces()));
            at = Position.endOf(slice.through());
        }
        return runs;
    }

    void assertServesAllAfter(Position after) {
        assertThat(read(PartitionSet.ALL, after)).isEqualTo(twin.read(PartitionSet.ALL, after, stamp));
    }

    /** Makes the file that follows a stamp whole from another replica, and returns how many parts that took. */
    int copyFile(TestingShard from, Manifest manifest, long after) {
        Copies theirs = from.logs.history().copies();
        Copies ours = logs.history().copies();
        Outline outline = world.await(theirs.outline(after)).asOf(manifest);
        int copied = 0;
        for (int part = 0; part < outline.parts(); part++) {
            if (!world.await(ours.has(outline, part))) {
                world.await(ours.write(outline, part, world.await(theirs.read(outline.start(), part))));
                copied++;
            }
        }
        world.await(ours.finish(outline, host.loop().wallMicros() / 1000));
        logs.history().onRepaired(after, outline.through());
        return copied;
    }

    void lookUp(long... partitions) {
        while (!Arrays.stream(partitions).allMatch(logs::knowsEndOf)) {
            world.await(logs.lookUp(Arrays.stream(partitions)));
        }
    }

    IndexRepair.Source asSource() {
        return new IndexRepair.Source() {
            @Override
            public CompletableFuture<List<IndexLayer>> layers() {
                return completedFuture(logs.history().index().soundLayers());
            }

            @Override
            public CompletableFuture<IndexFolder.Chunk> read(IndexLayer layer, long offset) {
                return logs.history().index().read(layer, offset);
            }
        };
    }

    void apply(Consumer<PartitionLogs> entry) {
        log.add(entry);
        entry.accept(logs);
    }

    private void open() {
        storage = new Storage(host, windowsPerFile);
        logs = storage.open(ID, checkpoint);
        logs.keepEnds(0);
    }
}
