package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.function.Predicate.not;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.protocol.AdminProtocol.Recovered;
import braid.replication.ReplicaStatus;
import braid.simulation.check.Loss;
import braid.testing.SimDisk;
import braid.testing.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Loses more than Braid can make up for, and then does what the manual tells an operator to. Clients go on all the while. */
public final class Disaster {
    private final SimCluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Faults faults;
    private final Consumer<String> log;
    /** By shard, a stamp that the survivors are sure to have. */
    private final Map<Integer, Long> mustKeep = new HashMap<>();

    public Disaster(SimCluster cluster, Faults faults, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.random();
        this.faults = faults;
        this.log = log;
    }

    /** Copies all disks, of stopped nodes or of running ones, and after a while puts back their files or their blocks. */
    public void restoreAfter(long micros) {
        boolean stopped = random.nextBoolean();
        log.accept("backing up " + (stopped ? "stopped" : "running") + " nodes");
        if (stopped) {
            cluster.nodes.forEach(node -> node.host.kill());
        }
        Loss loss = cluster.history.expectRestore();
        Runnable forgetLayouts = cluster.markLayouts();
        Set<Dates.Shift> shiftsKept = Set.copyOf(shifts());
        List<SimDisk.Image> copies =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        cluster.nodes.forEach(SimNode::startIfDown);
        world.runFor(micros);

        boolean blocks = random.nextBoolean();
        boolean unnoticed = blocks && random.nextInt(4) > 0;
        log.accept(
                unnoticed ? "rolling the disks back without a word" : blocks ? "rolling the disks back" : "restoring");
        List<SimDisk.Image> folders = unnoticed ? copies : Restorer.named(world, copies);
        if (unnoticed) {
            loss.onRolledBack();
        }
        cluster.nodes.forEach(node -> node.host.crash());
        loss.onHistoryEnded();
        forgetLayouts.run();
        cluster.times.onShiftsLost(
                shifts().stream().filter(not(shiftsKept::contains)).toList());
        for (SimNode node : cluster.nodes) {
            if (blocks) {
                node.host.disk().restore(folders.get(node.id()));
            } else {
                node.host.disk().copyIn(folders.get(node.id()));
            }
            world.schedule(random.nextLong(300_000), node::startIfDown);
        }
    }

    private List<Dates.Shift> shifts() {
        return cluster.datings().stream()
                .flatMap(dates -> dates.shifts().stream())
                .toList();
    }

    /** Loses so much that only an operator can revive some shards. */
    public void loseMajorityAfter(long micros) {
        if (random.nextInt(3) == 0) {
            loseOneOfAllAfter(micros);
        } else {
            loseTwoAfter(micros);
        }
    }

    /** Cuts off one replica of a shard, often its leader, lets the others go on, and then loses those. */
    private void loseTwoAfter(long micros) {
        faults.suspend();
        cluster.await("the cluster to heal", cluster::isHealthy, cluster::toString);
        int shard = cluster.pickShard(0);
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
        salvageFor(loss);
        world.network().heal();
        if (random.nextInt(4) == 0) {
            survivor.restart();
        }
        world.runFor(random.nextLong(1_000_000, 3_000_000));
        recover(loss, survivor);
        lost.forEach(node -> world.schedule(random.nextLong(1_000_000), node::startIfDown));
        faults.resume();
    }

    /** Cuts the power everywhere, after which one node stays down. The other two of its shards have all that was committed. */
    private void loseOneOfAllAfter(long micros) {
        faults.suspend();
        cluster.await("the cluster to heal", faults::isWhole, cluster::toString);
        List<SimNode> voters = cluster.votersOf(cluster.pickShard(0));
        world.runFor(micros);
        SimNode lost = cluster.pick(voters);
        log.accept("cutting all power, and losing " + lost.name());
        for (int shard : cluster.shardIds().skip(1).toArray()) {
            mustKeep.put(shard, highestOf(shard, ReplicaStatus::commitStamp));
        }
        Loss loss = cluster.history.expectForcedRecovery();
        cluster.nodes.forEach(node -> node.host.crash());
        loss.onHistoryEnded();
        salvageFor(loss);
        cluster.nodes.stream().filter(node -> node != lost).forEach(SimNode::restart);
        world.runFor(random.nextLong(3_000_000, 4_000_000));
        recover(loss, cluster.pick(voters.stream().filter(node -> node != lost).toList()));
        world.schedule(random.nextLong(1_000_000), lost::startIfDown);
        faults.resume();
    }

    private void salvageFor(Loss loss) {
        Salvager salvager = (table, position, change) -> {
            loss.onKeySalvaged(
                    PartitionIds.table(position.partition()), change.key().text());
            // The history has only the writes to these.
            if (cluster.feeds().stream().anyMatch(feed -> feed.id() == PartitionIds.table(position.partition()))) {
                loss.onSalvaged(cluster.history.identify(change.key(), change.value(), change.headers()), position);
            }
        };
        cluster.nodes.forEach(node -> salvager.watch(world, node));
    }

    /** Recovers the shards all at once, or one by one. A survivor may lose power in the midst. */
    private void recover(Loss loss, SimNode survivor) {
        boolean atOnce = random.nextInt(3) > 0;
        boolean[] powerFails = {random.nextBoolean()};
        cluster.await(
                "every shard to be recovered",
                () -> {
                    List<Recovered> plan = preview(atOnce, loss);
                    if (!plan.isEmpty()) {
                        carryOut(plan, powerFails[0] ? survivor : null).forEach(step -> loss.onRecovered(step.shard()));
                        powerFails[0] = false;
                    }
                    return cluster.shardIds().allMatch(this::serves);
                },
                cluster::toString);
    }

    private List<Recovered> preview(boolean atOnce, Loss loss) {
        List<Recovered> all = ask(cluster.operator.admin().previewRecovery());
        if (all.stream().anyMatch(this::overlooksALog)) {
            return List.of();
        }
        List<Recovered> plan =
                atOnce ? all : all.stream().limit(1 + all.size() / 4).toList();
        for (Recovered step : plan) {
            log.accept("recovering " + step);
            check(step.lastStamp() >= mustKeep.getOrDefault(step.shard(), 0L), "A recovery would lose a commit", step);
            if (step.shard() != Catalog.SHARD) {
                loss.ofShard(step.shard(), step.stamp(), highestOf(step.shard(), ReplicaStatus::lastStamp));
            }
        }
        return plan;
    }

    /** An operator who has just started a node does not go ahead while the preview calls it missing. */
    private boolean overlooksALog(Recovered step) {
        return step.missing().stream()
                .map(cluster.nodes::get)
                .anyMatch(node -> node.host.isUp()
                        && (!node.isRunning()
                                || (cluster.replicasOf(step.shard()).contains(node)
                                        && SimCluster.shardOn(node, step.shard())
                                                        .replica()
                                                        .lastStamp()
                                                > 0)));
    }

    private List<Recovered> carryOut(List<Recovered> plan, @Nullable SimNode losingPower) {
        CompletableFuture<List<Recovered>> answer = cluster.operator.admin().recover(plan);
        if (losingPower != null) {
            losingPower.host.crashAfterDiskOperations(random.nextInt(1 << random.nextInt(2, 7)));
            world.tryRunUntil(() -> !losingPower.host.isUp(), 3_000_000);
            log.accept("the power of " + losingPower.name() + " fails");
            losingPower.host.crash();
            world.runFor(random.nextLong(2_000_000));
            losingPower.restart();
        }
        return ask(answer);
    }

    private List<Recovered> ask(CompletableFuture<List<Recovered>> answer) {
        try {
            return world.await(answer);
        } catch (BraidException refusal) {
            log.accept("refused: " + refusal.getMessage());
            check(refusal.isRetryable() || refusal.code() == ErrorCode.CONFLICT, "A recovery was refused", refusal);
            return List.of();
        }
    }

    private long highestOf(int shard, ToLongFunction<ReplicaStatus> stamp) {
        return cluster.replicasOf(shard).stream()
                .map(node -> node.node().shards().replicas().status(shard))
                .filter(Objects::nonNull) // A removed replica's shard stays until the removal is saved.
                .mapToLong(stamp)
                .max()
                .orElse(0);
    }

    private boolean serves(int shard) {
        return cluster.leaderOf(shard)
                .filter(node -> SimCluster.shardOn(node, shard).replica().isInTouch())
                .isPresent();
    }
}
