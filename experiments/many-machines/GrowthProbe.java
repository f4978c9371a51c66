package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.link.Futures;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.testing.World;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Counts messages, bytes and links under the load of workload.py, with uniform keys and tiny values. Then cuts nodes off. */
final class GrowthProbe {
    private static final int TEAMS = 4;
    private static final Set<String> OPENING_SESSIONS = Set.of("OpenSession", "SessionOpened", "ReadSessionStart");

    private final World world = new World(1);
    private final SimCluster cluster;
    private final int nodes;
    private final List<String> hosts = new ArrayList<>();
    private double writesEachTurn;
    private long sent;
    private long saved;
    private long delivered;
    private long longestWait;

    private GrowthProbe(int nodes, int founded) {
        this.nodes = nodes;
        world.network().setLatency(900, 1_100);
        var tuning = Simulation.tuning(256 << 10, 64, 256 << 10, 8 << 20, 5_000_000, 1 << 20);
        cluster = new SimCluster(world, new Plan(founded, 0, Policy.DEFAULT, tuning).inZones(3).followingLoad());
        IntStream.range(0, nodes).forEach(node -> hosts.add("db" + node));
    }

    public static void main(String[] arguments) {
        new GrowthProbe(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[arguments.length - 1])).run();
    }

    private void run() {
        world.await(cluster.operator.admin().awaitReady());
        cluster.createTable("orders", nodes * 1_100, "");
        int streams = Math.round(nodes * 500f / 912);
        cluster.createFeed("changes", List.of("orders"), List.of(), streams);
        IntStream.range(0, TEAMS).forEach(team -> startTeam(streams, nodes / 12));
        grow();
        world.runFor(35_000_000); // The links of the founding close.
        IntStream.range(0, nodes * 4 / 3).forEach(writer -> startWriter());
        writesEachTurn = 7; // 3,125 a second for each node.
        world.runFor(3_000_000);
        count();

        writesEachTurn = 0.35;
        int leader = cluster.leaderOf(openShards().get(nodes / 6)).orElseThrow().id();
        cut("a replica set's leader", node -> node == leader);
        cut("a zone", node -> node % 3 == 1);
        cut("the catalog's majority and a replica set's leader", node -> node < 2 || node == leader);
        writesEachTurn = 0;
        world.runFor(3_000_000);
        check(saved == sent && delivered == TEAMS * sent, "Changes are missing", sent, saved, delivered);
        System.out.printf("%d open shards and %d ended; the catalog has %,d bytes%n", openShards().size(),
                cluster.nodes.get(2).counter("shards_ended"), cluster.nodes.get(2).counter("catalog_bytes"));
        System.out.printf("%,d writes, each delivered to %d teams in sequence%n", sent, TEAMS);
    }

    /** Adds the other nodes under a light load: up to 48, and then all. */
    private void grow() {
        IntStream.range(0, 4).forEach(writer -> startWriter());
        for (int size : new int[] {48, nodes}) {
            if (cluster.nodes.size() < size) {
                writesEachTurn = 0.35;
                world.runFor(1_000_000);
                longestWait = 0;
                long start = world.nowMicros();
                IntStream.range(cluster.nodes.size(), size).forEach(node -> cluster.addNode());
                while (openShards().size() < size / 3) {
                    check(world.nowMicros() - start < 120_000_000, "The new nodes get no writes", openShards());
                    world.runFor(100_000);
                }
                long millis = (world.nowMicros() - start) / 1000;
                world.runFor(5_000_000);
                System.out.printf("%d nodes took writes after %d ms, with a longest wait of %d ms%n", size, millis, longestWait / 1000);
            }
        }
        writesEachTurn = 0;
    }

    private List<Integer> openShards() {
        return cluster.nodes.get(2).node().context().catalog().shardMap().now().shards();
    }

    private void count() {
        Map<String, Integer> byKind = new TreeMap<>();
        Map<String, Integer> byHost = new TreeMap<>();
        world.network().intercept((from, to, envelope, forward) -> {
            String kind = envelope.message().getClass().getSimpleName();
            if (!OPENING_SESSIONS.contains(kind)) {
                byKind.merge(kind, 1, Integer::sum);
                byHost.merge(from, 1, Integer::sum);
                byHost.merge(to, 1, Integer::sum);
            }
            forward.accept(envelope, 0);
        });
        long savedBefore = saved;
        long bytesBefore = world.network().bytesSent();
        world.runFor(1_000_000);
        world.network().intercept(null);
        long writes = saved - savedBefore;
        byKind.replaceAll((kind, count) -> count / nodes);
        System.gc();
        long heap = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
        System.out.printf("%d nodes, %,d writes a second, a tick of %d us%n", nodes, writes, cluster.nodes.get(0).counter("tick_micros"));
        System.out.println("messages a second to and from a node: " + spread(node -> byHost.getOrDefault(node.name(), 0)));
        System.out.println("of each kind, for each node: " + byKind);
        System.out.println("links to nodes: " + spread(node -> (int) node.counter("links_to_nodes")));
        System.out.println("bytes for each write: " + (world.network().bytesSent() - bytesBefore) / writes);
        System.out.println("KB for each node, with its disk and its share of the clients: " + heap / nodes / 1000);
    }

    /** Cuts some nodes off from all other nodes and all clients, for five seconds. */
    private void cut(String what, IntPredicate isInside) {
        world.runFor(1_000_000);
        longestWait = 0;
        for (int node = 0; node < nodes; node++) {
            for (int other = 0; isInside.test(node) && other < hosts.size(); other++) {
                if (other >= nodes || !isInside.test(other)) {
                    world.network().cut(hosts.get(node), hosts.get(other));
                }
            }
        }
        world.runFor(5_000_000);
        world.network().heal();
        world.runFor(8_000_000);
        System.out.printf("longest wait with %s cut off: %d ms%n", what, longestWait / 1000);
    }

    private void startTeam(int streams, int workers) {
        int[] sequences = new int[nodes * 1_100];
        for (int worker = 0; worker < workers; worker++) {
            List<Integer> own = IntStream.iterate(worker, s -> s < streams, s -> s + workers).boxed().toList();
            ReadOptions options = ReadOptions.feed("changes").streams(own).from(Start.afterStamp(0));
            Reader reader = world.await(connect(cluster.newHost("reader")).openReader(options));
            reader.onReady(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    batch.forEach(change -> {
                        check(change.sequence() == ++sequences[change.partition()], "Out of sequence", change);
                        longestWait = Math.max(longestWait, world.nowMicros() - Long.parseLong(change.valueText(), 36));
                        delivered++;
                    });
                }
            });
        }
    }

    private void startWriter() {
        SimHost host = cluster.newHost("writer");
        BraidClient client = connect(host);
        host.loop().every(2_987, () -> {
            for (double left = writesEachTurn - world.random().nextDouble(); left > 0; left--) {
                sent++;
                String key = Integer.toHexString(world.random().nextInt());
                var saving = client.writer().put("orders", key, Long.toString(world.nowMicros(), 36));
                Futures.whenDone(host.loop(), saving, done -> saved++, host.loop()::fail);
            }
        });
    }

    private BraidClient connect(SimHost host) {
        hosts.add(host.name());
        return BraidClient.builder()
                .servers(cluster.nodes.subList(cluster.nodes.size() / 2 - 1, cluster.nodes.size() / 2 + 2).stream().map(SimNode::address).toList())
                .loop(host.loop(), host.network())
                .build();
    }

    private String spread(ToIntFunction<SimNode> figure) {
        IntSummaryStatistics all = cluster.nodes.stream().mapToInt(figure).summaryStatistics();
        return "mean %.1f, most %d".formatted(all.getAverage(), all.getMax());
    }
}
