package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.config.NodeConfig.Policy;
import braid.model.Feed;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.testing.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A run in which groups of every kind fail on some changes, and operators skip those, while nodes fail, streams move, and workers and
 * operators crash.
 *
 * <p>Each group must process every good change, and each key's in order. Every skipped change must have a dead letter.
 */
public final class BadChanges {
    static final String FEED = "orders";
    static final String DEAD_LETTERS = "rejects";

    private static final int WRITES = 300;
    private static final long STORM_MICROS = 8_000_000;

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimCluster cluster;

    /** Each value is its write's number, and a bad one starts with {@code bad}. */
    private final List<String> values = new ArrayList<>();

    private BadChanges(long seed, Consumer<String> story) {
        world = new World(seed);
        random = world.random();
        log = line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line));
        cluster = new SimCluster(world, new Plan(3, 3, Policy.DEFAULT, Simulation.tuning(600, 3, 500, 20_000, 0, 0)));
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    public static void run(long seed, Consumer<String> story) {
        new BadChanges(seed, story).run();
    }

    private void run() {
        log.accept("bad changes");
        cluster.createTable(FEED, cluster.pick(List.of(3, 12)), "", cluster.pick(List.of(1, 3)));
        cluster.createTable(DEAD_LETTERS, 3, "");
        cluster.await("the cluster to form", cluster::isHealthy, cluster::toString);
        Feed feed = world.await(cluster.operator.describe(FEED));
        SimHost machine = cluster.newHost("application");
        BraidClient application = cluster.client(machine);
        while (values.size() < WRITES) {
            values.add((random.nextInt(30) == 0 ? "bad" : "") + values.size());
        }
        List<FailingTeam> teams = Stream.of(FailingTeam.Kind.values())
                .map(kind -> new FailingTeam(cluster, kind, feed, values, log))
                .toList();
        for (int i = 0, at = 0; i < WRITES; i++, at += random.nextInt(8) == 0 ? random.nextInt(400_000) : 1) {
            int number = i;
            world.schedule(at, () -> {
                var unused = application.writer().put(FEED, FailingTeam.keyOf(number), values.get(number));
            });
        }
        Faults faults = new Faults(cluster, false, List.of(machine), log);
        faults.spareTheDisks();
        Operator operator = new Operator(cluster, feed, log);
        scatter(cluster.pick(List.of(0, 3, 10)), faults::strike);
        scatter(cluster.pick(List.of(0, 2, 5)), operator::reshape);
        teams.forEach(team -> scatter(cluster.pick(List.of(0, 4)), team::replaceAWorker));
        world.runFor(STORM_MICROS);
        faults.heal();
        cluster.await("every order to be answered", operator::isDone, cluster::toString);
        teams.forEach(team -> cluster.await(team.name + " to finish", team::isFinished, team::toString));
        checkDeadLetters(teams, application);
    }

    private void scatter(int count, Runnable event) {
        for (int i = 0; i < count; i++) {
            world.schedule(random.nextLong(STORM_MICROS), event);
        }
    }

    private void checkDeadLetters(List<FailingTeam> teams, BraidClient client) {
        Set<String> owed = new TreeSet<>();
        teams.forEach(
                team -> values.stream().filter(FailingTeam::isBad).forEach(value -> owed.add(team.name + " " + value)));
        Set<String> copied = new TreeSet<>();
        try (Reader reader = world.await(client.openReader(ReadOptions.feed(DEAD_LETTERS)))) {
            cluster.await(
                    "a dead letter of every bad change",
                    () -> {
                        for (var batch = reader.poll(); batch != null; batch = reader.poll()) {
                            batch.forEach(
                                    copy -> copied.add(copy.headers().get(0).valueText() + " " + copy.valueText()));
                        }
                        check(owed.containsAll(copied), "A good change became a dead letter", copied);
                        return copied.equals(owed);
                    },
                    () -> copied + " of " + owed);
        }
    }
}
