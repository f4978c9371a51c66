package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.model.Feed;
import braid.model.TableRetention;
import braid.placement.Assessment;
import braid.recovery.salvage.LostChanges;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A run in which the nodes that a forced recovery gives up have taken writes before it, after it, or in a recovery of their own, and
 * then meet its cluster. The clocks are set at random all the while.
 *
 * <p>As they return, some lose power and some have full disks. Every acknowledged change that a node had must end up in its table, in
 * the cluster's shards as a change of a lost table, or in that node's own lost files. None may be both in its table and in such a file.
 * In half of the runs that also holds for a table whose history is trimmed at once, so that only its latest values are left.
 */
final class RivalHistories {
    private static final List<String> NAMES = List.of("orders", "payments", "letters");
    private static final String KEPT = "ledger";
    private static final long TROUBLE_MICROS = 5_000_000;

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimCluster cluster;

    /** Each change is known by its key, which starts with its table's name. */
    private final Set<String> acknowledged = new TreeSet<>();

    /** What was on the disks of the nodes that were down, just before all nodes met. */
    private final Map<SimNode, Set<String>> heldBefore = new LinkedHashMap<>();

    private final List<String> written = new ArrayList<>(NAMES);

    private int writes;
    private int cutsToCome;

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
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    static void run(long seed, Consumer<String> story) {
        new RivalHistories(seed, story).run();
    }

    private void run() {
        log.accept("rival histories, in " + cluster.plan);
        awaitHealth();
        if (random.nextBoolean()) {
            log.accept(KEPT + " keeps only its latest values");
            written.add(KEPT);
            world.await(connect(cluster.newHost("operator"))
                    .admin()
                    .keeping(TableRetention.of(Duration.ofMillis(500)))
                    .keepingLatest()
                    .createTable(KEPT, 12));
        }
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
            bringBack(node);
            world.runFor(random.nextBoolean() ? 0 : random.nextLong(3_000_000));
        }
        world.runFor(TROUBLE_MICROS);
        for (SimNode node : cluster.nodes) {
            node.host.disk().makeRoom();
        }
        cluster.await("the last power cuts", () -> cutsToCome == 0, cluster::toString);
        awaitHealth();
        verify();
    }

    private void bringBack(SimNode node) {
        boolean wasDown = !node.host.isUp();
        if (wasDown) {
            heldBefore.put(node, new TreeSet<>());
            keysInto(heldBefore.get(node), table -> true).takeReplicas(node.host.disk());
        }
        if (random.nextInt(3) == 0) {
            log.accept("filling the disk of " + node.name());
            node.host.disk().fill(random.nextBoolean() ? 0 : random.nextLong(5_000));
            world.schedule(random.nextLong(TROUBLE_MICROS), node.host.disk()::makeRoom);
        }
        node.startIfDown();
        if (wasDown && random.nextBoolean()) {
            cutPowerSoon(node, random.nextInt(1, 6));
        }
    }

    /** A node writes little but its lost files while its replicas are set aside, so many of these cuts fall within one. */
    private void cutPowerSoon(SimNode node, int times) {
        cutsToCome++;
        node.host.crashAfterDiskOperations(random.nextInt(60));
        world.schedule(random.nextLong(500_000, 2_000_000), () -> {
            log.accept("restarting " + node.name() + " after a power cut");
            node.restart();
            cutsToCome--;
            if (times > 1) {
                cutPowerSoon(node, times - 1);
            }
        });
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
            String table = cluster.pick(written);
            String key = table + "/" + writes++;
            var unused = client.writer().put(table, key, "value").thenRun(() -> acknowledged.add(key));
            world.runFor(random.nextLong(20_000));
        }
        host.crash();
        if (written.contains(KEPT)) {
            world.runFor(random.nextLong(TROUBLE_MICROS));
        }
    }

    private void verify() {
        Set<String> read = readAll();
        Set<String> inCluster = new TreeSet<>(read);
        List<String> lostTables = lostTablesInStatus();
        for (SimNode node : lostTables.isEmpty() ? List.<SimNode>of() : cluster.nodes) {
            node.host.crash();
            keysInto(inCluster, lostTables::contains).takeReplicas(node.host.disk());
        }
        Set<String> nowhere = new TreeSet<>(acknowledged);
        nowhere.removeAll(inCluster);
        for (SimNode node : cluster.nodes) {
            node.host.crash();
            Set<String> saved = new TreeSet<>();
            keysInto(saved, table -> true).takeLostFiles(node.host.disk());
            Set<String> deleted = new TreeSet<>(heldBefore.getOrDefault(node, Set.of()));
            deleted.retainAll(acknowledged);
            deleted.removeAll(inCluster);
            deleted.removeAll(saved);
            check(
                    deleted.isEmpty(),
                    "A node deleted acknowledged changes that the cluster lacks",
                    node.name(),
                    deleted);
            nowhere.removeAll(saved);
            saved.retainAll(read);
            check(saved.isEmpty(), "Changes were saved as lost that the cluster has", node.name(), saved);
        }
        check(nowhere.isEmpty(), "Acknowledged changes are in no table and no lost file", nowhere);
    }

    private List<String> lostTablesInStatus() {
        return world.await(connect(cluster.newHost("operator")).admin().status()).problems().stream()
                .filter(problem -> problem.startsWith(Assessment.LOST_TABLES))
                .flatMap(problem -> Pattern.compile("#\\d+").matcher(problem).results())
                .map(MatchResult::group)
                .toList();
    }

    private static Salvager keysInto(Set<String> keys, Predicate<String> tables) {
        return (table, position, change) -> {
            String key = change.key().text();
            check(
                    key.startsWith(table + "/") || table.startsWith(LostChanges.UNNAMED),
                    "A change was salvaged for another table",
                    key,
                    table);
            if (tables.test(table)) {
                keys.add(key);
            }
        };
    }

    private Set<String> readAll() {
        BraidClient client = connect(cluster.newHost("reader"));
        Set<String> keys = new TreeSet<>();
        for (Feed table : world.await(client.admin().list())) {
            if (table.name().equals(KEPT)) {
                world.runFor(TROUBLE_MICROS); // A shard notes in its own time that it has lost values.
                world.await(client.admin().declareComplete(KEPT));
            }
            Start start = table.name().equals(KEPT) ? Start.snapshot() : Start.earliest();
            try (Reader reader = world.await(
                    client.openReader(ReadOptions.feed(table.name()).from(start).untilNow()))) {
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
