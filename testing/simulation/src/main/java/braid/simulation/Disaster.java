package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.Recovered;
import braid.simulation.check.Loss;
import braid.testing.SimDisk;
import braid.testing.World;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Loses more than Braid can make up for, and then does what the manual tells an operator to. Clients go on all the while. */
final class Disaster {
    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Faults faults;
    private final Consumer<String> log;

    Disaster(SimCluster cluster, Faults faults, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.random();
        this.faults = faults;
        this.log = log;
    }

    /** Copies all disks, of stopped nodes or of running ones, and after a while puts the copies back. */
    void restoreAfter(long micros) {
        boolean stopped = random.nextBoolean();
        log.accept("backing up " + (stopped ? "stopped" : "running") + " nodes");
        if (stopped) {
            cluster.nodes.forEach(node -> node.host.kill());
        }
        Loss loss = cluster.history.expectRestore();
        Runnable forgetLayouts = cluster.markLayouts();
        List<SimDisk.Image> copies =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        cluster.nodes.forEach(SimNode::startIfDown);
        world.runFor(micros);

        log.accept("restoring");
        cluster.nodes.forEach(node -> node.host.crash());
        loss.onHistoryEnded();
        forgetLayouts.run();
        for (SimNode node : cluster.nodes) {
            node.host.disk().restore(copies.get(node.id()));
            world.schedule(random.nextLong(300_000), node::startIfDown);
        }
    }

    /** Cuts off one replica of a shard, often its leader, lets the others go on, and then loses those. */
    void loseMajorityAfter(long micros) {
        faults.suspend();
        cluster.await("the cluster to heal", cluster::isHealthy, cluster::toString);
        int shard = random.nextInt(cluster.plan.shards());
        List<SimNode> voters = cluster.votersOf(shard);
        SimNode survivor = random.nextBoolean() ? cluster.leaderOf(shard).orElseThrow() : cluster.pick(voters);
        List<SimNode> lost = voters.stream().filter(node -> node != survivor).toList();
        log.accept("cutting off %s, to survive %s"
                .formatted(survivor.name(), lost.stream().map(SimNode::name).toList()));
        if (random.nextBoolean()) {
            world.network().isolate(survivor.name());
        } else {
            cluster.nodes.forEach(other -> world.network().cut(survivor.name(), other.name()));
        }
        world.runFor(micros);

        Loss loss = cluster.history.expectForcedRecovery();

        lost.forEach(node -> node.host.crash());
        loss.onHistoryEnded();
        world.network().heal();
        if (random.nextInt(4) == 0) {
            survivor.restart();
        }
        world.runFor(random.nextLong(1_000_000, 3_000_000));
        for (int each = Catalog.SHARD; each < cluster.plan.shards(); each++) {
            recover(each, loss);
        }
        lost.forEach(node -> world.schedule(random.nextLong(1_000_000), node::startIfDown));
        faults.resume();
    }

    private void recover(int shard, Loss loss) {
        cluster.await("shard " + shard + " to be recovered", () -> tryToRecover(shard, loss), cluster::toString);
    }

    private long logEndOf(int shard) {
        return cluster.replicasOf(shard).stream()
                .mapToLong(node -> SimCluster.shardOn(node, shard).replica().lastStamp())
                .max()
                .orElse(0);
    }

    private boolean tryToRecover(int shard, Loss loss) {
        if (cluster.leaderOf(shard)
                .filter(node -> SimCluster.shardOn(node, shard).replica().isInTouch())
                .isPresent()) {
            return true;
        }
        try {
            Recovered preview = world.await(cluster.operator.admin().previewRecovery(shard));
            if (shard != Catalog.SHARD) {
                loss.ofShard(shard, preview.stamp(), logEndOf(shard));
            }
            log.accept("recovering " + preview);
            world.await(cluster.operator.admin().recover(shard));
            return true;
        } catch (BraidException refusal) {
            log.accept("refused: " + refusal.getMessage());
            check(refusal.isRetryable() || refusal.code() == ErrorCode.CONFLICT, "A recovery was refused", refusal);
            return false;
        }
    }
}
