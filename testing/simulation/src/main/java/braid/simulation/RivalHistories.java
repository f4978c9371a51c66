package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.model.ChangeFormat;
import braid.model.Feed;
import braid.model.Position;
import braid.recovery.LeftOutFolder;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A run in which the nodes that a forced recovery gives up have taken writes before it, after it, or in a recovery of their own, and
 * then meet its cluster. The clocks are set at random all the while.
 *
 * <p>Every acknowledged change must end up either in its table or in what the operator salvages before giving a consent, and not in both.
 */
final class RivalHistories implements Salvager {
    private static final List<String> NAMES = List.of("orders", "payments", "letters");

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimCluster cluster;

    /** Each change is known by its key, which starts with its table's name. */
    private final Set<String> acknowledged = new TreeSet<>();

    private final Set<String> salvaged = new TreeSet<>();
    private int writes;
    private boolean toldOfALostTable;

    private RivalHistories(long seed, Consumer<String> story) {
        world = new World(seed);
        random = world.random();
        log = line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line));
        cluster = new SimCluster(
                world,
                new Plan(
                        random.nextInt(3, 7),
                        random.nextInt(2, 5),
                        Policy.DEFAULT,
                        Simulation.tuning(600, 3, 500, 20_000, 0, 0)));
        cluster.nodes.forEach(node -> node.standByTheLastRecovery(log, this));
    }

    @Override
    public void take(String table, Position position, ChangeFormat change) {
        String key = change.key().text();
        check(
                key.startsWith(table + "/") || table.startsWith(LeftOutFolder.UNNAMED),
                "A change was salvaged for another table",
                key,
                table);
        salvaged.add(key);
    }

    @Override
    public void onLostTable() {
        toldOfALostTable = true;
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    static void run(long seed, Consumer<String> story) {
        new RivalHistories(seed, story).run();
    }

    private void run() {
        log.accept("rival histories, in " + cluster.plan);
        awaitHealth();
        work();
        List<SimNode> nodes = shuffledNodes();
        List<SimNode> survivors = nodes.subList(0, random.nextInt(1, nodes.size() - 1));
        List<SimNode> givenUp = nodes.subList(survivors.size(), nodes.size());

        survivors.forEach(node -> node.host.crash());
        world.runFor(
                random.nextBoolean() ? 11_000_000 : 500_000); // After the longer, the others can restart by themselves.
        work();
        runOnly(survivors);
        recover();
        work();
        if (random.nextInt(4) > 0) {
            runOnly(givenUp);
            if (random.nextInt(3) == 0) {
                recover();
            }
            work();
        }

        log.accept("starting all nodes");
        setClocks();
        for (SimNode node : shuffledNodes()) {
            node.startIfDown();
            world.runFor(random.nextBoolean() ? 0 : random.nextLong(3_000_000));
        }
        awaitHealth();
        verify();
    }

    private void runOnly(List<SimNode> nodes) {
        log.accept("running only " + nodes.stream().map(SimNode::name).toList());
        cluster.nodes.forEach(node -> node.host.crash());
        setClocks();
        nodes.forEach(SimNode::restart);
        world.runFor(random.nextLong(4_000_000, 6_000_000));
    }

    private void setClocks() {
        long reach = cluster.pick(List.of(1L, 5_000L, 3_600_000L, 700_000_000L));
        long common = random.nextLong(-reach, reach);
        boolean alike = random.nextBoolean();
        cluster.nodes.forEach(
                node -> node.setClockOffset(Duration.ofMillis(alike ? common : random.nextLong(-reach, reach))));
    }

    private void recover() {
        log.accept("recovering");
        BraidClient client = connect(cluster.newHost("operator"));
        world.await(client.admin().previewRecovery().thenCompose(client.admin()::recover));
    }

    /** Tries to make a table and to write, whatever is down. The client ends with its last writes under way. */
    private void work() {
        SimHost host = cluster.newHost("writer");
        BraidClient client = connect(host);
        CompletableFuture<?> made = client.admin().createTable(cluster.pick(NAMES), 12);
        world.tryRunUntil(made::isDone, 2_000_000);
        for (int left = random.nextInt(10, 200); left > 0; left--) {
            String table = cluster.pick(NAMES);
            String key = table + "/" + writes++;
            var unused = client.writer().put(table, key, "value").thenRun(() -> acknowledged.add(key));
            world.runFor(random.nextLong(20_000));
        }
        host.crash();
    }

    private void verify() {
        Set<String> read = readAll();
        if (toldOfALostTable) {
            cluster.nodes.forEach(this::salvageUnnamedTables);
        }
        Set<String> gone = new TreeSet<>(acknowledged);
        gone.removeAll(read);
        gone.removeAll(salvaged);
        check(gone.isEmpty(), "Acknowledged changes were deleted without a chance to salvage them", gone);
        read.retainAll(salvaged);
        check(read.isEmpty(), "Changes were salvaged that the cluster has", read);
    }

    private void salvageUnnamedTables(SimNode node) {
        node.host.crash();
        node.host.restart();
        Salvager unnamed = (table, position, change) -> {
            if (table.startsWith(LeftOutFolder.UNNAMED)) {
                take(table, position, change);
            }
        };
        try {
            unnamed.takeAll(new LeftOutFolder(node.host.disk(), shard -> true));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Set<String> readAll() {
        BraidClient client = connect(cluster.newHost("reader"));
        Set<String> keys = new TreeSet<>();
        for (Feed table : world.await(client.admin().list())) {
            try (Reader reader = world.await(client.openReader(
                    ReadOptions.feed(table.name()).from(Start.earliest()).untilNow()))) {
                cluster.await(
                        "a reader to reach the end",
                        () -> {
                            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                                batch.forEach(change -> keys.add(change.keyText()));
                            }
                            return reader.isFinished();
                        },
                        cluster::toString);
            }
        }
        return keys;
    }

    private void awaitHealth() {
        cluster.await(
                "every shard to have three copies and no more",
                () -> cluster.nodes.stream().allMatch(SimNode::isRunning)
                        && cluster.isHealthy()
                        && IntStream.range(Catalog.SHARD, cluster.plan.shards())
                                .allMatch(shard -> cluster.replicasOf(shard).size() == 3),
                cluster::toString);
        world.await(connect(cluster.newHost("operator")).admin().awaitReady());
    }

    private BraidClient connect(SimHost host) {
        return BraidClient.builder()
                .servers(shuffledNodes().stream()
                        .filter(SimNode::isRunning)
                        .map(SimNode::address)
                        .toList())
                .timeout(Duration.ofSeconds(50))
                .loop(host.loop(), host.network())
                .build();
    }

    private List<SimNode> shuffledNodes() {
        List<SimNode> nodes = new ArrayList<>(cluster.nodes);
        Collections.shuffle(nodes, new Random(random.nextLong()));
        return nodes;
    }
}
