package braid.simulation;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.SimNetwork;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes things go wrong at random, each for a while, and any number at once. It keeps to the one limit that Braid
 * states: of a shard's disks, only one at a time has lost data.
 */
public final class Faults {
    enum Kind {
        POWER_CUT,
        POWER_CUT_IN_MID_JOB,
        POWER_CUT_EVERYWHERE,
        KILL,
        ORDERLY_STOP,
        PAUSE,
        ISOLATION,
        CUT,
        ONE_WAY_CUT,
        SPLIT,
        DELAY,
        LOSSY_LINK,
        CAPPED_LINK,
        SLOW_DISK,
        STUTTER,
        RESETS,
        BLACK_HOLE,
        MANGLED_REPLICATION,
        CLOCK_STEP,
        BAD_TIME_SOURCE,
        SWINGING_CLOCKS,
        CLOCKS_BACK_IN_AN_OUTAGE,
        STALLED_DISK,
        FULL_DISK,
        FAILED_SYNC,
        EMPTY_DISK,
        OLD_DISK,
        FLIPPED_BIT,
        DESTROYED_NODE,
        CLIENT_TROUBLE,
        STRANDED_FRONTEND
    }

    /** Within seconds of a death, restarting a second node rightly stops their common shards. {@link Outage} waits for that. */
    private static final Set<Kind> RESTARTS = EnumSet.of(
            Kind.POWER_CUT,
            Kind.POWER_CUT_IN_MID_JOB,
            Kind.POWER_CUT_EVERYWHERE,
            Kind.KILL,
            Kind.ORDERLY_STOP,
            Kind.FAILED_SYNC,
            Kind.EMPTY_DISK,
            Kind.OLD_DISK,
            Kind.FLIPPED_BIT);

    /** Long enough for a node's HTTP and Kafka clients to give up on it, and to write on elsewhere. */
    private static final long LONGEST_STRANDING_MICROS = 7_000_000;

    private static final Set<Kind> DATA_LOSSES =
            EnumSet.of(Kind.EMPTY_DISK, Kind.OLD_DISK, Kind.FLIPPED_BIT, Kind.DESTROYED_NODE);

    private static final long LONGEST_LEAP_MILLIS = Duration.ofDays(9).toMillis();

    private final SimCluster cluster;
    private final World world;
    private final SimNetwork network;
    private final RandomGenerator random;
    private final List<SimHost> clients;
    private final Consumer<String> log;
    private final List<Kind> kinds = new ArrayList<>();
    private final Map<String, List<SimDisk.Image>> backups = new HashMap<>();
    private final int longestLog2;
    private final List<Runnable> remedies = new ArrayList<>();
    private final DiskReturner returner;
    private SimNode unlucky;
    /** A flipped bit may lie unnoticed for long, so after one no other disk may lose data. */
    private boolean damageMayBeHidden;

    private boolean suspended;
    private int count;

    /** Faults last up to 4 s, or if {@code lengthy} up to 33 s. */
    public Faults(SimCluster cluster, boolean lengthy, List<SimHost> clients, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.network = world.network();
        this.random = world.random();
        this.clients = clients;
        this.log = log;
        this.returner = new DiskReturner(cluster, log);
        this.unlucky = cluster.pick(cluster.nodes);
        // A run with a few kinds, each many times, reaches states that an even mix of all hardly ever does.
        for (int i = random.nextInt(2, 10); i > 0; i--) {
            kinds.add(cluster.pick(List.of(Kind.values())));
        }
        if (kinds.contains(Kind.DESTROYED_NODE) && cluster.plan.replacesNodes()) {
            kinds.removeAll(RESTARTS);
        }
        longestLog2 = lengthy ? 26 : random.nextInt(18, 24);
        takeBackups();
    }

    int count() {
        return count;
    }

    /** Leaves all loss of data to a {@link Disaster}. */
    public void spareTheDisks() {
        kinds.replaceAll(kind -> DATA_LOSSES.contains(kind) ? Kind.CLOCK_STEP : kind);
    }

    /** Heals, and makes no fault until resumed. An operator who forces a recovery must know which nodes are down. */
    public void suspend() {
        heal();
        suspended = true;
    }

    public void resume() {
        suspended = false;
    }

    public void strike() {
        if (!suspended) {
            strike(cluster.pick(kinds));
        }
    }

    /** Strikes while the cluster is still forming, when no shard could yet make up for a disk that loses data. */
    void strikeAtTheFounding() {
        strike(cluster.pick(List.of(
                Kind.POWER_CUT,
                Kind.POWER_CUT_IN_MID_JOB,
                Kind.POWER_CUT_EVERYWHERE,
                Kind.KILL,
                Kind.PAUSE,
                Kind.SPLIT,
                Kind.RESETS,
                Kind.FULL_DISK)));
    }

    private void strike(Kind kind) {
        SimNode node = victim(kind);
        long micros = random.nextLong(1, 1L << random.nextInt(longestLog2 - 5, longestLog2));
        micros += kind == Kind.STRANDED_FRONTEND ? random.nextLong(1_000_000, LONGEST_STRANDING_MICROS) : 0;
        log.accept("%s: %s for %d ms".formatted(kind, node.name(), micros / 1000));
        count++;
        takeBackups();
        Runnable remedy = cluster.charges.slowDownUntil(begin(kind, node), cluster.nodes);
        remedies.add(remedy);
        world.schedule(micros, () -> {
            if (remedies.remove(remedy)) {
                remedy.run();
            }
        });
    }

    /** Ends every fault, but leaves the clocks as wrong as they are. */
    public void heal() {
        remedies.forEach(Runnable::run);
        remedies.clear();
        cluster.nodes.forEach(SimNode::startIfDown);
    }

    /** Returns whether every shard could lose any node: its voters have caught up, and none is absent. */
    boolean isWhole() {
        return cluster.isHealthy()
                && cluster.shardIds().allMatch(this::allVotersKnowEachOther)
                && cluster.shardIds()
                        .mapToObj(shard -> cluster.leaderOf(shard)
                                .orElseThrow()
                                .node()
                                .shards()
                                .replicas()
                                .status(shard))
                        .allMatch(leader -> requireNonNull(leader).followers().stream()
                                .allMatch(each ->
                                        each.trusted() || !leader.members().isVoter(each.node())));
    }

    /** Restarts a node on its own disk, an old one or an empty one. Every other running node must have caught up. */
    void restartOnAnyDisk(SimNode node) {
        boolean mayLoseData = mayLoseData(node);
        Kind kind = cluster.pick(
                mayLoseData ? List.of(Kind.KILL, Kind.EMPTY_DISK, Kind.OLD_DISK) : List.of(Kind.KILL, Kind.POWER_CUT));
        unlucky = mayLoseData ? node : unlucky;
        log.accept("%s: %s".formatted(kind, node.name()));
        count++;
        takeBackups();
        begin(kind, node).run();
    }

    /** Returns whether a node's disk may be the next to lose data, given that every other running node has caught up. */
    boolean mayLoseData(SimNode node) {
        return node == unlucky || (!damageMayBeHidden && unlucky.isRunning());
    }

    private SimNode victim(Kind kind) {
        SimNode anyone = cluster.pick(cluster.nodes);
        SimNode victim = random.nextBoolean()
                ? anyone
                : cluster.leaderOf(cluster.pickShard(Catalog.SHARD)).orElse(anyone);
        if (kind != Kind.EMPTY_DISK && kind != Kind.OLD_DISK && kind != Kind.FLIPPED_BIT) {
            return victim;
        }
        if (!damageMayBeHidden && unlucky.isRunning() && isWhole()) {
            unlucky = victim;
            returner.onSound(victim);
        } else if (!damageMayBeHidden && returner.hasAllItsLogs(unlucky)) {
            returner.onSound(unlucky);
        }
        damageMayBeHidden |= kind == Kind.FLIPPED_BIT;
        return unlucky;
    }

    /** A dead node is still a voter while only the leader's log has its removal. */
    private boolean allVotersKnowEachOther(int shard) {
        return cluster.votersOf(shard).stream()
                        .map(voter -> SimCluster.shardOn(voter, shard)
                                .replica()
                                .members()
                                .voters())
                        .distinct()
                        .count()
                == 1;
    }

    private boolean mayDestroy() {
        return cluster.plan.replacesNodes() && cluster.members().size() > 4 && isWhole();
    }

    private void takeBackups() {
        cluster.nodes.forEach(node -> backups.computeIfAbsent(node.name(), name -> new ArrayList<>())
                .add(node.host.disk().copy()));
    }

    /** Begins a fault, and returns what ends it. */
    private Runnable begin(Kind kind, SimNode node) {
        SimHost host = node.host;
        SimDisk disk = host.disk();
        String other = cluster.pick(cluster.nodes).name();
        Runnable reconnect = () -> network.heal(host.name());
        boolean mayTear = kinds.contains(Kind.POWER_CUT_IN_MID_JOB) || kinds.contains(Kind.FAILED_SYNC);
        if (mayTear && (kind == Kind.EMPTY_DISK || kind == Kind.OLD_DISK || kind == Kind.FLIPPED_BIT)) {
            returner.keepDiskOf(node);
        }
        return switch (kind) {
            case POWER_CUT -> until(host::crash, node::startIfDown);
            case POWER_CUT_IN_MID_JOB -> until(() -> host.crashAfterDiskOperations(random.nextInt(40)), node::restart);
            case POWER_CUT_EVERYWHERE ->
                until(() -> cluster.nodes.forEach(each -> each.host.crash()), this::startAllRaggedly);
            case KILL -> until(host::kill, node::startIfDown);
            case ORDERLY_STOP -> until(node::stop, node::restart);
            case PAUSE -> until(host::pause, host::resume);
            case ISOLATION -> until(() -> network.isolate(host.name()), reconnect);
            case CUT -> until(() -> network.cut(host.name(), other), reconnect);
            case ONE_WAY_CUT -> until(() -> cutOneWay(node), reconnect);
            case SPLIT -> until(this::split, network::heal);
            case DELAY ->
                until(() -> network.delay(host.name(), Duration.ofMillis(1L << random.nextInt(11))), reconnect);
            case LOSSY_LINK -> until(() -> network.hinder(host.name(), random.nextDouble(0.01, 0.3), 0), reconnect);
            case CAPPED_LINK -> until(() -> network.hinder(host.name(), 0, 1L << random.nextInt(13, 20)), reconnect);
            case SLOW_DISK -> until(() -> disk.setSlowness(random.nextInt(10, 300)), () -> disk.setSlowness(1));
            case STUTTER -> stutter(host, random.nextLong(30_000, 400_000));
            case RESETS -> until(() -> network.resetConnections(host.name()), network::resetOneConnection);
            case BLACK_HOLE -> until(() -> network.blackHoleConnections(host.name()), reconnect);
            case MANGLED_REPLICATION ->
                until(
                        () -> network.mangle(PeerMessage.class::isInstance, random.nextDouble(0.01, 0.25)),
                        () -> network.intercept(null));
            case CLOCK_STEP -> until(() -> stepClock(node), () -> stepClock(node));
            case BAD_TIME_SOURCE -> misleadClocks();
            case SWINGING_CLOCKS -> swingClocks();
            case CLOCKS_BACK_IN_AN_OUTAGE -> setClocksBackInAnOutage();
            case STALLED_DISK -> until(() -> disk.setStalled(true), () -> disk.setStalled(false));
            case FULL_DISK -> until(() -> disk.fill(random.nextInt(1, 4096)), disk::makeRoom);
            case FAILED_SYNC -> until(disk::failNextSync, node::restart);
            case EMPTY_DISK -> until(() -> replaceDisk(null), node::startIfDown);
            case OLD_DISK ->
                until(() -> replaceDisk(cluster.pick(requireNonNull(backups.get(node.name())))), node::startIfDown);
            case FLIPPED_BIT ->
                until(
                        () -> log.accept("  in " + disk.flipRandomBit("")),
                        random.nextBoolean() ? node::restart : () -> {});
            case DESTROYED_NODE -> mayDestroy() ? until(node::destroy, () -> {}) : until(host::pause, host::resume);
            case CLIENT_TROUBLE -> troubleClient(cluster.pick(clients));
            case STRANDED_FRONTEND ->
                random.nextBoolean()
                        ? until(host::pause, host::resume)
                        : until(() -> cluster.nodes.forEach(each -> network.cut(host.name(), each.name())), reconnect);
        };
    }

    private static Runnable until(Runnable fault, Runnable remedy) {
        fault.run();
        return remedy;
    }

    /** Pauses a machine for half of the time. */
    private Runnable stutter(SimHost host, long pauseMicros) {
        AtomicBoolean over = new AtomicBoolean();
        stutterUntil(over, host, pauseMicros);
        return () -> {
            over.set(true);
            host.resume();
        };
    }

    private void stutterUntil(AtomicBoolean over, SimHost host, long pauseMicros) {
        if (!over.get()) {
            host.pause();
            world.schedule(pauseMicros, host::resume);
            world.schedule(2 * pauseMicros, () -> stutterUntil(over, host, pauseMicros));
        }
    }

    private void startAllRaggedly() {
        cluster.nodes.forEach(node -> world.schedule(random.nextLong(500_000), node::startIfDown));
    }

    private void cutOneWay(SimNode node) {
        boolean deaf = random.nextBoolean();
        for (SimNode other : cluster.nodes) {
            if (random.nextInt(4) > 0) {
                network.cutOneWay((deaf ? other : node).name(), (deaf ? node : other).name());
            }
        }
    }

    /** Divides the nodes in two. Clients still reach both sides. */
    private void split() {
        List<SimNode> side =
                cluster.nodes.stream().filter(node -> random.nextBoolean()).toList();
        for (SimNode other : cluster.nodes) {
            if (!side.contains(other)) {
                side.forEach(node -> network.cut(node.name(), other.name()));
            }
        }
    }

    private void stepClock(SimNode node) {
        long reach = cluster.pick(List.of(1L, 2_000L, 600_000L, LONGEST_LEAP_MILLIS));
        setClock(node, Duration.ofMillis(random.nextLong(-reach, reach)));
    }

    /** Puts most clocks ahead by the same time, far beyond the retention. */
    private Runnable misleadClocks() {
        List<SimNode> misled =
                cluster.nodes.stream().filter(node -> random.nextInt(5) > 0).toList();
        Duration offset = Duration.ofMillis(random.nextLong(LONGEST_LEAP_MILLIS));
        misled.forEach(node -> setClock(node, offset));
        return () -> misled.forEach(node -> setClock(node, Duration.ZERO));
    }

    /** Sets all clocks forward and back again and again, so that shifts of the dates meet the next step and other faults. */
    private Runnable swingClocks() {
        boolean[] swinging = {true};
        long reach = cluster.pick(List.of(60_000L, LONGEST_LEAP_MILLIS));
        long delay = 0;
        for (int step = 0; step < 8; step++) {
            Duration offset = Duration.ofMillis(random.nextLong(-reach / 4, reach));
            world.schedule(delay, () -> {
                if (swinging[0]) {
                    cluster.nodes.forEach(node -> setClock(node, offset));
                }
            });
            delay += random.nextLong(1L << random.nextInt(16, 22));
        }
        return () -> {
            swinging[0] = false;
            cluster.nodes.forEach(node -> setClock(node, Duration.ZERO));
        };
    }

    /** Cuts off most replicas of a shard or of the catalog, and sets all clocks back for good. Returns what ends the outage. */
    Runnable setClocksBackInAnOutage() {
        List<SimNode> replicas = cluster.replicasOf(cluster.pickShard(Catalog.SHARD));
        List<SimNode> absent = replicas.subList(0, Math.min(replicas.size(), 2));
        absent.forEach(node -> network.isolate(node.host.name()));
        long lowestMicros = cluster.nodes.stream()
                .mapToLong(node -> node.host.loop().wallMicros())
                .min()
                .orElseThrow();
        Duration offset =
                Duration.ofMillis((lowestMicros - cluster.operatorHost.loop().wallMicros()) / 1000
                        - random.nextLong(cluster.pick(List.of(60_000L, LONGEST_LEAP_MILLIS))));
        cluster.nodes.forEach(node -> setClock(node, offset));
        return () -> absent.forEach(node -> network.heal(node.host.name()));
    }

    private void setClock(SimNode node, Duration offset) {
        node.setClockOffset(offset);
        cluster.times.onClockStepped(world.nowMicros());
    }

    private void replaceDisk(SimDisk.@Nullable Image backup) {
        unlucky.host.crash();
        if (backup == null) {
            unlucky.host.disk().wipe();
        } else if (count % 2 == 0) {
            unlucky.host.disk().copyIn(backup);
        } else {
            unlucky.host.disk().restore(backup); // As a snapshot would, so the node cannot tell.
        }
    }

    private Runnable troubleClient(SimHost client) {
        log.accept("  of " + client.name());
        return switch (random.nextInt(4)) {
            case 0 -> until(client::pause, client::resume);
            case 1 -> until(() -> network.isolate(client.name()), () -> network.heal(client.name()));
            case 2 ->
                until(
                        () -> cluster.nodes.forEach(node -> network.cutOneWay(node.name(), client.name())),
                        () -> network.heal(client.name()));
            default ->
                until(() -> network.resetConnections(client.name()), () -> network.blackHoleConnections(client.name()));
        };
    }
}
