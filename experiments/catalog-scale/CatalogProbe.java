import braid.catalog.CatalogCopy;
import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.link.Futures;
import braid.node.Node;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Forms a cluster whose nodes start in random order, and counts what the catalog's services cost. It asserts nothing. */
final class CatalogProbe {
    private static final long STARTS_MICROS = 20_000_000;
    private static final long PATH_LIFE_MICROS = 30_000_000;
    private static final List<String> FOUNDERS = List.of("db0:7400", "db1:7400", "db2:7400");

    private record Path(long openAt, long usedAt) {}

    private final World world = new World(1);
    private final Node[] nodes;
    private final long firstPacketMicros;
    private final Map<String, Path> paths = new HashMap<>();
    private final Map<String, Integer> atFounders = new TreeMap<>();
    private long newPaths;
    private long since;

    private CatalogProbe(int size, long firstPacketMillis) {
        nodes = new Node[size];
        firstPacketMicros = firstPacketMillis * 1000;
        world.network().setLatency(900, 1_100);
        world.network().intercept((from, to, envelope, forward) -> {
            if (List.of(from, to).stream().anyMatch(host -> FOUNDERS.contains(host + ":7400"))) {
                atFounders.merge(envelope.message().getClass().getSimpleName(), 1, Integer::sum);
            }
            forward.accept(envelope, delayBetween(from, to));
        });
    }

    public static void main(String[] arguments) {
        new CatalogProbe(Integer.parseInt(arguments[0]), Long.parseLong(arguments[1])).run();
    }

    private void run() {
        IntStream.range(0, nodes.length)
                .forEach(id -> world.schedule(world.random().nextLong(STARTS_MICROS), () -> start(id)));
        world.runFor(STARTS_MICROS);
        report("starting");
        SimHost installer = world.host("installer");
        BraidClient founding = BraidClient.builder()
                .servers(FOUNDERS)
                .loop(installer.loop(), installer.network())
                .build();
        world.await(founding.admin().initCluster());
        installer.kill();
        while (!copy(0).charter().formed()) {
            world.runFor(50_000);
        }
        report("forming after the last start");
        world.runFor(70_000_000);
        report("settling");
        world.runFor(10_000_000);
        report("idling");
        System.out.println("catalog bytes " + copy(0).bytes() + ", links "
                + Arrays.stream(nodes).mapToLong(CatalogProbe::links).summaryStatistics());

        SimHost host = world.host("client");
        BraidClient client = BraidClient.builder()
                .servers(FOUNDERS)
                .timeout(Duration.ofSeconds(60))
                .loop(host.loop(), host.network())
                .build();
        world.await(client.admin().list());
        report("connecting");
        world.await(client.admin().createTable("orders", 1_000_000));
        world.runUntil(() -> IntStream.range(0, nodes.length).allMatch(id -> copy(id).feed("orders") != null));
        report("a table, until every node has it");
        report("a status, with " + up(world.await(client.admin().status())) + " nodes up");
        world.await(Futures.all(
                IntStream.range(0, 100).mapToObj(i -> client.admin().status()).toList()));
        report("100 at once");
        IntStream.range(0, nodes.length).filter(id -> id % 3 == 2).forEach(id -> world.host("db" + id).crash());
        world.runFor(5_000_000);
        report("losing a zone");
        report("a status without it, with " + up(world.await(nodes[1].control().status())) + " nodes up");
    }

    /** The first packets between two machines that have not talked lately are held back. */
    private long delayBetween(String from, String to) {
        long now = world.nowMicros();
        String pair = from.compareTo(to) < 0 ? from + to : to + from;
        Path path = paths.get(pair);
        boolean isNew = !from.equals(to) && (path == null || now - path.usedAt > PATH_LIFE_MICROS);
        newPaths += isNew ? 1 : 0;
        long openAt = isNew ? now + firstPacketMicros : path == null ? now : path.openAt;
        paths.put(pair, new Path(openAt, now));
        return Math.max(0, openAt - now);
    }

    private void start(int id) {
        SimHost host = world.host("db" + id);
        String address = host.name() + ":7400";
        Tuning small = new Tuning(0, 4_096, 4, 4_096, 1 << 20, 400 << 20, 16, 0, 1 << 20);
        NodeConfig config = new NodeConfig(
                id, address, address, "z" + id % 3, FOUNDERS, nodes.length, 0, "", "", Policy.DEFAULT, small);
        try {
            nodes[id] = Node.start(host, config);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void report(String what) {
        System.out.printf(
                "%s: %,d ms, %,d new pairs of machines, %,d messages to and from the founders %s%n",
                what,
                (world.nowMicros() - since) / 1000,
                newPaths,
                atFounders.values().stream().mapToInt(count -> count).sum(),
                atFounders);
        since = world.nowMicros();
        newPaths = 0;
        atFounders.clear();
    }

    private CatalogCopy copy(int id) {
        return (CatalogCopy) nodes[id].context().catalog();
    }

    private static long up(ClusterStatus status) {
        return status.nodes().stream().filter(node -> node.up()).count();
    }

    private static long links(Node node) {
        return node.context().counters().read().stream()
                .filter(counter -> counter.name().equals("links"))
                .findAny()
                .orElseThrow()
                .value();
    }
}
