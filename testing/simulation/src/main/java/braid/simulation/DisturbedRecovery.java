package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.Admin;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.Recovered;
import braid.testing.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A forced recovery in which a node may fail for a while between the preview and the command. The logs that are kept must hold
 * all that the preview kept, and once the operator is answered every running node must know of the recovery.
 */
final class DisturbedRecovery {
    private static final int MOST_ROUNDS = 10;

    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Admin admin;
    private final Consumer<String> log;

    /** By shard, the stamp of the last change that a preview's survivor had. */
    private final Map<Integer, Long> promised = new TreeMap<>();

    DisturbedRecovery(SimCluster cluster, Admin admin, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.random();
        this.admin = admin;
        this.log = log;
    }

    void run() {
        List<Recovered> plan = preview();
        if (!plan.isEmpty() && random.nextBoolean()) {
            applyBesideAFault(plan);
            plan = preview();
        }
        apply(plan);
        recoverSuccessors();
        promised.forEach((shard, stamp) -> {
            cluster.await("a leader", () -> cluster.leaderOf(shard).isPresent(), cluster::toString);
            check(
                    lastChangeOn(cluster.leaderOf(shard).orElseThrow(), shard) >= stamp,
                    "A recovery has lost what its preview kept",
                    shard);
        });
    }

    /** A recovered shard may name successors that the catalog had lost. Those can be stuck too, and take a further command. */
    private void recoverSuccessors() {
        for (int round = 0;
                round < MOST_ROUNDS && cluster.history.shards().ranges().size() > cluster.plan.shards();
                round++) {
            world.runFor(3_000_000);
            List<Recovered> plan = preview();
            if (plan.isEmpty()) {
                return;
            }
            check(
                    plan.stream().allMatch(step -> step.shard() >= cluster.plan.shards()),
                    "A recovery has left a founding shard stuck",
                    plan);
            try {
                apply(plan);
            } catch (BraidException refusal) {
                // A successor that has only just been found can elect a leader between the preview and the command.
                check(refusal.getMessage().contains("has a majority"), "A recovery was refused", refusal);
            }
        }
    }

    private List<Recovered> preview() {
        List<Recovered> plan = world.await(admin.previewRecovery());
        for (Recovered step : plan) {
            if (step.lastTerm() > 0) {
                promised.merge(step.shard(), lastChangeOn(cluster.nodes.get(step.survivor()), step.shard()), Math::max);
            }
        }
        return plan;
    }

    private void apply(List<Recovered> plan) {
        for (Recovered step : world.await(admin.recover(plan))) {
            for (SimNode node : running()) {
                check(
                        node.node().context().catalog().wasRecoveredSince(step.recoveries(), step.shard()),
                        "The operator was answered before a running node knew of the recovery",
                        node.name(),
                        step);
            }
        }
    }

    private void applyBesideAFault(List<Recovered> plan) {
        long micros = random.nextLong(1_000_000, 12_000_000);
        long endsAt = world.nowMicros() + micros;
        world.schedule(micros, strike(cluster.pick(running())));
        world.runFor(random.nextLong(micros / 2));
        try {
            apply(plan);
        } catch (BraidException refusal) {
            log.accept("refused: " + refusal.getMessage());
            check(refusal.isRetryable() || refusal.code() == ErrorCode.CONFLICT, "A recovery was refused", refusal);
        }
        world.runFor(Math.max(0, endsAt - world.nowMicros()) + 5_000_000);
    }

    /** Returns what ends the fault. */
    private Runnable strike(SimNode node) {
        switch (random.nextInt(3)) {
            case 0 -> {
                log.accept("pausing " + node.name() + " after the preview");
                node.host.pause();
                return node.host::resume;
            }
            case 1 -> {
                log.accept("cutting the power of " + node.name() + " after the preview");
                node.host.crash();
                return node::restart;
            }
            default -> {
                log.accept("cutting " + node.name() + " from the other nodes after the preview");
                cluster.nodes.stream()
                        .filter(other -> other != node)
                        .forEach(other -> world.network().cut(node.name(), other.name()));
                return world.network()::heal;
            }
        }
    }

    private List<SimNode> running() {
        return cluster.nodes.stream().filter(SimNode::isRunning).toList();
    }

    private static long lastChangeOn(SimNode node, int shard) {
        return SimCluster.shardOn(node, shard).logs().lastStamp();
    }
}
