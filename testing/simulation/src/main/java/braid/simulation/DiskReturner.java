package braid.simulation;

import static java.util.Objects.requireNonNull;

import braid.replication.ReplicaStatus;
import braid.testing.SimDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A torn write on one voter and a lost disk on another look like two lost disks, so their shard waits for an operator. This one
 * puts the lost disk back, as it was when it was last known to be sound. That is one old disk, so the run goes on under all its promises.
 */
final class DiskReturner {
    private static final long LOOKS_APART_MICROS = 3_000_000;

    private final SimCluster cluster;
    private final Consumer<String> log;
    private final Map<SimNode, SimDisk.Image> disks = new HashMap<>();

    DiskReturner(SimCluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.log = log;
    }

    /** Notes that a node's disk has all that it should. The copy that was kept may be from before one of its replicas was made. */
    void onSound(SimNode node) {
        disks.computeIfPresent(node, (same, older) -> node.host.disk().copy());
    }

    /** Returns whether a node is trusted in every shard that counts on it. Other nodes may be down. */
    boolean hasAllItsLogs(SimNode node) {
        return node.isRunning()
                && cluster.shardIds()
                        .allMatch(shard -> is(ReplicaStatus::trusted, node, shard)
                                || cluster.replicasOf(shard).stream()
                                        .noneMatch(other ->
                                                is(status -> status.members().isVoter(node.id()), other, shard)));
    }

    /** Is called before a node's disk is emptied, damaged or rolled back, which can take a replica away too. */
    void keepDiskOf(SimNode node) {
        if (disks.putIfAbsent(node, node.host.disk().copy()) == null) {
            watch(node, false);
        }
    }

    private void watch(SimNode node, boolean waitedBefore) {
        boolean waits = cluster.shardIds().anyMatch(shard -> waitsFor(node, shard));
        if (waits && waitedBefore) {
            log.accept("a torn write is in doubt beside the lost disk of %s, so that disk is put back"
                    .formatted(node.name()));
            node.host.crash();
            node.host.disk().restore(requireNonNull(disks.get(node)));
            node.restart();
        }
        cluster.world.schedule(LOOKS_APART_MICROS, () -> watch(node, waits && !waitedBefore));
    }

    private boolean waitsFor(SimNode lost, int shard) {
        List<SimNode> replicas = cluster.replicasOf(shard);
        return replicas.contains(lost)
                && is(ReplicaStatus::blank, lost, shard)
                && cluster.leaderOf(shard).isEmpty()
                && replicas.stream().anyMatch(node -> node != lost && is(ReplicaStatus::doubtful, node, shard));
    }

    private static boolean is(Predicate<ReplicaStatus> test, SimNode node, int shard) {
        ReplicaStatus status = node.node().shards().replicas().status(shard);
        return status != null && test.test(status);
    }
}
