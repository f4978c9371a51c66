package braid.audit.drive;

import braid.audit.record.Event.Outage;
import braid.client.Admin;
import braid.client.BraidClient;
import braid.host.faults.FaultProtocol.Cut;
import braid.local.LocalCluster;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Faults that must lose nothing. The cluster must heal between two, so one disk at most is damaged. */
final class ProcessFaults {
    enum Kind {
        KILL,
        KILL_TWO,
        KILL_CATALOG,
        TERMINATE,
        PAUSE,
        PAUSE_AND_KILL_ANOTHER,
        CUT_FROM_NODES,
        CUT_FROM_ALL,
        SPLIT,
        OLD_DISK,
        EMPTY_DISK,
        KILL_ALL,
        KILL_ALL_AND_EMPTY_DISK,
        DRAIN,
        REPLACE,
        FLOOD_AND_KILL_LEADER,
        FLOOD_AND_EMPTY_FOLLOWER,
        EMPTY_LEADER,
        CLOCK_BEHIND,
        // The rest keep this order. Stamps stay ahead for good, so most faults should come before that.
        CLOCK_AHEAD,
        // A flipped bit may lie unnoticed in a healthy cluster, so no other disk fault may follow it.
        FLIP_BITS;

        boolean aimsAtLeader() {
            return EnumSet.of(FLOOD_AND_KILL_LEADER, FLOOD_AND_EMPTY_FOLLOWER, EMPTY_LEADER, CLOCK_BEHIND, CLOCK_AHEAD)
                    .contains(this);
        }
    }

    /** Outlasts the 10 s for which the HTTP frontend retries. */
    private static final int LONG_CUT_MILLIS = 11_000;

    /** Outlasts the time that the others may take to go on without the nodes. */
    private static final int OUTAGE_MILLIS = 4_000;

    private static final Duration CLOCK_BEHIND = Duration.ofHours(1);
    /** Makes all history look older than retention allows. */
    private static final Duration CLOCK_AHEAD = Duration.ofDays(2);

    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Scene scene;
    private final LocalCluster cluster;
    private final Hosts hosts;
    private final Random random;
    private final List<Integer> all;
    private final List<Flood> floods = new ArrayList<>();
    private List<Integer> killed = List.of();
    /** The shards as they were before the present fault. The first is the catalog. */
    private List<ShardStatus> shards = List.of();

    ProcessFaults(Scene scene, LocalCluster cluster, Hosts hosts, Random random) {
        this.scene = scene;
        this.cluster = cluster;
        this.hosts = hosts;
        this.random = random;
        this.all = new ArrayList<>(IntStream.range(0, cluster.size()).boxed().toList());
    }

    /** Causes every kind once, in a seeded order. */
    void causeAll() throws IOException {
        List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
        Collections.shuffle(kinds.subList(0, kinds.indexOf(Kind.CLOCK_AHEAD)), random);
        causeEach(kinds);
        floods.forEach(Flood::awaitRead);
    }

    void causeEach(List<Kind> kinds) throws IOException {
        for (Kind kind : kinds) {
            shards = ask(Admin::awaitReady).shards();
            List<Integer> victims = victimsOf(kind);
            scene.faulty = true;
            scene.step(kind + ", node " + victims.get(0) + " (the second is " + victims.get(1) + ")");
            inject(kind, victims.get(0), victims.get(1), 1_000 + random.nextInt(3_000));
            heal();
            Scene.sleep(random.nextInt(1_500));
        }
    }

    /** Starts the nodes that were killed, and waits until the cluster is healthy. */
    void heal() {
        requireRunning(all.stream().filter(node -> !killed.contains(node)).toList());
        killed.parallelStream().forEach(cluster::start);
        killed = List.of();
        cluster.awaitReady();
        floods.forEach(Flood::awaitSaved);
        scene.faulty = false;
    }

    /** Returns a shard that takes changes. The first of the list is the catalog. */
    static ShardStatus anyOpen(List<ShardStatus> shards, Random random) {
        List<ShardStatus> open =
                shards.stream().skip(1).filter(ShardStatus::open).toList();
        return open.get(random.nextInt(open.size()));
    }

    /** Returns a shard's replicas, with the leader first. */
    List<Integer> replicasOfAnyShard() {
        shards = ask(Admin::awaitReady).shards();
        return anyOpen(shards, random).replicas();
    }

    /** Returns the nodes in a random order, or for a fault that aims at a shard, its replicas with the leader first. */
    private List<Integer> victimsOf(Kind kind) {
        if (kind == Kind.KILL_CATALOG) {
            return shards.get(0).replicas();
        }
        if (kind.aimsAtLeader()) {
            return anyOpen(shards, random).replicas();
        }
        List<Integer> victims = new ArrayList<>(all);
        Collections.shuffle(victims, random);
        return victims;
    }

    /** Leaves it to the caller to start the nodes that are down. */
    private void inject(Kind kind, int node, int second, int millis) throws IOException {
        switch (kind) {
            case KILL -> without(List.of(node), () -> kill(List.of(node), OUTAGE_MILLIS));
            case KILL_TWO -> kill(List.of(node, second), millis);
            case KILL_CATALOG -> without(List.of(node, second), () -> kill(List.of(node, second), OUTAGE_MILLIS));
            case KILL_ALL -> kill(all, 0);
            case TERMINATE -> terminate(List.of(node));
            case PAUSE -> without(List.of(node), () -> pause(node, List.of(), OUTAGE_MILLIS));
            case PAUSE_AND_KILL_ANOTHER -> pause(node, List.of(second), millis);
            case CUT_FROM_NODES -> without(List.of(node), () -> cut(List.of(node), false, LONG_CUT_MILLIS));
            case CUT_FROM_ALL -> without(List.of(node), () -> cut(List.of(node), true, millis));
            case SPLIT -> cut(List.of(node, second), false, millis);
            case EMPTY_DISK, KILL_ALL_AND_EMPTY_DISK -> {
                kill(kind == Kind.EMPTY_DISK ? List.of(node) : all, 0);
                cluster.wipeDisk(node);
            }
            case OLD_DISK -> {
                kill(List.of(node), 0);
                cluster.copyDisk(node);
                cluster.start(node);
                cluster.awaitReady();
                Scene.sleep(millis);
                kill(List.of(node), 0);
                cluster.restoreDisk(node);
            }
            case DRAIN -> drain(node, millis);
            case REPLACE -> replace(node, second);
            case FLOOD_AND_KILL_LEADER -> {
                flood();
                kill(List.of(node), millis);
            }
            case FLOOD_AND_EMPTY_FOLLOWER -> {
                flood();
                leaveOneCopy(node, second, millis);
            }
            case EMPTY_LEADER -> leaveOneCopy(second, node, millis);
            case CLOCK_BEHIND -> {
                scene.allowClockError(CLOCK_BEHIND);
                hosts.setClockError(node, CLOCK_BEHIND.negated());
                kill(List.of(node), 0);
            }
            case CLOCK_AHEAD -> stepClockAheadAndBack(node, millis);
            case FLIP_BITS -> {
                kill(List.of(node), 0);
                flipBits(cluster.dataDir(node));
            }
        }
    }

    /** Runs a fault that takes these nodes out, and records it as an outage if it leaves each shard a majority. */
    private void without(List<Integer> nodes, Runnable fault) {
        long from = scene.now();
        fault.run();
        if (shards.stream()
                .skip(1)
                .allMatch(shard ->
                        shard.replicas().stream().filter(nodes::contains).count() < 2)) {
            scene.recorder.add(new Outage(from, scene.now()));
        }
    }

    /** A leader's clock jumps while it runs, and is put right a while after the doctor has seen that. No change may show it. */
    private void stepClockAheadAndBack(int node, int millis) throws IOException {
        hosts.setClockError(node, Duration.ZERO);
        kill(List.of(node), 0);
        heal();
        scene.allowClockError(CLOCK_AHEAD);
        hosts.setClockError(node, CLOCK_AHEAD);
        if (!Scene.await(PATIENCE, () -> hasWrongClock(node))) {
            scene.trouble("faults", "the doctor misses the wrong clock of node " + node + "; is faketime installed?");
        }
        Scene.sleep(1_000 + millis);
        hosts.setClockError(node, Duration.ZERO);
        if (scene.latestTime.get()
                > System.currentTimeMillis() + Duration.ofDays(1).toMillis()) {
            scene.trouble("faults", "a change is dated by the wrong clock of node " + node);
        }
    }

    private boolean hasWrongClock(int node) {
        try (BraidClient client = scene.login.connect(cluster.servers(), PATIENCE)) {
            return client.await(client.call(new Diagnose())).findings().stream()
                    .anyMatch(finding -> finding.ailment() == Ailment.CLOCK_SKEW
                            && finding.subject().equals("node " + node));
        }
    }

    private void flood() {
        floods.add(Flood.burst(scene, scene.feed + "-flood-" + floods.size()));
    }

    /**
     * Kills the two nodes that have a shard's newest changes, and brings one back empty. It makes a majority with the
     * third, which is fed later than they are, and the two must not go on without the keeper.
     */
    private void leaveOneCopy(int keeper, int emptied, int millis) {
        kill(List.of(keeper, emptied), 0);
        cluster.wipeDisk(emptied);
        cluster.start(emptied);
        killed = List.of(keeper);
        Scene.sleep(1_000 + millis);
    }

    /** Adds a node and retires another for good, while a third is killed and restarted. */
    private void replace(int retired, int restarted) {
        all.add(cluster.size());
        cluster.add(1);
        Scene.await(PATIENCE, () -> ask(Admin::status).nodes().size() == all.size());
        ask(admin -> admin.drain(retired));
        kill(List.of(restarted), 0);
        cluster.start(restarted);
        killed = List.of();
        scene.retrying("remove", () -> ask(admin -> admin.remove(retired)));
        cluster.kill(retired);
        all.remove(Integer.valueOf(retired));
        cluster.awaitReady();
        scene.nodes = ask(Admin::awaitReady).nodes();
    }

    <T> T ask(Function<Admin, CompletableFuture<T>> question) {
        try (BraidClient client = scene.login.connect(cluster.servers(), PATIENCE)) {
            return client.await(question.apply(client.admin()));
        }
    }

    void kill(List<Integer> nodes, int millis) {
        requireRunning(nodes);
        killed = nodes;
        nodes.parallelStream().forEach(cluster::kill);
        Scene.sleep(millis);
    }

    /** Sends SIGTERM, as a planned restart does. */
    void terminate(List<Integer> nodes) {
        requireRunning(nodes);
        killed = nodes;
        for (int node : nodes) {
            cluster.pid(node).stream().forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy));
        }
        for (int node : nodes) {
            if (!Scene.await(PATIENCE, () -> cluster.pid(node).isEmpty())) {
                scene.trouble("faults", "node " + node + " did not stop on SIGTERM");
            }
            cluster.kill(node);
        }
    }

    private void pause(int node, List<Integer> killedMeanwhile, int millis) {
        cluster.pause(node);
        kill(killedMeanwhile, millis);
        cluster.resume(node);
    }

    private void requireRunning(List<Integer> nodes) {
        for (int node : nodes) {
            if (cluster.pid(node).isEmpty()) {
                scene.trouble("faults", "node " + node + " stopped by itself; see " + cluster.log(node));
            }
        }
    }

    private void cut(List<Integer> side, boolean fromClients, int millis) {
        side.forEach(node -> confine(node, side, fromClients, millis));
        Scene.sleep(millis);
    }

    /** From now on and for so long, a node has traffic only with these nodes. */
    void confine(int node, List<Integer> side, boolean fromClients, int millis) {
        Cut cut = new Cut(side, side.stream().map(cluster::address).toList(), fromClients, millis * 1_000L);
        try (BraidClient client = scene.login.connect(cluster.address(node), PATIENCE)) {
            client.await(client.call(cut));
        }
    }

    private void drain(int node, int millis) {
        ask(admin -> admin.drain(node));
        Scene.sleep(millis);
        ask(admin -> admin.cancelDrain(node));
    }

    /** Flips a bit in about half of the files, within the first megabyte, since a journal's end is unused. */
    private void flipBits(Path folder) throws IOException {
        try (var paths = Files.walk(folder)) {
            for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
                try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                    if (file.length() > 0 && random.nextBoolean()) {
                        long at = random.nextLong(Math.min(file.length(), 1 << 20));
                        file.seek(at);
                        int flipped = file.read() ^ (1 << random.nextInt(8));
                        file.seek(at);
                        file.write(flipped);
                    }
                }
            }
        }
    }
}
