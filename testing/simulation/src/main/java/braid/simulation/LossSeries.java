package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.Feed;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.World;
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

/**
 * A run with several losses in a row: restores, forced recoveries, and recoveries that know nothing of the one before.
 * Tables are made in between, writers outlive it all, and the nodes that were left out return.
 *
 * <p>Only an operator's command may change what is saved. What can be read after it must stay, and nothing else come back.
 */
final class LossSeries {
    private static final List<String> NAMES = List.of("orders", "payments", "letters", "stock");
    private static final int WRITES_AT_ONCE = 24;

    /** The disks of all nodes, and what they held. */
    private record Backup(List<SimDisk.Image> disks, List<String> tables, Set<String> saved, Set<String> inDoubt) {}

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimCluster cluster;
    private final BraidClient veteran;
    private final Veterans veterans;
    private final Restorer restorer;

    /** Each change is known by its key, which starts with its table's name. */
    private final Set<String> saved = new TreeSet<>();

    private final Set<String> inDoubt = new TreeSet<>();
    private final List<Backup> backups = new ArrayList<>();
    private final boolean withMoves;
    private int writes;

    private LossSeries(long seed, Consumer<String> story) {
        world = new World(seed);
        random = world.random();
        withMoves = RangeMoves.areIn(seed);
        log = line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line));
        Tuning tuning = Simulation.tuning(3_000, 3, 500, 20_000, 0, 0).withMoves(withMoves ? Moves.ON : Moves.OFF);
        cluster = new SimCluster(world, new Plan(random.nextInt(3, 8), random.nextInt(2, 7), Policy.DEFAULT, tuning));
        restorer = new Restorer(cluster, log);
        veteran = cluster.client(cluster.newHost("veteran"));
        cluster.nodes.forEach(node -> node.emptyFolderIfRefused(log));
        log.accept("a series of losses, in " + cluster.plan);
        awaitHealth();
        veterans = new Veterans(
                cluster,
                List.of(cluster.createTable("accounts", 12, ""), cluster.createTable("visits", 12, "")),
                (key, acknowledged) -> (acknowledged ? saved : inDoubt).add(key));
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    static void run(long seed, Consumer<String> story) {
        new LossSeries(seed, story).run();
    }

    private void run() {
        backUp();
        for (int round = random.nextInt(2, 5); round > 0; round--) {
            work();
            switch (random.nextInt(5)) {
                case 0 -> backUp();
                case 1, 2 -> restore();
                default -> loseNodes();
            }
        }
        work();
    }

    private void work() {
        for (int tables = random.nextInt(1, 3); tables > 0; tables--) {
            String name = cluster.pick(NAMES);
            if (!tables().contains(name)) {
                log.accept("creating " + name);
                world.await(newClient().admin().createTable(name, random.nextBoolean() ? 12 : 30));
            }
        }
        write(veteran);
        moveSome();
        write(veteran);
        if (withMoves) {
            cluster.await("every move of partitions to end", () -> RangeMoves.areDone(cluster), cluster::toString);
            RangeMoves.verify(cluster);
        }
        veterans.work();
        write(newClient());
        verify();
        moveSome();
    }

    /** Leaves a move at any of its steps. After a loss of the catalog the first request only has it look for unused numbers. */
    private void moveSome() {
        for (int left = withMoves ? random.nextInt(3) : 0; left > 0; left--) {
            new RangeMoves(cluster, random, log).moveSome();
            world.runFor(random.nextLong(1_000, 400_000));
        }
    }

    private void write(BraidClient client) {
        List<CompletableFuture<?>> outcomes = new ArrayList<>();
        for (int i = 0; i < WRITES_AT_ONCE; i++) {
            String table = cluster.pick(NAMES);
            String key = table + "/" + writes++;
            outcomes.add(client.writer()
                    .put(table, key, "value")
                    .handle((done, refusal) -> (done != null ? saved : inDoubt).add(key)));
        }
        cluster.await(
                "every write to be answered",
                () -> outcomes.stream().allMatch(CompletableFuture::isDone),
                cluster::toString);
    }

    private void backUp() {
        log.accept("backing up");
        List<String> tables = tables();
        cluster.nodes.forEach(node -> node.host.kill());
        List<SimDisk.Image> disks =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        backups.add(new Backup(disks, tables, Set.copyOf(saved), Set.copyOf(inDoubt)));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
    }

    private void restore() {
        Backup backup = cluster.pick(backups);
        log.accept("restoring backup " + backups.indexOf(backup));
        boolean named = restorer.restore(backup.disks);
        if (!named || random.nextBoolean()) {
            world.await(newClient().admin().recordRestore());
        }
        awaitHealth();
        if (random.nextBoolean()) {
            restorer.bringBackANewerFolder();
            awaitHealth();
        }
        check(tables().equals(backup.tables), "A restored catalog is not the backup's", backup.tables);
        saved.clear();
        saved.addAll(backup.saved);
        inDoubt.clear();
        inDoubt.addAll(backup.inDoubt);
        verify();
        acceptLoss();
    }

    private void loseNodes() {
        List<SimNode> shuffled = shuffled(cluster.nodes);
        List<SimNode> lost = random.nextInt(3) == 0 && shuffled.size() > 3
                ? awaitVotersOf(cluster.pickShard(Catalog.SHARD))
                : shuffled.subList(0, random.nextInt(2, shuffled.size()));
        lost.forEach(node -> node.host.crash());
        recover();
        work();
        if (random.nextBoolean()) {
            cluster.nodes.forEach(node -> node.host.crash());
            cluster.pick(lost).restart();
            recover();
            work();
        }
        log.accept("starting the nodes that were left out");
        boolean together = random.nextBoolean();
        for (SimNode node : shuffled(cluster.nodes)) {
            node.startIfDown();
            world.runFor(together ? 0 : random.nextLong(2_000_000));
        }
        write(newClient());
        awaitHealth();
        verify();
    }

    /** A sound shard has no leader for a moment while its leadership is handed over. */
    private List<SimNode> awaitVotersOf(int shard) {
        cluster.await("a leader", () -> cluster.leaderOf(shard).isPresent(), cluster::toString);
        return cluster.votersOf(shard);
    }

    private void recover() {
        world.runFor(random.nextLong(3_000_000, 5_000_000));
        log.accept("recovering on "
                + cluster.nodes.stream()
                        .filter(SimNode::isRunning)
                        .map(SimNode::name)
                        .toList());
        new DisturbedRecovery(cluster, newClient().admin(), log).run();
        acceptLoss();
    }

    private void acceptLoss() {
        saved.clear();
        inDoubt.clear();
        saved.addAll(readAll());
        veterans.onLoss(saved);
    }

    private void verify() {
        Set<String> read = readAll();
        Set<String> lost = new TreeSet<>(saved);
        lost.removeAll(read);
        check(lost.isEmpty(), "Saved changes are gone", lost);
        read.removeAll(saved);
        read.removeAll(inDoubt);
        check(read.isEmpty(), "Changes that were given up are back", read);
    }

    private Set<String> readAll() {
        Set<String> keys = new TreeSet<>();
        for (String table : tables()) {
            ReadOptions options = ReadOptions.feed(table).from(Start.earliest()).untilNow();
            try (Reader reader = world.await(newClient().openReader(options))) {
                cluster.await("a reader to reach the end", () -> take(reader, table, keys), cluster::toString);
            }
        }
        return keys;
    }

    private static boolean take(Reader reader, String table, Set<String> keys) {
        for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
            batch.forEach(change -> {
                String key = change.keyText();
                check(key.startsWith(table + "/"), "A change is in another table", key, table);
                check(keys.add(key), "A change was saved twice", key);
            });
        }
        return reader.isFinished();
    }

    private List<String> tables() {
        return world.await(newClient().admin().list()).stream().map(Feed::name).toList();
    }

    /** A survivor that was still its shards' only voter would need no second recovery to go on by itself. */
    private void awaitHealth() {
        cluster.await("every shard to have three copies and no more", this::isSettled, cluster::toString);
        world.await(newClient().admin().awaitReady());
    }

    private boolean isSettled() {
        return cluster.nodes.stream().allMatch(SimNode::isRunning)
                && cluster.isHealthy()
                && cluster.shardIds()
                        .allMatch(shard -> cluster.replicasOf(shard).size() == 3);
    }

    private BraidClient newClient() {
        SimHost host = cluster.newHost("client");
        return BraidClient.builder()
                .servers(shuffled(cluster.nodes).stream().map(SimNode::address).toList())
                .timeout(Duration.ofSeconds(50))
                .loop(host.loop(), host.network())
                .build();
    }

    private List<SimNode> shuffled(List<SimNode> nodes) {
        List<SimNode> copy = new ArrayList<>(nodes);
        Collections.shuffle(copy, new Random(random.nextLong()));
        return copy;
    }
}
