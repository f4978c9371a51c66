import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import braid.history.Archive;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Run;
import braid.partition.PartitionLogs;
import braid.partition.Storage;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Compression;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The time to write 256 MiB of one shard's changes and to read some of them back, in three ways. */
public final class CatchUp {
    private static final int WINDOWS = 256;
    private static final int PARTITIONS = 417;

    record Result(long changes, long bytes) {}

    interface Way {
        void write(List<Run> window) throws Exception;

        Result read(PartitionSet set) throws Exception;
    }

    public static void main(String[] args) throws Exception {
        List<List<Run>> windows = Stream.generate(new Traffic(PARTITIONS, 17)::window).limit(WINDOWS).toList();
        List<String> names = List.of("Readiness", "Polling", "Scan");
        List<Path> folders = new ArrayList<>();
        for (String name : names) {
            folders.add(Files.createDirectory(Path.of(args[0], name)));
        }
        try (Machine machine = new Machine(folders.get(0))) {
            List<Way> ways = List.of(new Readiness(machine), new Polling(folders.get(1)), new Scan(folders.get(2)));
            for (int w = 0; w < 3; w++) {
                long start = System.nanoTime();
                for (List<Run> window : windows) {
                    ways.get(w).write(window);
                }
                System.out.printf("%s: %.1f ms to write a window%n", names.get(w), (System.nanoTime() - start) / 1e6 / WINDOWS);
            }
            Map<String, PartitionSet> readers = new TreeMap<>(Map.of(
                    "quiet table", Traffic.QUIET, "a tenth", PartitionSet.range(0, 42), "everything", PartitionSet.ALL));
            for (var reader : readers.entrySet()) {
                for (int w = 0; w < 3; w++) {
                    double[] warm = new double[7];
                    double[] cold = new double[3];
                    Result result = null;
                    for (int round = 0; round < 10; round++) {
                        if (round >= 7) {
                            Machine.evict(folders.get(w));
                        }
                        long start = System.nanoTime();
                        result = ways.get(w).read(reader.getValue());
                        (round < 7 ? warm : cold)[round % 7] = (System.nanoTime() - start) / 1e6;
                    }
                    Arrays.sort(warm);
                    Arrays.sort(cold);
                    System.out.printf("| %s | %s | %,d | %,d | %.1f | %.1f |%n",
                            reader.getKey(), names.get(w), result.changes, result.bytes, warm[3], cold[1]);
                }
            }
        }
    }

    /** Braid's way, 64 KB a read, with empty caches each time. */
    static final class Readiness implements Way {
        final Machine machine;
        final PartitionLogs writer;
        Bytes state;

        Readiness(Machine machine) {
            this.machine = machine;
            this.writer = machine.open(0, null);
        }

        public void write(List<Run> window) {
            state = machine.write(writer, window);
        }

        public Result read(PartitionSet set) {
            machine.storage = new Storage(machine.host, Archive.MAX_WINDOWS_PER_FILE);
            PartitionLogs logs = machine.open(0, state);
            long changes = machine.await(() -> Machine.drain(logs, set, Position.START, 64 << 10, 0));
            return new Result(changes, machine.storage.bytesRead());
        }
    }

    /** A file for each partition. A reader opens all of its own, and sorts what it finds in memory. */
    record Polling(Path folder) implements Way {
        public void write(List<Run> window) throws IOException {
            Map<Long, List<Run>> logs = new TreeMap<>();
            window.forEach(run -> logs.computeIfAbsent(run.partition(), id -> new ArrayList<>()).add(run));
            for (var log : logs.entrySet()) {
                append(folder.resolve("" + log.getKey()), log.getValue());
            }
        }

        public Result read(PartitionSet set) throws IOException {
            long quiet = PartitionIds.of(1, 0);
            LongStream all = LongStream.concat(
                    LongStream.range(0, PARTITIONS), LongStream.range(quiet, quiet + Traffic.QUIET_PARTITIONS));
            List<Run> runs = new ArrayList<>();
            long bytes = 0;
            for (long partition : all.filter(set::contains).toArray()) {
                Path file = folder.resolve("" + partition);
                bytes += Files.exists(file) ? scan(file, set, runs::add) : 0;
            }
            runs.sort(Run.STREAM_ORDER);
            return new Result(runs.stream().mapToLong(Run::count).sum(), bytes);
        }
    }

    /** One file in stream order. A reader expands all of it, and filters. */
    record Scan(Path folder) implements Way {
        public void write(List<Run> window) throws IOException {
            append(folder.resolve("log"), window);
        }

        public Result read(PartitionSet set) throws IOException {
            long[] changes = {0};
            long bytes = scan(folder.resolve("log"), set, run -> changes[0] += run.count());
            return new Result(changes[0], bytes);
        }
    }

    static void append(Path file, List<Run> runs) throws IOException {
        ByteWriter raw = new ByteWriter();
        for (Run run : runs) {
            raw.writeVarint(run.stamp());
            raw.writeVarint(run.partition());
            raw.writeVarint(run.count());
            raw.writeSized(run.changes());
        }
        Bytes block = Compression.compress(raw.view());
        ByteBuffer out = ByteBuffer.allocate(12 + block.length());
        out.putInt(block.length()).putInt(raw.size()).putInt(block.checksum()).put(block.array()).flip();
        try (FileChannel channel = FileChannel.open(file, CREATE, APPEND)) {
            channel.write(out);
            channel.force(false);
        }
    }

    static long scan(Path file, PartitionSet set, Consumer<Run> into) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer head = ByteBuffer.allocate(12);
            while (channel.read(head.clear()) > 0) {
                Bytes block = Bytes.of(new byte[head.getInt(0)]);
                byte[] raw = new byte[head.getInt(4)];
                channel.read(ByteBuffer.wrap(block.array()));
                if (block.checksum() != head.getInt(8)) {
                    throw new IOException("damaged");
                }
                Compression.expand(block, raw, raw.length);
                for (ByteReader in = Bytes.of(raw).reader(); in.hasRemaining(); ) {
                    Run run = new Run(in.readVarint(), in.readVarint(), 0, (int) in.readVarint(), in.readSized());
                    if (set.contains(run.partition())) {
                        into.accept(run);
                    }
                }
            }
            return channel.size();
        }
    }
}
