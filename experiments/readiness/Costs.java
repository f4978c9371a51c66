import braid.history.Archive;
import braid.link.Futures;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Run;
import braid.partition.PartitionLogs;
import braid.partition.Storage;
import braid.wire.Bytes;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What Braid's storage costs: catching up on many shards, counting, opening, and an idle partition. */
public final class Costs {
    private static final List<Storage> kept = new ArrayList<>(); // Or one would be freed while the next is measured.

    public static void main(String[] args) throws Exception {
        for (int partitions : new int[] {110_000, 200_000}) { // Just after the map of partitions doubles, and just before.
            try (Machine machine = new Machine(Files.createTempDirectory(Path.of(args[0]), "idle"))) {
                idle(machine, partitions);
            }
        }
        for (int[] shape : new int[][] {{6, 96, 17}, {6, 96, 417}, {96, 6, 17}}) {
            Path folder = Files.createTempDirectory(Path.of(args[0]), "shards");
            try (Machine machine = new Machine(folder)) {
                catchUp(machine, folder, shape[0], shape[1], shape[2]);
            }
        }
        for (int files : new int[] {500, 5_000}) {
            try (Machine machine = new Machine(Files.createTempDirectory(Path.of(args[0]), "files"))) {
                open(machine, files);
            }
        }
    }

    private static void catchUp(Machine machine, Path folder, int shards, int windowCount, int busy) throws Exception {
        List<List<Run>> windows = Stream.generate(new Traffic(417, busy)::window).limit(windowCount).toList();
        Bytes[] states = new Bytes[shards];
        for (int shard = 0; shard < shards; shard++) {
            PartitionLogs logs = machine.open(shard, null);
            for (List<Run> window : windows) {
                states[shard] = machine.write(logs, window);
            }
        }
        long stored = machine.storage.bytesStored();
        System.out.printf("%d shards, %d busy partitions each: %d MiB stored as %d MiB; state %d bytes%n",
                shards, busy, shards * windowCount, stored >> 20, states[0].length());
        List<PartitionLogs> all = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            int maxBytes = round >= 5 ? 512 << 10 : 64 << 10;
            machine.storage = new Storage(machine.host, Archive.MAX_WINDOWS_PER_FILE);
            all.clear();
            for (int shard = 0; shard < shards; shard++) {
                all.add(machine.open(shard, states[shard]));
            }
            if (round == 4) {
                Machine.evict(folder);
            }
            long start = System.nanoTime();
            long cpu = cpuNanos();
            long changes = machine.await(() -> Futures.all(all.stream()
                            .map(logs -> Machine.drain(logs, PartitionSet.ALL, Position.START, maxBytes, 0))
                            .toList()))
                    .stream().mapToLong(count -> count).sum();
            System.out.printf("  %d KB, %s: %.1f million changes a second, %.1f million a second of CPU, %.2f bytes read for each stored%n",
                    maxBytes >> 10, round == 4 ? "cold" : "warm", changes * 1e3 / (System.nanoTime() - start),
                    changes * 1e3 / (cpuNanos() - cpu), (double) machine.storage.bytesRead() / stored);
        }
        long start = System.nanoTime();
        for (int i = 0; i < 1000; i++) {
            long stamp = windows.get(i * 37 % windowCount).get(i).stamp();
            machine.await(() -> all.get(0).countThrough(PartitionSet.ALL, stamp));
        }
        System.out.printf("  countThrough: %.2f ms%n", (System.nanoTime() - start) / 1e9);
    }

    private static void open(Machine machine, int files) {
        machine.storage = new Storage(machine.host, 1);
        PartitionLogs writer = machine.open(0, null);
        Traffic traffic = new Traffic(417, 417);
        Bytes state = null;
        for (int i = 0; i < files; i++) {
            state = machine.write(writer, traffic.next());
        }
        for (int round = 0; round < 4; round++) {
            machine.storage = new Storage(machine.host, 1);
            long start = System.nanoTime();
            PartitionLogs logs = machine.open(0, state);
            long open = System.nanoTime();
            machine.await(() -> logs.read(PartitionSet.ALL, Position.START, logs.lastStamp(), 1));
            System.out.printf("%d files: open in %.2f ms, first history read after %.1f ms%n",
                    files, (open - start) / 1e6, (System.nanoTime() - start) / 1e6);
            while (!machine.await(() -> CompletableFuture.completedFuture(logs.history().endedFiles().get(files - 1).isEnded()))) {
                Thread.onSpinWait();
            }
            System.out.printf("  all trailers read after %.0f ms%n", (System.nanoTime() - start) / 1e6);
        }
    }

    private static void idle(Machine machine, int partitions) {
        PartitionLogs logs = machine.open(0, null);
        long before = heapBytes();
        machine.write(logs, LongStream.range(0, partitions)
                .mapToObj(id -> new Run((1L << 60) + (id << 20), id, 0, 1000, Bytes.utf8("x")))
                .toList());
        machine.write(logs, List.of());
        System.out.printf("%d idle partitions: %d bytes each%n", partitions, (heapBytes() - before) / partitions);
        kept.add(machine.storage);
    }

    private static long heapBytes() {
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getCollectionUsage() != null)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }

    /** Returns the CPU time of the loop and the workers, and the time of collections; not that of the compiler. */
    private static long cpuNanos() {
        var threads = ManagementFactory.getThreadMXBean();
        long collecting = ManagementFactory.getGarbageCollectorMXBeans().stream().mapToLong(gc -> gc.getCollectionTime()).sum();
        return collecting * 1_000_000 + LongStream.of(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
    }
}
