import braid.client.BraidClient;
import braid.client.Start;
import braid.model.Table;
import braid.wire.Bytes;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** What a fixed load costs three real nodes with three shards, beside idle partitions and groups. Linux only. */
public final class IdleCosts {
    private static final int SHARDS = 3;
    private static final int WRITES = 2_000_000;

    public static void main(String[] args) throws Exception {
        int partitions = SHARDS * Integer.parseInt(args[0]);
        int groups = SHARDS * Integer.parseInt(args[1]);
        Path folder = Files.createTempDirectory("idle-costs");
        List<String> addresses = new ArrayList<>();
        for (int node = 0; node < 3; node++) {
            try (ServerSocket free = new ServerSocket(0)) {
                addresses.add("127.0.0.1:" + free.getLocalPort());
            }
        }
        List<Process> nodes = new ArrayList<>();
        try (BraidClient client =
                BraidClient.builder().servers(addresses).timeout(Duration.ofMinutes(2)).build()) {
            for (int node = 0; node < 3; node++) {
                nodes.add(start(folder, node, addresses));
            }
            client.await(client.admin().initCluster());
            client.await(client.admin().awaitReady());
            makeIdle(client, partitions, groups);
            load(client, WRITES / 2);
            long bytes = bytesWritten(nodes);
            long millis = cpuMillis(nodes);
            load(client, WRITES);
            System.out.printf(
                    "a shard has %s idle partitions and %s idle groups: a node takes %.0f bytes and %.2f us a write;"
                            + " its journal has %d MiB%n",
                    args[0],
                    args[1],
                    (bytesWritten(nodes) - bytes) / 3.0 / WRITES,
                    (cpuMillis(nodes) - millis) * 1000 / 3.0 / WRITES,
                    journalBytes(folder.resolve("0")) >> 20);
        } finally {
            for (Process node : nodes) {
                node.destroyForcibly().waitFor();
            }
            try (Stream<Path> files = Files.walk(folder)) {
                files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
            }
        }
    }

    private static Process start(Path folder, int node, List<String> addresses) throws IOException {
        Path config = Files.write(
                folder.resolve(node + ".conf"),
                List.of(
                        "id = " + node,
                        "data = " + folder.resolve("" + node),
                        "listen = " + addresses.get(node),
                        "cluster.founders = " + String.join(",", addresses),
                        "cluster.size = 3",
                        "cluster.shards = " + SHARDS,
                        "http.listen = off",
                        "kafka.listen = off"));
        return new ProcessBuilder(
                        "java", "-Xms1g", "-Xmx1g", "-XX:+UseSerialGC", "-XX:+AlwaysPreTouch",
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-jar", System.getProperty("java.class.path"), "node", "run", "--config", config.toString())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(node + ".log").toFile())
                .start();
    }

    /** Writes once to every partition, and gives each group its 32 checkpoints. */
    private static void makeIdle(BraidClient client, int partitions, int groups) {
        client.await(client.admin().createTable("busy", 50));
        Table idle = client.await(client.admin().createTable("idle", partitions)).tables().get(0);
        client.await(client.admin().createFeed("all", List.of("idle", "busy"), 32));
        BitSet written = new BitSet();
        for (int key = 0, left = partitions; left > 0; key++) {
            int partition = idle.partitionOf(Bytes.utf8("key" + key));
            if (!written.get(partition)) {
                written.set(partition);
                left--;
                client.writer().put("idle", "key" + key, "value");
            }
        }
        client.await(client.writer().flush());
        for (int group = 0; group < groups; group++) {
            client.await(client.groups().checkpoints("group" + group, "all", Start.latest()));
        }
    }

    /** Values have 200 bytes, of which half compress. */
    private static void load(BraidClient client, int writes) {
        SplittableRandom random = new SplittableRandom(1);
        byte[] noise = new byte[100];
        for (int write = 1; write <= writes; write++) {
            random.nextBytes(noise);
            byte[] value = Arrays.copyOf(noise, 200);
            client.writer().put("busy", Bytes.utf8("key" + random.nextInt(1000)), Bytes.of(value));
            if (write % 5_000 == 0) {
                client.await(client.writer().flush());
            }
        }
    }

    private static long bytesWritten(List<Process> nodes) throws IOException {
        long bytes = 0;
        for (Process node : nodes) {
            for (String line : Files.readAllLines(Path.of("/proc/" + node.pid() + "/io"))) {
                bytes += line.startsWith("write_bytes") ? Long.parseLong(line.split(" ")[1]) : 0;
            }
        }
        return bytes;
    }

    private static long cpuMillis(List<Process> nodes) {
        return nodes.stream()
                .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    }

    private static long journalBytes(Path data) throws IOException {
        try (Stream<Path> files = Files.list(data)) {
            return files.filter(file -> file.getFileName().toString().startsWith("journal-"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }
}
