package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.model.BraidException;
import braid.shard.loss.BackupCheck;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A run in which a cluster grows from one node, or back from a forced recovery. Then all nodes lose power, and one returns
 * first, on its disk from any earlier moment.
 *
 * <p>While it is alone it acknowledges nothing. No node stops, and no write that was acknowledged since then is lost. The
 * time of that disk also tells it from the latest one, as {@code braid node restore} needs.
 */
final class OldDisks {
    private static final String TABLE = "orders";

    private record Snapshot(SimDisk.Image image, Instant taken) {}

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimCluster cluster;
    private final SimNode returning;
    private final List<Snapshot> snapshots = new ArrayList<>();
    private final Set<String> acknowledged = new TreeSet<>();
    private int writes;

    private OldDisks(long seed, Consumer<String> story) {
        world = new World(seed);
        random = world.random();
        log = line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line));
        cluster = new SimCluster(
                world,
                new Plan(
                        random.nextInt(4) == 0 ? 1 : random.nextInt(3, 7),
                        random.nextInt(2, 5),
                        new Policy(Policy.DEFAULT.retention(), 0, Duration.ofSeconds(3)),
                        Simulation.tuning(600, 3, 500, 20_000, 0, 0)));
        returning = cluster.pick(cluster.nodes);
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    static void run(long seed, Consumer<String> story) {
        new OldDisks(seed, story).run();
    }

    private void run() {
        log.accept("an old disk of " + returning.name() + ", in " + cluster.plan);
        cluster.createTable(TABLE, 12, "");
        awaitHealth();
        if (cluster.nodes.size() == 1) {
            grow();
        } else {
            recoverAndGrowBack();
        }
        awaitHealth();
        write();
        boolean holdsAShard = returning.node().shards().all().stream().anyMatch(shard -> shard.id() != Catalog.SHARD);

        cluster.nodes.forEach(node -> node.host.crash());
        Snapshot old = cluster.pick(snapshots);
        SimDisk.Image latest = returning.host.disk().copy();
        check(passesForABackup(old.image, old.taken), "A snapshot was refused as newer than it is", old.taken);
        check(
                !holdsAShard || !passesForABackup(latest, old.taken),
                "A newer folder has passed for a snapshot",
                old.taken);
        returning.host.disk().restore(old.image);
        returning.restart();
        int before = acknowledged.size();
        write();
        check(acknowledged.size() == before, "An old disk has taken writes alone", returning.name());
        for (SimNode node : cluster.members()) {
            if (random.nextBoolean()) {
                log.accept("starting " + node.name());
                node.startIfDown();
            }
        }
        write();
        cluster.nodes.forEach(SimNode::startIfDown);
        awaitHealth();
        acknowledged.removeAll(readAll());
        check(acknowledged.isEmpty(), "Acknowledged writes were lost with one old disk", acknowledged);
    }

    /** The operator lists more founders only if the cluster does not grow without them. */
    private void grow() {
        takeSnapshotsWithin(1_000_000);
        write();
        cluster.addNode();
        cluster.addNode();
        takeSnapshotsWithin(4_000_000);
        world.runFor(15_000_000);
        if (cluster.votersOf(0).size() == 1) {
            log.accept("listing three founders");
            returning.listFounders(3);
            returning.restart();
            takeSnapshotsWithin(6_000_000);
            world.runFor(15_000_000);
        }
    }

    /** The lost nodes return on empty disks. */
    private void recoverAndGrowBack() {
        List<SimNode> lost = cluster.nodes.stream()
                .filter(node -> node != returning && random.nextInt(4) > 0)
                .toList();
        log.accept("losing " + lost.stream().map(SimNode::name).toList());
        for (SimNode node : lost) {
            node.host.crash();
            node.host.disk().wipe();
        }
        takeSnapshotsWithin(4_000_000);
        world.runFor(4_000_000);
        takeSnapshotsWithin(200_000);
        world.await(ForcedRecovery.ofAll(connect(cluster.newHost("operator")).admin()));
        takeSnapshotsWithin(5_000_000);
        write();
        lost.forEach(SimNode::restart);
        takeSnapshotsWithin(5_000_000);
        world.runFor(5_000_000);
    }

    private void takeSnapshotsWithin(long micros) {
        for (int i = 0; i < 2; i++) {
            world.schedule(
                    random.nextLong(micros),
                    () -> snapshots.add(new Snapshot(
                            returning.host.disk().copy(),
                            Instant.ofEpochMilli(cluster.operatorHost.loop().wallMicros() / 1000))));
        }
    }

    private boolean passesForABackup(SimDisk.Image folder, Instant taken) {
        SimDisk disk = cluster.newHost("restorer").disk();
        disk.restore(folder);
        try {
            BackupCheck.requireTakenBy(disk, taken);
            return true;
        } catch (BraidException newer) {
            log.accept(newer.getMessage());
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Tries to write for longer than any node waits for the others. */
    private void write() {
        SimHost host = cluster.newHost("writer");
        BraidClient client = connect(host);
        for (int left = 30; left > 0; left--) {
            String key = "key" + writes++;
            var unused = client.writer().put(TABLE, key, "value").thenRun(() -> acknowledged.add(key));
            world.runFor(random.nextLong(600_000));
        }
        host.crash();
    }

    private Set<String> readAll() {
        Set<String> keys = new TreeSet<>();
        try (Reader reader = world.await(connect(cluster.newHost("reader"))
                .openReader(ReadOptions.feed(TABLE).from(Start.earliest()).untilNow()))) {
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
        return keys;
    }

    private void awaitHealth() {
        world.await(connect(cluster.newHost("operator")).admin().awaitReady());
        cluster.await("the cluster to heal", cluster::isHealthy, cluster::toString);
    }

    private BraidClient connect(SimHost host) {
        return BraidClient.builder()
                .servers(cluster.nodes.stream()
                        .filter(node -> node.host.isUp())
                        .map(SimNode::address)
                        .toList())
                .timeout(Duration.ofSeconds(50))
                .loop(host.loop(), host.network())
                .build();
    }
}
