package braid.simulation;

import static braid.model.Invariants.check;

import braid.link.Futures;
import braid.link.Versions;
import braid.shard.Shard;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** An operator who installs the next release, takes it back on some nodes, and upgrades the cluster in the midst of the faults. */
final class Rollout {
    static final Versions PRESENT = Versions.OF_THIS_RELEASE;
    static final Versions NEXT = new Versions(PRESENT.newest(), PRESENT.newest() + 1);

    private static final String PROPERTY = "braid.upgrades";
    private static final int RUNS_FOR_ONE_WITH_A_ROLLOUT = 6;

    private final SimCluster cluster;
    private final Consumer<String> log;
    private boolean commanded;

    /** Restarts the nodes one at a time with the next release. */
    Rollout(SimCluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.log = log;
        cluster.onNodeAdded = this::install;
        for (SimNode node : cluster.nodes) {
            install(node);
            node.restart();
            cluster.await("a node to return with the next release", cluster::isHealthy, cluster::toString);
        }
        watch();
    }

    /** Returns whether a seed's run has a rollout. The system property decides it for all, if it is set. */
    static boolean isIn(long seed) {
        String forced = System.getProperty(PROPERTY);
        return forced != null
                ? Boolean.parseBoolean(forced)
                : new SplittableRandom(seed).split().nextInt(RUNS_FOR_ONE_WITH_A_ROLLOUT) == 0;
    }

    /** Takes effect when a fault next restarts the node. */
    void goBackOnOne() {
        SimNode node = cluster.pick(cluster.nodes);
        log.accept("installing the earlier release on " + node.name());
        node.release = PRESENT;
    }

    void upgrade() {
        commanded = true;
        Futures.whenDone(
                cluster.operatorHost.loop(),
                cluster.operator.admin().upgradeCluster(),
                change -> log.accept(change.toString()),
                refusal -> log.accept("no upgrade: " + refusal.getMessage()));
    }

    /** Returns whether all running members and their logs have one version. A log that the catalog has lost serves nobody, and may have no leader. */
    static boolean isSettled(SimCluster cluster) {
        return isAt(cluster, PRESENT.newest()) || isAt(cluster, NEXT.newest());
    }

    static boolean isAt(SimCluster cluster, int version) {
        return cluster.members().stream()
                .filter(SimNode::isRunning)
                .allMatch(node -> node.counter("version_in_use") == version
                        && node.node().shards().all().stream()
                                .filter(shard -> !node.node()
                                        .context()
                                        .catalog()
                                        .replicasOf(shard.id())
                                        .isEmpty())
                                .allMatch(shard -> shard.registers().version() == version));
    }

    private void install(SimNode node) {
        node.release = NEXT;
        node.whenTooOld = () -> {
            check(commanded, "A node could not go back before the upgrade", node.name());
            log.accept(node.name() + " is too old, and gets the next release");
            node.release = NEXT;
            cluster.world.schedule(0, node::startIfDown);
        };
    }

    private void watch() {
        for (SimNode node : cluster.nodes) {
            if (node.isRunning()) {
                long allowed = commanded ? node.counter("version_newest") : PRESENT.newest();
                for (Shard shard : node.node().shards().all()) {
                    check(
                            shard.registers().version() <= allowed,
                            "A log has a version that nobody asked for, or that its node does not speak",
                            node.name(),
                            shard.id());
                }
            }
        }
        cluster.world.schedule(20_000, this::watch);
    }
}
