import braid.client.Batch;
import java.util.TreeMap;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Fills a table, and then reads all of it in several ways beside a live team of another table. */
public final class CatchingUp {
    private static final int PARTITIONS = 40_000;
    private static final int STREAMS = 32;
    private static final int WORKERS = 8;
    private static final int WRITERS = 4;
    private static final int BUSY_KEYS = 1_600;
    private static final int QUIET_ONE_IN = 1_000;
    private static final long BUCKET_NANOS = 100_000;

    private static final long CHANGES = Long.getLong("changes", 10_000_000);
    private static final AtomicLongArray waits = new AtomicLongArray(100_000);

    public static void main(String[] args) throws Exception {
        String kept = System.getProperty("folder");
        Path folder = kept == null ? Files.createTempDirectory("catching-up") : Path.of(kept);
        boolean isFilled = LocalCluster.isIn(folder);
        String shards = System.getProperty("shards");
        ClusterPlan plan = ClusterPlan.of(3)
                .withPort(Integer.getInteger("port", 0))
                .withSettings(shards == null ? Map.of() : Map.of("cluster.shards", shards))
                .withJavaOptions(List.of("-Xmx1g"));
        LocalCluster cluster = LocalCluster.up(folder, plan);
        try (BraidClient braid = BraidClient.connect(cluster.servers())) {
            if (!isFilled) {
                braid.await(braid.admin().createTable("orders", PARTITIONS, "", STREAMS));
                braid.await(braid.admin().createTable("live", PARTITIONS, "", STREAMS));
                braid.await(braid.admin().createTable("quiet", 120));
                long rate = Long.getLong("fill", 150_000);
                sum(WRITERS, part -> write(cluster, "orders", part, CHANGES / WRITERS, rate / WRITERS));
            }
            startLiveTeam(cluster, Long.getLong("live", 100_000));
            Thread.sleep(10_000);
            for (String way : System.getProperty("ways", "whole,whole,cold-whole,streams,cold-streams,cold-quiet,http,refill").split(",")) {
                time(cluster, way);
            }
        } finally {
            cluster.close();
            if (kept == null) {
                cluster.delete();
            }
        }
        System.exit(0);
    }

    private static void time(LocalCluster cluster, String way) throws Exception {
        if (way.startsWith("cold-")) {
            run("find", cluster.folder().toString(), "-type", "f", "-size", "+1M", "-ignore_readdir_race",
                    "-exec", "dd", "if={}", "iflag=nocache", "count=0", "status=none", ";").waitFor();
        } else if (way.equals("refill")) {
            cluster.kill(2);
            cluster.wipeDisk(2);
            Thread.sleep(3_000);
        }
        Thread.sleep(500);
        takeP99();
        Thread.sleep(2_000);
        double healthy = takeP99();
        double cpu = cpuSeconds(cluster);
        long began = System.nanoTime();
        long expected = way.endsWith("quiet") ? CHANGES / QUIET_ONE_IN : CHANGES;
        long read = switch (way.replace("cold-", "")) {
            case "whole" -> read(cluster, ReadOptions.feed("orders"));
            case "quiet" -> read(cluster, ReadOptions.feed("quiet"));
            case "streams" -> sum(WORKERS, part -> read(cluster, ReadOptions.feed("orders")
                    .streams(IntStream.range(0, STREAMS).filter(s -> s % WORKERS == part).toArray())));
            case "http" -> lines(URI.create("http://" + cluster.httpAddress(1)
                    + "/v1/feeds/orders/changes?format=lines&until_now=true&from=earliest").toURL().openStream());
            case "kafka" -> lines(run("kcat", "-C", "-q", "-e", "-b", cluster.kafkaAddress(1), "-t", "orders", "-f", "\\n",
                    "-X", "queued.min.messages=10000000", "-X", "queued.max.messages.kbytes=1000000").getInputStream());
            case "refill" -> refill(cluster);
            default -> throw new IllegalArgumentException("There is no way '" + way + "'");
        };
        double seconds = (System.nanoTime() - began) / 1e9;
        if (read != expected && !way.equals("refill")) {
            throw new IllegalStateException(way + " read " + read + " of " + expected);
        }
        System.out.printf("%-12s %5.2f s, %6.2f M%s/s, nodes %4.1f cores; live p99 %5.1f ms, before %5.1f%n",
                way, seconds, read / seconds / 1e6, way.equals("refill") ? "B" : "", (cpuSeconds(cluster) - cpu) / seconds, takeP99(), healthy);
    }

    /** Values are like Tidewell's, and begin with the time at which they were due. */
    private static long write(LocalCluster cluster, String table, int seed, long count, long rate) {
        SplittableRandom random = new SplittableRandom(seed);
        try (BraidClient braid = BraidClient.connect(cluster.servers())) {
            long began = System.nanoTime();
            for (long i = 0; i < count; i++) {
                long due = began + (long) (i * 1e9 / rate);
                LockSupport.parkNanos(due - System.nanoTime());
                StringBuilder text = new StringBuilder("12345678");
                for (int item = 1 + random.nextInt(3); item > 0; item--) {
                    text.append(",\"sku\":\"SKU-").append(random.nextInt(10_000, 100_000))
                            .append("\",\"qty\":").append(random.nextInt(1, 21))
                            .append(",\"cents\":").append(random.nextInt(100, 10_000))
                            .append(",\"state\":\"placed\",\"ref\":\"").append(HexFormat.of().toHexDigits(random.nextLong()))
                            .append(HexFormat.of().toHexDigits(random.nextInt())).append('"');
                }
                Bytes value = Bytes.utf8(text.toString());
                ByteBuffer.wrap(value.array()).putLong(due);
                Bytes key = Bytes.utf8("customer-" + (i / 200 + (long) (BUSY_KEYS * Math.pow(random.nextDouble(), 3))));
                var unused = braid.writer().write(table, key, value, List.of());
                if (table.equals("orders") && i % QUIET_ONE_IN == 0) {
                    unused = braid.writer().write("quiet", key, value, List.of());
                }
            }
            braid.await(braid.writer().flush());
        }
        return count;
    }

    private static long read(LocalCluster cluster, ReadOptions options) {
        long[] sequences = new long[PARTITIONS];
        try (BraidClient braid = BraidClient.connect(cluster.servers());
                Reader reader = braid.reader(options.from(Start.earliest()).untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(Duration.ofMillis(20));
                for (Scan change = batch == null ? null : batch.scan(); change != null && change.next(); ) {
                    if (change.sequence() != ++sequences[change.partition()]
                            || change.bytes().array()[change.bytes().valueOffset() + Long.BYTES] != ',') {
                        throw new IllegalStateException("Partition " + change.partition() + " is wrong at " + change.sequence());
                    }
                }
            }
        }
        return LongStream.of(sequences).sum();
    }

    private static long lines(InputStream text) throws IOException {
        long lines = 0;
        byte[] buffer = new byte[1 << 16];
        for (int size; (size = text.read(buffer)) >= 0; ) {
            for (int i = 0; i < size; i++) {
                lines += buffer[i] == '\n' ? 1 : 0;
            }
        }
        return lines;
    }

    /** Starts the emptied node, and waits until it is ready. Returns the bytes that it then stores. */
    private static long refill(LocalCluster cluster) throws Exception {
        cluster.start(2);
        TreeMap<Long, Long> timeBySize = new TreeMap<>();
        while (run("curl", "-sf", "-m", "0.3", "-o", "/dev/null", "http://" + cluster.httpAddress(2) + "/ready").waitFor() != 0) {
            String size = new String(run("du", "-sB1", cluster.dataDir(2).toString()).getInputStream().readAllBytes());
            timeBySize.putIfAbsent(Long.parseLong(size.split("\t")[0]), System.nanoTime());
            Thread.sleep(50);
        }
        var from = timeBySize.ceilingEntry(timeBySize.lastKey() / 10);
        var to = timeBySize.floorEntry(timeBySize.lastKey() * 8 / 10);
        System.out.printf("copying went at %.0f MB/s%n", 1e3 * (to.getKey() - from.getKey()) / (to.getValue() - from.getValue()));
        return timeBySize.lastKey();
    }

    private static void startLiveTeam(LocalCluster cluster, long rate) {
        Reader reader = BraidClient.connect(cluster.servers()).reader(ReadOptions.feed("live").from(Start.latest()));
        reader.onReady(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                long now = System.nanoTime();
                for (Scan change = batch.scan(); change.next(); ) {
                    long due = ByteBuffer.wrap(change.bytes().array()).getLong(change.bytes().valueOffset());
                    waits.incrementAndGet((int) Math.max(0, Math.min(waits.length() - 1, (now - due) / BUCKET_NANOS)));
                }
            }
        });
        Thread writer = new Thread(() -> write(cluster, "live", -1, Long.MAX_VALUE, rate));
        writer.setDaemon(true);
        writer.start();
    }

    private static double takeP99() {
        long[] counts = IntStream.range(0, waits.length()).mapToLong(i -> waits.getAndSet(i, 0)).toArray();
        long below = LongStream.of(counts).sum() * 99 / 100;
        int bucket = 0;
        while ((below -= counts[bucket]) > 0) {
            bucket++;
        }
        return bucket * BUCKET_NANOS / 1e6;
    }

    private static double cpuSeconds(LocalCluster cluster) {
        return cluster.running().stream()
                .map(node -> ProcessHandle.of(cluster.pid(node).orElseThrow()).orElseThrow())
                .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
                .sum();
    }

    private static Process run(String... command) throws IOException {
        return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    }

    private static long sum(int threads, IntToLongFunction part) {
        List<CompletableFuture<Long>> parts = new ArrayList<>();
        IntStream.range(0, threads).forEach(i -> parts.add(
                CompletableFuture.supplyAsync(() -> part.applyAsLong(i), task -> new Thread(task).start())));
        return parts.stream().mapToLong(CompletableFuture::join).sum();
    }
}
