package braid.audit.drive;

import braid.client.BraidClient;
import braid.host.faults.FaultProtocol.Cut;
import braid.local.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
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
        FLIP_BITS
    }

    /** Outlasts the 10 s for which the HTTP door retries. */
    private static final int LONG_CUT_MILLIS = 11_000;

    private final Scene scene;
    private final LocalCluster cluster;
    private final Random random;
    private final List<Integer> all;
    private List<Integer> killed = List.of();

    Faults(Scene scene, LocalCluster cluster, Random random) {
        this.scene = scene;
        this.cluster = cluster;
        this.random = random;
        this.all = IntStream.range(0, cluster.size()).boxed().toList();
    }

    void run() throws IOException {
        List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
        // A flipped bit may lie unnoticed in a healthy cluster, so no other disk fault may follow it.
        Collections.shuffle(kinds.subList(0, kinds.indexOf(Kind.FLIP_BITS)), random);
        for (Kind kind : kinds) {
            List<Integer> victims = new ArrayList<>(all);
            Collections.shuffle(victims, random);
            scene.faulty = true;
            scene.step(kind + ", node " + victims.get(0) + " (the second is " + victims.get(1) + ")");
            inject(kind, victims.get(0), victims.get(1), 1_000 + random.nextInt(3_000));
            requireRunning(all.stream().filter(node -> !killed.contains(node)).toList());
            killed.parallelStream().forEach(cluster::start);
            killed = List.of();
            cluster.awaitReady();
            scene.faulty = false;
            Scene.sleep(random.nextInt(2_000));
        }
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
            case FLIP_BITS -> {
                kill(List.of(node), 0);
                flipBits(cluster.dataDir(node));
            }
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
            try (BraidClient client = BraidClient.connect(address)) {
                client.await(client.call(cut));
            }
        }
        Scene.sleep(millis);
    }

    private void drain(int node, int millis) {
        try (BraidClient client = BraidClient.connect(cluster.servers())) {
            client.await(client.admin().drain(node));
            Scene.sleep(millis);
            client.await(client.admin().cancelDrain(node));
        }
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
