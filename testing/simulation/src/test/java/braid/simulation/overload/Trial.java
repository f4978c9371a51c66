package braid.simulation.overload;

import static braid.model.Invariants.check;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.Feed;
import braid.model.Table;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.WorkPrices;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * A cluster of about half-busy nodes that pay for their work, through one trouble and its end. It prints each {@link Second} once
 * that second's writes have all arrived. Seconds count from the trouble's start.
 */
final class Trial {
    /** Prices rise over the first seconds, since opening all sessions at once is an overload of its own. */
    private static final int RISING_SECONDS = 3;

    private static final long OPENING_MICROS = 18_000_000;
    private static final int SETTLING_SECONDS = 3;
    private static final int CALM_SECONDS = 3;
    private static final int MOST_SECONDS_TO_DRAIN = 60;
    private static final int MOST_SECONDS_UNPRINTED = 5;

    private final Setting setting;
    private final World world;
    private final SimCluster cluster;
    private final Clients clients;
    private final Meter meter;
    private final double[] factors;
    private final List<Second> seconds = new ArrayList<>();
    private Second present = new Second(-RISING_SECONDS - SETTLING_SECONDS - CALM_SECONDS - 1);
    private int printed;

    private Trial(Setting setting) {
        this.setting = setting;
        this.world = new World(setting.seed);
        this.cluster = new SimCluster(
                world, new Plan(setting.nodes, 2 * setting.nodes, Policy.DEFAULT, tuning(setting)).inZones(3));
        this.factors = world.random()
                .doubles(setting.nodes, 0.9 * setting.factor, Math.nextUp(1.1 * setting.factor))
                .toArray();
        world.random()
                .ints(0, setting.nodes)
                .distinct()
                .limit(Math.min(setting.nodes, setting.withheldHosts))
                .forEach(node -> factors[node] /= world.random().nextDouble(0.6, 0.9));
        cluster.nodes.forEach(node -> charge(node, 0));
        Table table = cluster.createTable("orders", 100 * setting.nodes, "");
        Feed feed = cluster.createFeed("changes", List.of("orders"), List.of(), setting.nodes * 2 / 3);
        cluster.await("the cluster to form", cluster::isHealthy, cluster::toString);
        world.runFor(Duration.ofSeconds(5));
        this.clients = new Clients(cluster, table, feed, setting, () -> present);
        this.meter = new Meter(cluster, clients.hosts, setting.printsTypes);
    }

    /** Exits with 1 if the run has a {@linkplain Outcome#breaches breach}, and with 2 on a bad setting. */
    public static void main(String[] words) {
        Setting setting;
        try {
            setting = new Setting(words);
        } catch (IllegalArgumentException bad) {
            System.err.println(bad.getMessage() + "\n" + Setting.USAGE);
            System.exit(2);
            return;
        }
        System.exit(run(setting).breaches().isEmpty() ? 0 : 1);
    }

    /** Fails if any write or delivery is wrong or missing. */
    static Outcome run(Setting setting) {
        System.out.println(setting + "\n" + Second.HEADING);
        Outcome outcome = new Trial(setting).run();
        System.out.println(outcome + "\nBreaches: " + outcome.breaches());
        return outcome;
    }

    private Outcome run() {
        if (setting.isWide()) {
            // Otherwise sessions would still be opened in the calm, and the founders would still have a link with every
            // node.
            clients.openAllSessions(OPENING_MICROS / 4);
            world.runFor(OPENING_MICROS);
            present = new Second(present.number);
        }
        meter.fill(present);
        clients.setRate(setting.rate);
        for (int second = 0; second < RISING_SECONDS; second++) {
            double part = (double) second / RISING_SECONDS;
            cluster.nodes.forEach(node -> charge(node, part));
            pass(1);
        }
        cluster.nodes.forEach(node -> charge(node, 1));
        pass(SETTLING_SECONDS);
        List<Second> calm = pass(CALM_SECONDS);
        Second eve = pass(1).get(0);

        present.note = "  <- the trouble begins";
        Runnable end = beginTrouble();
        List<Second> during = pass(setting.troubleSeconds);

        present.note = "  <- it has ended";
        end.run();
        List<Second> after = pass(setting.secondsAfter);

        clients.setRate(0);
        for (int second = 0; second < MOST_SECONDS_TO_DRAIN && clients.unfinished() > 0; second++) {
            pass(1);
        }
        seconds.subList(printed, seconds.size()).forEach(System.out::println);
        check(clients.unfinished() == 0, "Writes still wait a minute after the load has ended", clients.unfinished());
        cluster.verify();
        return new Outcome(setting.trouble, calm, eve, during, after);
    }

    /** Returns what ends it. */
    private Runnable beginTrouble() {
        return switch (setting.trouble) {
            case NONE -> () -> {};
            case CUT -> {
                String zone = cluster.plan.zoneOf((int) setting.seed);
                List<String> lost = cluster.nodes.stream()
                        .filter(node -> node.config.zone().equals(zone))
                        .map(SimNode::name)
                        .toList();
                world.network().splitOff(lost);
                yield () -> {
                    world.network().heal();
                    clients.hosts
                            .subList(0, setting.stuckWriters)
                            .forEach(writer ->
                                    lost.forEach(node -> world.network().cut(writer.name(), node)));
                };
            }
            case SLOW -> {
                List<SimNode> slow = new ArrayList<>(cluster.nodes);
                Collections.shuffle(slow, new Random(setting.seed));
                slow.remove(busiest());
                slow.add(0, busiest());
                slow.subList(0, setting.slowHosts).forEach(node -> charge(node, setting.by));
                yield () -> slow.forEach(node -> charge(node, 1));
            }
            case SURGE -> {
                clients.setRate(setting.by * setting.rate);
                yield () -> clients.setRate(setting.rate);
            }
            case KILL -> {
                SimNode node = busiest();
                node.host.kill();
                yield node::restart;
            }
            case PAUSE -> {
                SimNode node = busiest();
                node.host.pause();
                yield node.host::resume;
            }
        };
    }

    private SimNode busiest() {
        return Collections.max(
                cluster.nodes,
                Comparator.comparingLong(node -> node.host.cpuTime().loopMicros()));
    }

    private void charge(SimNode node, double times) {
        node.host.charge(WorkPrices.USUAL, times * factors[node.id()]);
    }

    private List<Second> pass(int count) {
        for (int i = 0; i < count; i++) {
            world.runFor(Duration.ofSeconds(1));
            meter.fill(present);
            seconds.add(present);
            present = new Second(present.number + 1);
            for (; printed < seconds.size() && seconds.get(printed).unfinished == 0; printed++) {
                seconds.get(printed).close();
                System.out.println(seconds.get(printed));
            }
            if (seconds.size() - printed > MOST_SECONDS_UNPRINTED) {
                Second oldest = seconds.get(printed);
                System.err.println(seconds.get(seconds.size() - 1) + "  (so far: " + oldest.unfinished
                        + " writes of second " + oldest.number + " still wait)");
            }
        }
        return List.copyOf(seconds.subList(seconds.size() - count, seconds.size()));
    }

    private static Tuning tuning(Setting setting) {
        Tuning usual = Tuning.DEFAULT;
        return new Tuning(
                setting.tickMicros,
                usual.windowBytes(),
                usual.windowsPerFile(),
                usual.pageBytes(),
                usual.ringBytes(),
                usual.historyBytesPerSecond(),
                usual.readersTogether(),
                usual.headStartMicros(),
                usual.catalogBytesBeforePruning());
    }
}
