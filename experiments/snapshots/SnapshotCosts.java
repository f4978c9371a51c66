import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.protocol.StatsProtocol.GetStats;
import braid.protocol.StatsProtocol.Stats;
import braid.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Fills a table that keeps its latest values, and reads checked snapshots of it beside a live reader: KEYS PARTITIONS PORT. */
public final class SnapshotCosts {
    private static final int STREAMS = 12;
    private static final int THREADS = 3;
    private static final int VALUE_BYTES = 100;
    private static final int RANDOM_BYTES = 24;

    private static final List<Long> waits = new ArrayList<>();
    private static final AtomicLong firstRowAt = new AtomicLong();

    public static void main(String[] args) throws Exception {
        int keys = Integer.parseInt(args[0]);
        int partitions = Integer.parseInt(args[1]);
        ClusterPlan plan = ClusterPlan.of(3)
                .withPort(Integer.parseInt(args[2]))
                .withSettings(Map.of("retention", "60s"))
                .withJavaOptions(List.of(System.getProperty("node.options", "-Xms512m -Xmx512m").split(" ")));
        LocalCluster cluster = LocalCluster.up(Files.createTempDirectory("snapshots"), plan);
        try (BraidClient braid = BraidClient.connect(cluster.servers())) {
            braid.await(braid.admin().createTable("rows", partitions, "", STREAMS));
            braid.await(braid.admin().createTable("live", 120));
            braid.await(braid.admin().keepLatest("rows"));
            long began = System.nanoTime();
            inParallel(part -> write(cluster, keys, part, 1));
            inParallel(part -> write(cluster, keys, part, 2));
            System.out.printf("wrote %,d keys, and a fifth of them again, in %.0f s%n", keys, secondsSince(began));
            startLiveTeam(cluster);
            for (int round = 0; round < 4; round++) {
                Thread.sleep(round == 0 ? 3_000 : 500);
                takeP99();
                Thread.sleep(3_000);
                double healthy = takeP99();
                double cpu = cpuSeconds(cluster);
                began = System.nanoTime();
                firstRowAt.set(0);
                BitSet seen = new BitSet();
                inParallel(part -> read(cluster, part)).forEach(seen::or);
                double seconds = secondsSince(began);
                if (seen.cardinality() != keys - keys / 10) {
                    throw new IllegalStateException("The snapshot has " + seen.cardinality() + " keys");
                }
                System.out.printf(
                        "snapshot: first row after %.1f s, all in %.1f s, %.2f million rows/s, %.1f s of nodes' CPU; live p99 %.1f ms, before %.1f ms%n",
                        (firstRowAt.get() - began) / 1e9, seconds, seen.cardinality() / seconds / 1e6, cpuSeconds(cluster) - cpu, takeP99(), healthy);
            }
            for (int node = 0; node < 3; node++) {
                report(cluster, node);
            }
        } finally {
            cluster.close();
            cluster.delete();
        }
        System.exit(0);
    }

    /** The second pass replaces every tenth key, and deletes another tenth. */
    private static boolean write(LocalCluster cluster, int keys, int part, int pass) {
        try (BraidClient braid = BraidClient.connect(cluster.servers())) {
            for (int key = part; key < keys; key += THREADS) {
                if (pass == 1 || key % 10 < 2) {
                    Bytes value = pass == 2 && key % 10 == 0 ? null : value(key, pass);
                    var unused = braid.writer().write("rows", Bytes.utf8("customer-" + key), value, List.of());
                }
            }
            braid.await(braid.writer().flush());
        }
        return true;
    }

    private static Bytes value(int key, int pass) {
        ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES).putInt(key).putInt(pass);
        SplittableRandom random = new SplittableRandom(2L * key + pass);
        for (int i = 0; i < RANDOM_BYTES; i += Long.BYTES) {
            value.putLong(random.nextLong());
        }
        return Bytes.of(value.array());
    }

    private static BitSet read(LocalCluster cluster, int part) {
        int[] streams = IntStream.range(0, STREAMS).filter(s -> s % THREADS == part).toArray();
        BitSet seen = new BitSet();
        try (BraidClient braid = BraidClient.connect(cluster.servers());
                Reader reader = braid.reader(ReadOptions.feed("rows").streams(streams).from(Start.snapshot()))) {
            for (int marks = 0; marks < streams.length; ) {
                Batch batch = reader.poll(Duration.ofMinutes(10));
                marks += batch.endsSnapshot() ? 1 : 0;
                for (Scan row = batch.scan(); row.next(); ) {
                    ByteBuffer value = ByteBuffer.wrap(row.bytes().array(), row.bytes().valueOffset(), VALUE_BYTES);
                    int key = value.getInt();
                    if (seen.get(key) || key % 10 == 0 || value.getInt() != (key % 10 == 1 ? 2 : 1)) {
                        throw new IllegalStateException("Key " + key + " is repeated, deleted or old");
                    }
                    seen.set(key);
                }
                if (!seen.isEmpty()) {
                    firstRowAt.compareAndSet(0, System.nanoTime());
                }
            }
        }
        return seen;
    }

    /** About a thousand writes a second to another table, and their reader. */
    private static void startLiveTeam(LocalCluster cluster) {
        BraidClient braid = BraidClient.connect(cluster.servers());
        Reader reader = braid.reader(ReadOptions.feed("live").from(Start.latest()));
        reader.onReady(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                synchronized (waits) {
                    batch.forEach(change -> waits.add(System.nanoTime() - Long.parseLong(change.valueText())));
                }
            }
        });
        Thread writer = new Thread(() -> {
            for (int i = 0; ; i++) {
                var unused = braid.writer().put("live", "key" + i % 1000, String.valueOf(System.nanoTime()));
                LockSupport.parkNanos(1_000_000);
            }
        });
        writer.setDaemon(true);
        writer.start();
    }

    private static double takeP99() {
        synchronized (waits) {
            Collections.sort(waits);
            double p99 = waits.isEmpty() ? Double.NaN : waits.get(waits.size() * 99 / 100) / 1e6;
            waits.clear();
            return p99;
        }
    }

    private static void report(LocalCluster cluster, int node) throws Exception {
        try (BraidClient braid = BraidClient.builder().servers(cluster.address(node)).withoutAddressSearch().build()) {
            Stats stats = braid.await(braid.call(new GetStats()));
            String peak = Files.readAllLines(Path.of("/proc/" + cluster.pid(node).orElseThrow() + "/status")).stream()
                    .filter(line -> line.startsWith("VmHWM"))
                    .findAny()
                    .orElseThrow();
            System.out.printf(
                    "node %d: %,d MB of values, %,d MB compacted as leader, %,d MB copied, peak resident %,d MB%n",
                    stats.node(),
                    stats.get("latest_stored_bytes") / 1_000_000,
                    stats.get("latest_written_bytes_total") / 1_000_000,
                    stats.get("latest_copied_bytes_total") / 1_000_000,
                    Long.parseLong(peak.replaceAll("\\D", "")) / 1000);
        }
    }

    private static double cpuSeconds(LocalCluster cluster) {
        return IntStream.range(0, 3)
                .mapToObj(node -> ProcessHandle.of(cluster.pid(node).orElseThrow()).orElseThrow())
                .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
                .sum();
    }

    private static <T> List<T> inParallel(IntFunction<T> part) {
        return IntStream.range(0, THREADS)
                .mapToObj(i -> CompletableFuture.supplyAsync(() -> part.apply(i), task -> new Thread(task).start()))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
