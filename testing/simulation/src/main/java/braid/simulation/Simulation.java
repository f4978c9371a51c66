package braid.simulation;

import static braid.model.Invariants.check;

import braid.config.NodeConfig.Balancing;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.Earliest;
import braid.model.Feed;
import braid.model.Table;
import braid.model.View;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run. Its seed decides all: the cluster, its sizes, the clients, the faults and the timing of every message. */
public final class Simulation {
    private static final int WRITES = 1_000;
    private static final int MIN_FAULTS = 3;
    /** For this long, founders only listen for a living cluster. */
    private static final long LISTENING_MICROS = 2_000_000;

    private static final long FOUNDING_MICROS = 400_000;
    private static final long SETBACK_MICROS = 9_000_000;
    private static final long AFTERMATH_MICROS = 3_000_000;
    private static final long ERASURE_MICROS = 9_000_000;

    /** How long ended shards stay in the runs that retire them. None of their faults lasts as long. */
    private static final long STAY_MICROS = 20_000_000;

    /**
     * What a run that passed has done.
     *
     * @param fingerprint the same for every run of one seed
     */
    public record Result(long fingerprint, int nodes, int writes, int faults, long deliveries, long simulatedMillis) {}

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final long initAfterMicros;
    private final SimCluster cluster;
    private final boolean hasWrappedTable;
    private final boolean hasRollout;
    private final boolean hasErasures;
    private final List<SimHost> clients = new ArrayList<>();
    private final List<SimReader> readers = new ArrayList<>();

    private Simulation(long seed, Consumer<String> story) {
        this.world = new World(seed);
        this.random = world.random();
        this.log = line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line));
        this.initAfterMicros = pick(0, 0, 0, 4_000_000);
        this.cluster =
                new SimCluster(world, randomPlan(RangeMoves.areIn(seed), Balance.scalesIn(seed)), initAfterMicros);
        this.hasWrappedTable = new SplittableRandom(seed).nextInt(3) == 0;
        this.hasRollout = Rollout.isIn(seed);
        this.hasErasures = ErasedPeople.areIn(seed);
    }

    /** Runs a seed, telling its story line by line. Throws an {@link AssertionError} if a promise is broken. */
    public static Result run(long seed, Consumer<String> story) {
        return new Simulation(seed, story).run();
    }

    private Result run() {
        log.accept(cluster.plan.toString());
        world.network().setLatency(50, pick(400, 400, 3_000, 20_000));
        world.network().setBufferBytes(pick(1_000, 16_000, 1 << 20));
        cluster.nodes.forEach(node -> node.host.disk().setSyncTime(Duration.ofMillis(pick(1, 1, 1, 5, 40))));
        boolean retires = cluster.plan.tuning().moves().endedStayMicros() == STAY_MICROS;
        // Most runs are short and dense. A few outlast the timeouts of calls and of idle links.
        boolean lengthy = !retires && random.nextInt(25) == 0;
        Faults faults = new Faults(cluster, lengthy, clients, log);
        if (random.nextInt(6) == 0) {
            world.runFor(Math.max(LISTENING_MICROS, initAfterMicros));
            scatter(pick(1, 4), FOUNDING_MICROS, faults::strikeAtTheFounding);
            world.runFor(FOUNDING_MICROS);
            faults.heal();
        }
        List<Table> tables = List.of(
                hasWrappedTable
                        ? cluster.createWrappedTable("orders", pick(1, 7, 60, 3_000), "")
                        : cluster.createTable("orders", pick(1, 7, 60, 3_000), ""),
                cluster.createTable("stock", pick(3, 50), "/", 3),
                PinnedReaders.createTable(cluster, "events", pick(1, 2, 5)));
        Feed changes =
                cluster.createFeed("changes", List.of("orders", "stock", "events"), List.of(), pick(1, 2, 3, 5, 8));
        cluster.createFeed("warehouses", List.of("stock"), List.of("wh1/", "wh4/"), pick(1, 2));
        Feed topic = world.await(
                cluster.operator.admin().setEarliest(changes.name(), cluster.pick(List.of(Earliest.values()))));
        ShortLivedTables shortLived = cluster.plan.policy().retentionBytes() == 0 && random.nextInt(3) == 0
                ? new ShortLivedTables(cluster, log)
                : null;
        // Its model knows of no lost history.
        CompactedTopic compacted =
                cluster.plan.trims() && cluster.random().nextBoolean() ? CompactedTopic.random(cluster, log) : null;
        ErasedPeople people = hasErasures ? new ErasedPeople(cluster, log) : null;
        await("the cluster to form", cluster::isHealthy, cluster::toString);
        Rollout rollout = hasRollout ? new Rollout(cluster, log) : null;

        RangeMoves moves = new RangeMoves(cluster, random, log);
        if (retires && !cluster.plan.trims() && random.nextBoolean()) {
            log.accept("retiring shards before anything is written");
            scatter(3, AFTERMATH_MICROS, moves::moveSome);
            world.runFor(STAY_MICROS * 3 / 2);
        }

        SnapshotReaders copies = random.nextBoolean() ? new SnapshotReaders(cluster, changes, clients) : null;
        Traffic traffic = new Traffic(cluster, tables, clients);
        List<Browser> browsers = List.of(new Browser(cluster), new Browser(cluster));
        browsers.forEach(browser -> clients.add(browser.host));
        read(changes, IntStream.range(0, changes.streams()).boxed().toList()).open();

        long stormMicros = lengthy ? 50_000_000 : random.nextLong(2_000_000, 9_000_000);
        List<Long> bursts = traffic.schedule(WRITES, stormMicros);
        for (int i = MIN_FAULTS + random.nextInt(pick(5, 15, 50)); i > 0; i--) {
            // A write is in flight for only a moment, which is when a fault does most harm.
            long aim = cluster.pick(bursts) + random.nextLong(pick(2_000, 10_000, 300_000));
            world.schedule(Math.min(aim, stormMicros), faults::strike);
        }
        scatter(pick(0, 0, 10), stormMicros, this::crowdAHeap);
        Operator operator = new Operator(cluster, changes, log);
        // It takes many moves before old layouts go while readers still have cursors in them.
        scatter(cluster.plan.trims() ? pick(0, 3, 30, 30) : pick(0, 1, 3, 6), stormMicros, operator::reshape);
        scatter(cluster.plan.trims() ? pick(0, 1, 4) : 0, stormMicros, operator::changeRetention);
        scatter(
                cluster.plan.trims() ? pick(0, 1, 4) : 0,
                stormMicros,
                () -> ShortLivedTables.raiseOrReset(cluster, cluster.pick(tables), log));
        if (rollout != null) {
            scatter(pick(0, 1, 4), stormMicros, rollout::goBackOnOne);
            scatter(pick(1, 3, 10), stormMicros, rollout::upgrade);
        }
        if (cluster.plan.hasMoves()) {
            scatter(pick(2, 6, 15, 30), stormMicros, moves::moveSome);
        }
        // Clients can tell a lost change from a trimmed one only where nothing is trimmed.
        boolean disastrous = !cluster.plan.trims() && random.nextInt(cluster.plan.hasMoves() ? 2 : 3) == 0;
        if (!disastrous) {
            scatter(pick(0, 0, 0, 1, 2), stormMicros, operator::changeNodes);
            scatter(pick(0, 1), stormMicros, operator::addFeed);
        }
        // A Kafka team must see every change. The others may be told instead that one was trimmed or lost.
        boolean withTeams = !cluster.plan.trims() && !disastrous;
        List<Readers> others = new ArrayList<>(List.of(new Turnover(cluster, changes, clients, log)));
        others.add(new HttpReaders(cluster, changes, clients));
        // These accept new groups at their end, so they come after all other groups.
        others.add(new KafkaReaders(cluster, topic, withTeams, clients, log));
        PinnedReaders pinned = new PinnedReaders(cluster, tables.get(2));
        others.add(pinned);
        if (copies != null) {
            others.add(copies);
        }
        if (shortLived != null) {
            others.add(shortLived);
            scatter(20, stormMicros, shortLived::writeSome);
            scatter(pick(1, 3, 6), stormMicros, shortLived::replaceDrafts);
        }
        if (compacted != null) {
            others.add(compacted);
            scatter(20, stormMicros, compacted::writeSome);
            scatter(pick(0, 4), stormMicros, compacted::change);
        }

        if (people != null) {
            others.add(people);
            scatter(20, stormMicros, people::writeSome);
            scatter(pick(1, 3, 10), stormMicros, people::eraseOne);
        }
        others.forEach(each -> scatter(pick(0, 3, 10), stormMicros, each::disturb));
        long stormEnd = world.nowMicros() + stormMicros;
        if (disastrous) {
            faults.spareTheDisks();
            world.runFor(random.nextLong(stormMicros / 2));
            // Workers that drop out around the loss leave no cursor that could show it.
            others.forEach(each -> scatter(pick(0, 6), AFTERMATH_MICROS, each::disturb));
            Disaster disaster = new Disaster(cluster, faults, log);
            if (random.nextBoolean()) {
                disaster.restoreAfter(random.nextLong(stormMicros / 2));
            } else {
                disaster.loseMajorityAfter(random.nextLong(stormMicros / 2));
            }
            traffic.schedule(WRITES / 5, AFTERMATH_MICROS).forEach(burst -> world.schedule(burst, faults::strike));
            stormEnd = Math.max(stormEnd, world.nowMicros() + AFTERMATH_MICROS);
        }
        world.runFor(stormEnd - world.nowMicros());

        if (!disastrous && random.nextInt(6) == 0) {
            new Outage(cluster, faults, traffic, log).run();
        } else if (!disastrous && random.nextInt(6) == 0) {
            new Relocation(cluster, faults, traffic, log).run();
        } else if (!disastrous && random.nextInt(6) == 0) {
            writeWhileClocksAreSetBack(faults, traffic);
        }

        if (retires) {
            log.accept("idling while ended shards are retired");
            faults.heal();
            world.runFor(random.nextLong(STAY_MICROS / 2, STAY_MICROS * 3 / 2));
            traffic.schedule(WRITES / 5, AFTERMATH_MICROS).forEach(burst -> world.schedule(burst, faults::strike));
            scatter(pick(0, 3), AFTERMATH_MICROS, moves::moveSome);
            others.forEach(each -> scatter(pick(0, 6), AFTERMATH_MICROS, each::disturb));
            world.runFor(AFTERMATH_MICROS);
        }

        if (people != null) {
            eraseAmidFewFaults(people, faults, moves);
        }
        log.accept("healing");
        faults.heal();
        browsers.forEach(browser -> readers.add(browser.settle()));
        others.forEach(Readers::settle);
        await("every order to be answered", operator::isDone, cluster::toString);
        checkThatAllHeals(traffic, changes);
        others.forEach(
                each -> await(each.getClass().getSimpleName() + " to catch up", each::isCaughtUp, each::toString));
        if (cluster.plan.trims()) {
            new StandingGroup(cluster).run();
        }
        traffic.verify();
        pinned.verify();
        if (shortLived != null) {
            shortLived.verify();
        }
        if (compacted != null) {
            compacted.verify();
        }
        if (people != null) {
            people.verify();
        }
        if (copies != null) {
            copies.verify();
        }
        cluster.verify();
        if (disastrous && retires) {
            new ExpiryAfterLoss(cluster, changes, moves, copies != null, log).run(STAY_MICROS);
        }
        return new Result(
                world.fingerprint(),
                cluster.nodes.size(),
                traffic.sent(),
                faults.count(),
                cluster.history.deliveries(),
                world.nowMicros() / 1000);
    }

    private void checkThatAllHeals(Traffic traffic, Feed changes) {
        if (cluster.plan.tuning().moves().followLoad()) {
            Balance.awaitRest(cluster);
        }
        if (cluster.plan.hasMoves()) {
            await("every move of partitions to end", () -> RangeMoves.areDone(cluster), cluster::toString);
            RangeMoves.verify(cluster);
        }
        await("every replica to catch up", cluster::isHealthy, cluster::toString);
        if (hasRollout) {
            await("all nodes and logs to have one version", () -> Rollout.isSettled(cluster), cluster::toString);
        }
        traffic.schedule(1, 1);
        world.runFor(1);
        await("every write to be answered", traffic::isDone, traffic::toString);
        SimReader audit = read(changes, List.of(View.WHOLE_FEED))
                .via(cluster.pick(cluster.members()))
                .untilNow()
                .open();
        await("a new reader to reach the end", audit::isClosed, audit::toString);
        check(
                audit.failure() == null || cluster.plan.trims(),
                "A new reader failed",
                audit,
                String.valueOf(audit.failure()));
        if (audit.failure() == null) {
            cluster.history.settle(audit.readingOf(View.WHOLE_FEED), cluster.trimmableWrites());
        }
        for (SimReader reader : readers) {
            await("a reader to catch up", reader::isCaughtUp, reader::toString);
        }
    }

    /** No erasure finishes in a storm, since that needs every node for some seconds. */
    private void eraseAmidFewFaults(ErasedPeople people, Faults faults, RangeMoves moves) {
        faults.heal();
        scatter(3, ERASURE_MICROS, people::writeSome);
        scatter(pick(1, 3), ERASURE_MICROS / 3, people::eraseOne);
        scatter(pick(0, 2, 5), ERASURE_MICROS, faults::strike);
        scatter(cluster.plan.hasMoves() ? pick(0, 2) : 0, ERASURE_MICROS, moves::moveSome);
        world.runFor(ERASURE_MICROS);
    }

    /** Makes a heap small enough for its least shares to matter, and leaves it more or less full for good. */
    private void crowdAHeap() {
        SimHost host = cluster.pick(cluster.nodes).host;
        host.setHeapBytes(8 << 20);
        host.setPartInUse(pick(0, 8, 10, 10) / 10.0);
        log.accept("the heap of %s is full to %.1f".formatted(host.name(), host.partInUse()));
    }

    private void scatter(int times, long overMicros, Runnable action) {
        for (int i = 0; i < times; i++) {
            world.schedule(random.nextLong(overMicros), action);
        }
    }

    private SimReader read(Feed feed, List<Integer> streams) {
        SimHost host = cluster.newHost("reader");
        clients.add(host);
        SimReader reader = new SimReader(cluster, host, cluster.client(host), feed, streams);
        readers.add(reader);
        return reader;
    }

    private void await(String what, BooleanSupplier condition, Supplier<String> state) {
        cluster.await(what, condition, state);
        log.accept("waited for " + what);
    }

    /** A storm is mostly over before a misdated change could be told from a shift that is still being made. */
    private void writeWhileClocksAreSetBack(Faults faults, Traffic traffic) {
        faults.heal();
        log.accept("all clocks go back in an outage");
        Runnable remedy = faults.setClocksBackInAnOutage();
        traffic.schedule(WRITES / 5, SETBACK_MICROS);
        world.runFor(SETBACK_MICROS);
        remedy.run();
    }

    /** Sizes are tiny, so that in a thousand writes windows seal, files end, segments turn over and rings overflow. */
    private Plan randomPlan(boolean withMoves, @Nullable Balancing balancing) {
        Duration replaceAfter = random.nextBoolean() ? Policy.DEFAULT.replaceAfter() : Duration.ofSeconds(pick(1, 3));
        Duration forEver = Policy.DEFAULT.retention();
        Policy policy = switch (random.nextInt(6)) {
            case 0, 1 -> new Policy(Duration.ofSeconds(pick(1, 3)), 0, replaceAfter);
            case 2 -> new Policy(forEver, pick(8_000, 30_000), replaceAfter);
            default -> new Policy(forEver, 0, replaceAfter);
        };
        Tuning tuning = tuning(
                        pick(600, 3_000, 20_000),
                        pick(1, 3, 8),
                        pick(1, 500, 256 << 10),
                        pick(1_000, 20_000, 1 << 20),
                        pick(0, 0, 0, 500_000, 5_000_000),
                        0)
                .keepingFrom(pick(0, 0, 1_000, Integer.MAX_VALUE));
        boolean large = random.nextInt(30) == 0;
        // With a fan-out of 2, writes pass several levels of proxies. With 200 shards, a whole feed's merger is wide.
        tuning = tuning.withFanOut(pick(2, 32, 32, 32));
        if (withMoves) {
            boolean retires = random.nextInt(4) == 0;
            tuning = tuning.withMoves(new Moves(true, retires ? STAY_MICROS : Moves.ON.endedStayMicros(), balancing));
        }
        if (balancing != null && !large) {
            // The balancer often leaves one leader. Three readers then count as a crowd, for which its followers merge.
            tuning = tuning.withReadersTogether(1);
        }
        return new Plan(large ? 12 : pick(5, 5, 5, 6, 7), large ? pick(12, 12, 200) : pick(2, 3, 4, 6), policy, tuning);
    }

    public static Tuning tuning(
            int windowBytes,
            int windowsPerFile,
            int pageBytes,
            long ringBytes,
            long headStartMicros,
            long catalogBytes) {
        return new Tuning(
                0,
                windowBytes,
                windowsPerFile,
                pageBytes,
                ringBytes,
                Tuning.DEFAULT.historyBytesPerSecond(),
                Tuning.DEFAULT.readersTogether(),
                headStartMicros,
                catalogBytes);
    }

    private int pick(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
