package braid.simulation;

import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.model.Table;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A run in which programs copy one source under one writer's name. They take the name from each other, crash, and are paused and
 * cut off, while nodes fail, history is trimmed, or the cluster loses data. {@link CopiedSource} has the checks.
 */
public final class RivalWriters {
    private static final long STORM_MICROS = 6_000_000;

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimCluster cluster;
    private final List<SimHost> hosts = new ArrayList<>();
    private final List<SimCopier> copiers = new ArrayList<>();
    private final List<SimHttpCopier> overHttp = new ArrayList<>();
    private boolean settled;

    private RivalWriters(long seed, Consumer<String> story) {
        world = new World(seed);
        random = world.random();
        log = line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line));
        Policy policy = random.nextInt(3) == 0
                ? new Policy(Duration.ofSeconds(1), 0, Policy.DEFAULT.replaceAfter())
                : Policy.DEFAULT;
        cluster = new SimCluster(
                world,
                new Plan(
                        random.nextBoolean() ? 3 : 5,
                        random.nextInt(2, 6),
                        policy,
                        Simulation.tuning(600, 3, 500, 20_000, 0, 0)
                                .withMoves(RangeMoves.areIn(seed) ? Moves.ON : Moves.OFF)));
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    public static void run(long seed, Consumer<String> story) {
        new RivalWriters(seed, story).run();
    }

    private void run() {
        log.accept("rival writers on " + cluster.plan);
        world.network().setLatency(50, cluster.pick(List.of(400, 3_000, 20_000)));
        cluster.nodes.forEach(
                node -> node.host.disk().setSyncTime(Duration.ofMillis(cluster.pick(List.of(1, 1, 5, 40)))));
        // The cluster's history does not know these tables, and so leaves them to this run's checks.
        List<Table> tables = List.of(create("orders", cluster.pick(List.of(1, 7, 40))), create("stock", 5));
        world.await(cluster.operator.admin().unaligned().createFeed(CopiedSource.FEED, List.of("orders", "stock"), 2));
        cluster.await("the cluster to form", cluster::isHealthy, cluster::toString);
        CopiedSource source = new CopiedSource(cluster, tables);
        source.growFor(STORM_MICROS);
        add(source);

        Faults faults = new Faults(cluster, false, hosts, log);
        scatter(cluster.pick(List.of(0, 5, 15)), faults::strike);
        scatter(cluster.pick(List.of(1, 4, 12)), () -> start(source));
        scatter(cluster.pick(List.of(0, 2, 6)), () -> disturb(source));
        if (cluster.plan.hasMoves()) {
            scatter(cluster.pick(List.of(2, 6, 15)), new RangeMoves(cluster, random, log)::moveSome);
        }
        if (!cluster.plan.trims() && random.nextBoolean()) {
            loseData(faults, source);
        }
        world.runFor(STORM_MICROS);

        log.accept("healing");
        settled = true;
        source.stopGrowing();
        faults.heal();
        hosts.forEach(SimHost::resume);
        if (cluster.plan.hasMoves()) {
            cluster.await("every move of partitions to end", () -> RangeMoves.areDone(cluster), cluster::toString);
        }
        cluster.await("every replica to catch up", cluster::isHealthy, cluster::toString);
        copiers.forEach(SimCopier::retire);
        overHttp.forEach(SimHttpCopier::retire);
        SimCopier last = add(source);
        source.finish(() -> last.hasSaved(source.size()), () -> last + " " + cluster);
    }

    private void loseData(Faults faults, CopiedSource source) {
        faults.spareTheDisks();
        world.runFor(random.nextLong(STORM_MICROS / 2));
        Disaster disaster = new Disaster(cluster, faults, log);
        if (random.nextBoolean()) {
            long backedUpAt = world.nowMicros();
            disaster.restoreAfter(random.nextLong(STORM_MICROS / 2));
            // Unless a rollback is announced, a writer that lives on may notice it only by a lost checkpoint.
            copiers.stream()
                    .filter(copier -> !copier.hasCheckpointedSince(backedUpAt))
                    .forEach(SimCopier::crash);
        } else {
            disaster.loseMajorityAfter(random.nextLong(STORM_MICROS / 2));
        }
        source.growFor(STORM_MICROS);
        scatter(2, () -> start(source));
    }

    private Table create(String name, int partitions) {
        return world.await(cluster.operator.admin().unaligned().createTable(name, partitions))
                .tables()
                .get(0);
    }

    private void start(CopiedSource source) {
        if (random.nextInt(3) == 0) {
            SimHttpCopier copier = new SimHttpCopier(cluster, source, log);
            overHttp.add(copier);
            hosts.add(copier.host);
        } else {
            add(source);
        }
    }

    private SimCopier add(CopiedSource source) {
        SimCopier copier = new SimCopier(cluster, source, log);
        copiers.add(copier);
        hosts.add(copier.host);
        return copier;
    }

    /** Its successor comes at once, while the batches that it has sent are still on their way. */
    private void disturb(CopiedSource source) {
        SimCopier copier = copiers.get(copiers.size() - 1);
        if (random.nextBoolean()) {
            copier.crash();
        } else {
            log.accept("pausing " + copier.host);
            copier.host.pause();
            world.schedule(random.nextLong(2_000_000), copier.host::resume);
        }
        start(source);
    }

    private void scatter(int count, Runnable event) {
        for (int i = 0; i < count; i++) {
            world.schedule(random.nextLong(STORM_MICROS), () -> {
                if (!settled) {
                    event.run();
                }
            });
        }
    }
}
