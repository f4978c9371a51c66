package braid.simulation;

import braid.catalog.Catalog;
import braid.replication.ReplicaStatus;
import braid.testing.World;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Keeps one node dead while others restart, on any disk, and fail at random. Service must return with no operator. */
final class Outage {
    /** For this long after a death, the promise is only that nothing is lost. */
    private static final long GRACE_MICROS = 10_000_000;

    private static final long STORM_MICROS = 3_000_000;

    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Faults faults;
    private final Traffic traffic;
    private final Consumer<String> log;

    Outage(SimCluster cluster, Faults faults, Traffic traffic, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.random();
        this.faults = faults;
        this.traffic = traffic;
        this.log = log;
    }

    void run() {
        faults.suspend();
        cluster.await("the cluster to heal", () -> faults.isWhole() && areDisksQuick(), cluster::toString);
        List<SimNode> voters = cluster.votersOf(cluster.pickShard(Catalog.SHARD));
        SimNode dead = cluster.pick(voters);
        log.accept(dead.name() + " dies");
        dead.keepDown(true);
        traffic.schedule(random.nextInt(100), GRACE_MICROS);
        world.runFor(GRACE_MICROS);

        for (SimNode node : voters) {
            if (node != dead && !node.leaving) {
                traffic.schedule(30, 500_000);
                faults.restartOnAnyDisk(node);
                awaitServiceWithout(dead);
            }
        }
        faults.resume();
        traffic.schedule(100, STORM_MICROS).forEach(burst -> world.schedule(burst, faults::strike));
        world.runFor(STORM_MICROS);
        faults.suspend();
        awaitServiceWithout(dead);

        log.accept(dead.name() + " returns");
        dead.keepDown(false);
        faults.restartOnAnyDisk(dead);
    }

    /** An absence is recorded on both other disks, so the grace runs only while they work. */
    private boolean areDisksQuick() {
        return cluster.nodes.stream().noneMatch(node -> node.host.disk().isInSlowJob(world.nowMicros()));
    }

    private void awaitServiceWithout(SimNode dead) {
        traffic.schedule(1, 1);
        world.runFor(1);
        cluster.await(
                "service to return without " + dead.name(),
                () -> cluster.shardIds().allMatch(shard -> serves(shard, dead)),
                cluster::toString);
        cluster.await("every write to be answered", traffic::isDone, traffic::toString);
    }

    private boolean serves(int shard, SimNode dead) {
        return cluster.leaderOf(shard).isPresent()
                && cluster.votersOf(shard).stream()
                        .filter(voter -> voter != dead)
                        .map(voter -> voter.isRunning()
                                ? voter.node().shards().replicas().status(shard)
                                : null)
                        .allMatch(Outage::serves);
    }

    private static boolean serves(@Nullable ReplicaStatus replica) {
        return replica != null && replica.trusted() && replica.inTouch();
    }
}
