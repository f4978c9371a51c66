package braid.audit.drive;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.host.faults.FaultProtocol.Cut;
import braid.local.LocalCluster;
import braid.protocol.AdminProtocol.ShardStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Every kind of fault once, in a seeded order. The cluster must heal between two, so one disk at most is damaged. */
final class Faults {
    private enum Kind {
        KILL,
        KILL_TWO,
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
        FLIP_BITS;

        boolean aimsAtLeader() {
            return this == FLOOD_AND_KILL_LEADER || this == FLOOD_AND_EMPTY_FOLLOWER || this == EMPTY_LEADER;
        }
    }

    /** Outlasts the 10 s for which the HTTP door retries. */
    private static final int LONG_CUT_MILLIS = 11_000;

    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Scene scene;
    private final LocalCluster cluster;
    private final Random random;
    private final List<Integer> all;
    private final List<Flood> floods = new ArrayList<>();
    private List<Integer> killed = List.of();

    Faults(Scene scene, LocalCluster cluster, Random random) {
        this.scene = scene;
        this.cluster = cluster;
        this.random = random;
        this.all = new ArrayList<>(IntStream.range(0, cluster.size()).boxed().toList());
    }

    void run() throws IOException {
        List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
        // A flipped bit may lie unnoticed in a healthy cluster, so no other disk fault may follow it.
        Collections.shuffle(kinds.subList(0, kinds.indexOf(Kind.FLIP_BITS)), random);
        for (Kind kind : kinds) {
            List<Integer> victims = victimsOf(kind);
            scene.faulty = true;
            scene.step(kind + ", node " + victims.get(0) + " (the second is " + victims.get(1) + ")");
            inject(kind, victims.get(0), victims.get(1), 1_000 + random.nextInt(3_000));
            requireRunning(all.stream().filter(node -> !killed.contains(node)).toList());
            killed.parallelStream().forEach(cluster::start);
            killed = List.of();
            cluster.awaitReady();
            floods.forEach(Flood::awaitSaved);
            scene.faulty = false;
            Scene.sleep(random.nextInt(2_000));
        }
        floods.forEach(Flood::awaitRead);
    }

    /** Returns the nodes in a random order, or for a fault that aims at a leader, one shard's with its leader first. */
    private List<Integer> victimsOf(Kind kind) {
        if (kind.aimsAtLeader()) {
            List<ShardStatus> shards = ask(Admin::awaitReady).shards();
            return shards.get(1 + random.nextInt(shards.size() - 1)).replicas();
        }
        List<Integer> victims = new ArrayList<>(all);
        Collections.shuffle(victims, random);
        return victims;
    }

    /** Leaves it to the caller to start the nodes that are down. */
    private void inject(Kind kind, int node, int second, int millis) throws IOException {
        switch (kind) {
            case KILL -> kill(List.of(node), millis);
            case KILL_TWO -> kill(List.of(node, second), millis);
            case KILL_ALL -> kill(all, 0);
            case PAUSE, PAUSE_AND_KILL_ANOTHER -> {
                cluster.pause(node);
                kill(kind == Kind.PAUSE ? List.of() : List.of(second), millis);
                cluster.resume(node);
            }
            case CUT_FROM_NODES -> cut(List.of(node), false, LONG_CUT_MILLIS);
            case CUT_FROM_ALL -> cut(List.of(node), true, millis);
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
            case FLIP_BITS -> {
                kill(List.of(node), 0);
                flipBits(cluster.dataDir(node));
            }
        }
    }

    private void flood() {
        floods.add(Flood.start(scene, scene.feed + "-flood-" + floods.size()));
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

    private <T> T ask(Function<Admin, CompletableFuture<T>> question) {
        try (BraidClient client = scene.login.connect(cluster.servers(), PATIENCE)) {
            return client.await(question.apply(client.admin()));
        }
    }

    private void kill(List<Integer> nodes, int millis) {
        requireRunning(nodes);
        killed = nodes;
        nodes.parallelStream().forEach(cluster::kill);
        Scene.sleep(millis);
    }

    private void requireRunning(List<Integer> nodes) {
        for (int node : nodes) {
            if (cluster.pid(node).isEmpty()) {
                scene.trouble("faults", "node " + node + " stopped by itself; see " + cluster.log(node));
            }
        }
    }

    private void cut(List<Integer> side, boolean fromClients, int millis) {
        Cut cut = new Cut(side, side.stream().map(cluster::address).toList(), fromClients, millis * 1_000L);
        for (String address : cut.addresses()) {
            try (BraidClient client = scene.login.connect(address, PATIENCE)) {
                client.await(client.call(cut));
            }
        }
        Scene.sleep(millis);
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
