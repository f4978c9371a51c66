package braid.simulation;

import braid.catalog.Catalog;
import braid.testing.SimHost;
import braid.testing.SimNetwork;
import braid.testing.World;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Starts a cut-off node again on another machine, while its old process runs on. Later that process meets one of its
 * peers during another cut, and the two must not pass for a majority.
 */
final class Relocation {
    private static final long CUT_MICROS = 4_000_000;

    private final SimCluster cluster;
    private final World world;
    private final SimNetwork network;
    private final RandomGenerator random;
    private final Faults faults;
    private final Traffic traffic;
    private final Consumer<String> log;

    Relocation(SimCluster cluster, Faults faults, Traffic traffic, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.network = world.network();
        this.random = world.random();
        this.faults = faults;
        this.traffic = traffic;
        this.log = log;
    }

    void run() {
        faults.suspend();
        cluster.await("the cluster to heal", faults::isWhole, cluster::toString);
        List<SimNode> voters = cluster.votersOf(random.nextBoolean() ? Catalog.SHARD : 0);
        SimNode moved = cluster.pick(voters);
        SimNode peer =
                cluster.pick(voters.stream().filter(node -> node != moved).toList());
        if (moved.leaving || peer.leaving) {
            return;
        }
        SimHost old = moved.host;
        long oldProcess = moved.node().shards().replicas().incarnation();
        network.isolate(old.name());
        traffic.schedule(30, 500_000);
        world.runFor(random.nextLong(pick(1_000_000, 8_000_000)));

        log.accept(old.name() + " is cut off, and is started on another machine");
        boolean empty = random.nextBoolean() && faults.mayLoseData(moved);
        moved.moveTo(
                cluster.newHost("spare"),
                random.nextBoolean(),
                empty ? null : old.disk().copy());
        world.runFor(1);
        cluster.await("the new process to catch up", faults::isWhole, cluster::toString);
        if (random.nextInt(3) == 0) {
            faults.restartOnAnyDisk(peer);
            world.runFor(1);
            cluster.await("its peer to catch up", faults::isWhole, cluster::toString);
        }

        // If the node's replicas were rebuilt elsewhere, the peer may never have met its new process. It then admits
        // the old one, and rightly refuses the new one as a twin.
        boolean bothMayStop = !shareAShard(moved, peer)
                && !(peer.isRunning() && peer.node().shards().replicas().isReplaced(moved.id(), oldProcess));
        moved.mayBeRefused(bothMayStop);
        log.accept(old.name() + " meets " + peer.name() + ", which is cut from the others");
        for (SimNode other : cluster.nodes) {
            if (other != peer) {
                network.cut(peer.name(), other.name());
            }
        }
        network.heal(old.name());
        cluster.nodes.stream().filter(node -> node != peer).forEach(node -> network.cut(old.name(), node.name()));
        moved.resolveTo(old, peer);
        traffic.schedule(100, CUT_MICROS);
        world.runFor(CUT_MICROS);
        network.heal();
        moved.resolveTo(moved.host, peer);
        cluster.await(
                "the old process to stop",
                () -> !old.isUp() || (bothMayStop && wasNeverReplaced(moved, oldProcess)),
                cluster::toString);
        if (old.isUp()) {
            old.kill();
        }
        if (bothMayStop) {
            log.accept(moved.name() + " starts again");
            moved.mayBeRefused(false);
            moved.restart();
        }
    }

    /** Returns whether the new process was refused before any node had admitted it, so that the old one is the only one. */
    private boolean wasNeverReplaced(SimNode moved, long oldProcess) {
        return !moved.isRunning()
                && cluster.nodes.stream()
                        .filter(SimNode::isRunning)
                        .noneMatch(node -> node.node().shards().replicas().isReplaced(moved.id(), oldProcess));
    }

    private boolean shareAShard(SimNode one, SimNode other) {
        return cluster.shardIds().anyMatch(shard -> cluster.votersOf(shard).containsAll(List.of(one, other)));
    }

    private long pick(long one, long other) {
        return random.nextBoolean() ? one : other;
    }
}
