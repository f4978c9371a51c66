import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Scan;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.wire.Bytes;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Gives each of thousands of teams a group, writes unevenly to their tables, and checks every delivery. See the README. */
public final class ManyTeams {
    private static final Map<String, String> OPTIONS = new TreeMap<>();
    private static final String DEFAULTS =
            "tables=5000 teams=5000 width=0 clients=16 rate=5000 warmup=30 seconds=15 event=none table= heap=2g java= port=0";
    private static final int KEYS = 64;
    private static final int AT_ONCE = 16;

    private static final Recorder waits = new Recorder(3);
    private static final AtomicLong delivered = new AtomicLong();
    private static final AtomicLong owed = new AtomicLong();
    private static final CompletableFuture<Void> failure = new CompletableFuture<>();
    private static final HttpClient http = HttpClient.newHttpClient();
    private static LocalCluster cluster;
    private static volatile boolean writing = true;

    public static void main(String[] args) throws Exception {
        Arrays.stream(DEFAULTS.split(" ")).map(option -> option.split("=", 2)).forEach(pair -> OPTIONS.put(pair[0], pair[1]));
        for (String arg : args) {
            String[] pair = arg.split("=", 2);
            if (pair.length < 2 || OPTIONS.replace(pair[0], pair[1]) == null) {
                throw new IllegalArgumentException("The options are " + DEFAULTS);
            }
        }
        String java = "-Xms%1$s -Xmx%1$s %2$s".formatted(OPTIONS.get("heap"), OPTIONS.get("java"));
        ClusterPlan plan = ClusterPlan.of(3).withPort(option("port")).withJavaOptions(List.of(java.split(" ")));
        cluster = LocalCluster.up(Files.createTempDirectory("many-teams"), plan);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.close();
            cluster.delete();
        }));
        try {
            run();
            System.exit(0);
        } catch (RuntimeException e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    private static void run() throws Exception {
        int tables = option("tables");
        int width = option("width");
        BraidClient admin = BraidClient.connect(cluster.servers());
        timed("tables made", tables, table -> createTable(admin, "table" + table));
        if (option("teams") == 0) {
            System.out.printf("%,d tables listed%n", admin.await(admin.admin().list()).size());
            Thread.sleep(option("warmup") * 1000L);
            System.out.printf("%.2f cores without writes%n", coresOver(option("seconds")));
            return;
        }
        SplittableRandom random = new SplittableRandom();
        int[][] wanted = new int[option("teams")][];
        Arrays.setAll(wanted, team -> width == 0 ? new int[] {team % tables} : random.ints(0, tables).distinct().limit(width).toArray());
        if (width > 0) {
            timed("feeds made", wanted.length, team -> admin.admin()
                    .createFeed("feed" + team, Arrays.stream(wanted[team]).mapToObj(table -> "table" + table).toList(), List.of(), 0));
        }
        List<BraidClient> clients = IntStream.range(0, option("clients"))
                .mapToObj(i -> BraidClient.connect(cluster.servers()))
                .toList();
        timed("groups joined", wanted.length, team -> clients.get(team % clients.size())
                .joinAsync(GroupOptions.of("team" + team, width == 0 ? "table" + wanted[team][0] : "feed" + team)
                        .startingAt(Start.latest()))
                .thenAccept(worker -> follow(worker, wanted[team])));

        int[] audience = new int[tables];
        Arrays.stream(wanted).flatMapToInt(Arrays::stream).forEach(table -> audience[table]++);
        BraidClient source = BraidClient.connect(cluster.servers());
        int[] counts = new int[tables * KEYS];
        timed("tables first written", tables, table -> write(source, table * KEYS, System.nanoTime(), counts, audience));
        Thread writer = new Thread(() -> keepWriting(source, counts, audience));
        writer.start();
        Thread.sleep(option("warmup") * 1000L);
        waits.reset();
        System.out.println("measuring");
        disturb(admin);
        double busy = coresOver(option("seconds"));
        writing = false;
        writer.join();
        for (int i = 0; delivered.get() < owed.get() && i < 1200 && !failure.isDone(); i++) {
            Thread.sleep(100);
        }
        failure.getNow(null);
        if (delivered.get() != owed.get()) {
            throw new IllegalStateException(delivered + " deliveries of " + owed);
        }
        Histogram all = waits.getIntervalHistogram();
        System.out.printf(
                "%,d deliveries checked; wait p50 %.1f ms, p99 %.1f ms, longest %.0f ms; %.2f cores%n",
                delivered.get(), all.getValueAtPercentile(50) / 1e3, all.getValueAtPercentile(99) / 1e3, all.getMaxValue() / 1e3, busy);
        Thread.sleep(6_000);
        System.out.printf("%.2f cores without writes%n", coresOver(5));
    }

    /** HTTP takes any release's options for a table. */
    private static CompletableFuture<?> createTable(BraidClient admin, String name) {
        if (OPTIONS.get("table").isEmpty()) {
            return admin.admin().createTable(name, KEYS);
        }
        String body = "{\"name\": \"%s\", \"partitions\": %d, %s}".formatted(name, KEYS, OPTIONS.get("table"));
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + cluster.httpAddress(0) + "/v1/tables"))
                .version(HttpClient.Version.HTTP_1_1)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenAccept(response -> {
            if (response.statusCode() >= 300) {
                throw new IllegalStateException(response.body());
            }
        });
    }

    private static void follow(GroupWorker worker, int[] tables) {
        Map<Integer, int[]> counts = new HashMap<>();
        Arrays.stream(tables).forEach(table -> counts.put(table, new int[KEYS]));
        worker.onReady(() -> {
            try {
                for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                    for (Scan change = batch.scan(); change.next(); delivered.incrementAndGet()) {
                        ByteBuffer value = ByteBuffer.wrap(change.bytes().array(), change.bytes().valueOffset(), 16);
                        int key = value.getInt();
                        if (value.getInt() != ++counts.get(key / KEYS)[key % KEYS]) {
                            throw new IllegalStateException("Key " + key + " has a gap or a repeat");
                        }
                        waits.recordValue((System.nanoTime() - value.getLong()) / 1000);
                    }
                }
            } catch (RuntimeException e) {
                failure.completeExceptionally(e);
            }
        });
    }

    /** Half of the writes go to any table, and half by Zipf's law. A wait counts from when its write was due. */
    private static void keepWriting(BraidClient source, int[] counts, int[] audience) {
        SplittableRandom random = new SplittableRandom();
        long gap = 1_000_000_000L / option("rate");
        for (long due = System.nanoTime(); writing; due += gap) {
            while (System.nanoTime() < due) {
                LockSupport.parkNanos(due - System.nanoTime());
            }
            int table = random.nextBoolean() ? random.nextInt(audience.length) : (int) Math.pow(audience.length, random.nextDouble()) - 1;
            write(source, table * KEYS + random.nextInt(KEYS), due, counts, audience).whenComplete(ManyTeams::noteFailure);
        }
    }

    private static CompletableFuture<?> write(BraidClient source, int key, long due, int[] counts, int[] audience) {
        owed.addAndGet(audience[key / KEYS]);
        ByteBuffer value = ByteBuffer.allocate(100).putInt(key).putInt(++counts[key]).putLong(due);
        return source.writer().write("table" + key / KEYS, Bytes.utf8("key" + key), Bytes.of(value.array()), List.of());
    }

    private static void disturb(BraidClient admin) {
        String event = OPTIONS.get("event");
        if (event.startsWith("kill")) {
            int node = Integer.parseInt(event.substring("kill".length()));
            ProcessHandle process = ProcessHandle.of(cluster.pid(node).orElseThrow()).orElseThrow();
            process.destroyForcibly();
            process.onExit().join();
        }
        new Thread(() -> {
            for (int i = 0; writing && event.equals("tables"); i++) {
                createTable(admin, "later" + i).whenComplete(ManyTeams::noteFailure);
                LockSupport.parkNanos(20_000_000);
            }
        }).start();
    }

    private static void timed(String what, int count, IntFunction<CompletableFuture<?>> step) throws Exception {
        Semaphore room = new Semaphore(AT_ONCE);
        long began = System.nanoTime();
        long lastTenth = began;
        for (int i = 0; i < count; i++) {
            room.acquire();
            failure.getNow(null);
            lastTenth = i == count - count / 10 ? System.nanoTime() : lastTenth;
            step.apply(i).whenComplete(ManyTeams::noteFailure).whenComplete((done, error) -> room.release());
        }
        room.acquire(AT_ONCE);
        failure.getNow(null);
        System.out.printf(
                "%,d %s in %.1f s, the last tenth at %,.0f a second%n",
                count, what, (System.nanoTime() - began) / 1e9, count / 10 * 1e9 / (System.nanoTime() - lastTenth));
    }

    private static void noteFailure(Object result, Throwable error) {
        if (error != null) {
            failure.completeExceptionally(error);
        }
    }

    private static double coresOver(int seconds) throws InterruptedException {
        double before = cpuSeconds();
        Thread.sleep(seconds * 1000L);
        return (cpuSeconds() - before) / seconds;
    }

    private static double cpuSeconds() {
        return IntStream.range(0, 3)
                .mapToObj(node -> ProcessHandle.of(cluster.pid(node).orElse(-1L)))
                .flatMap(Optional::stream)
                .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
                .sum();
    }

    private static int option(String name) {
        return Integer.parseInt(OPTIONS.get(name));
    }
}
